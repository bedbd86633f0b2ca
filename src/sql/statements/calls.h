// CALL and DO.
#pragma once

#include <memory>
#include <vector>

#include "sql/executor/command.h"
#include "sql/parser/ast/functions.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

class ProcedureCall final : public Command {
 public:
  ProcedureCall(ResultColumns columns, const Expression& call, std::vector<const Expression*> outputs)
      : Command(std::move(columns)), call_(call), outputs_(std::move(outputs)) {}

  // For each of its columns, the argument that stood in that parameter's place, or null.
  Expressions outputs() const { return outputs_; }
  Completion run(Execution& execution, RowSink& rows) const override;

 private:
  const Expression& call_;
  std::vector<const Expression*> outputs_;
};

std::unique_ptr<Command> plan_call(const ast::CallStmt& statement, Planner& planner);
std::unique_ptr<Command> plan_do(const ast::DoStmt& statement, Planner& planner);

}  // namespace spillway::sql
