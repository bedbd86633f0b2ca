// MERGE.
//   MG1. A row of the target is locked only once an action would change it. If another transaction has
//        changed it by then, the action is chosen again. If it is gone, or no longer joins, the source's row
//        is not matched.
//   MG2. A second change of one row is a 21000, since which of them won would depend on the plan.
#pragma once

#include <vector>

#include "sql/executor/writes/modify.h"
#include "sql/parser/ast/queries.h"

namespace spillway::sql {

struct MergeAction {
  ast::MergeAction::Kind kind;
  bool is_for_matched;
  const Expression* condition;
  RowChange change = {};
  std::vector<Assignment> new_row = {};  // To consecutive slots.
};

class Merge final : public Command {
 public:
  struct Parts {
    TableWriter writer;
    RowLock lock_to_update;
    RowLock lock_to_erase;
    Recheck recheck;
    std::vector<MergeAction> actions;
    OperatorPointer join = {};  // It leaves the target's key NULL for a row that is not matched.
  };

  explicit Merge(Parts parts) : parts_(std::move(parts)) {}

  Completion run(Execution& execution, RowSink& sink) const override;
  void explain(Explanation& explanation) const override;

 private:
  Parts parts_;
};

}  // namespace spillway::sql
