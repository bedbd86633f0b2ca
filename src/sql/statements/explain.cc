#include "sql/statements/explain.h"

#include "sql/executor/explanation.h"
#include "sql/executor/query.h"
#include "sql/planner/with.h"

namespace spillway::sql {
namespace {

class Explain final : public Command {
 public:
  explicit Explain(Explanation explanation)
      : Command(std::vector{ResultColumn{"QUERY PLAN", TypeId::text}}),
        explanation_(std::move(explanation)) {}

  Completion run(Execution& /*execution*/, RowSink& rows) const override {
    for (const std::string& line : explanation_.lines()) rows.row({{Value::of_bytes(line)}});
    return {"EXPLAIN"};
  }

 private:
  Explanation explanation_;
};

bool is_off(const ast::Option& option) {
  return option.value == "off" || option.value == "false" || option.value == "0";
}

}  // namespace

std::unique_ptr<Command> plan_explain(const ast::ExplainStmt& statement, Planner& planner) {
  for (const ast::Option& option : statement.options) {
    if (!is_off(option)) unsupported(fmt::format("the EXPLAIN option {}", option.name));
  }
  const std::unique_ptr<Command> command = plan_data_statement(*statement.statement, planner);

  Plan& plan = planner.plan();
  Explanation explanation;
  command->explain(explanation);
  for (size_t i = 0; i < plan.subqueries.size(); ++i) {
    explanation.step(fmt::format("SubPlan {}", i + 1));
    explanation.input(static_cast<const InnerQuery&>(*plan.subqueries[i]).root());
  }
  plan.writes_as = {};
  plan.hints.clear();
  return std::make_unique<Explain>(std::move(explanation));
}

}  // namespace spillway::sql
