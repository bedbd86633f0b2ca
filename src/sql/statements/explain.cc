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

bool is_off(const Node* value) {
  if (value == nullptr) return false;
  if (value->node_case == PG_QUERY__NODE__NODE_INTEGER) return value->integer->ival == 0;
  return string_of(*value) == "off" || string_of(*value) == "false";
}

}  // namespace

std::unique_ptr<Command> plan_explain(const PgQuery__ExplainStmt& statement, Planner& planner) {
  for (const Node* option : nodes(statement.options, statement.n_options)) {
    if (!is_off(option->def_elem->arg)) {
      unsupported(fmt::format("the EXPLAIN option {}", option->def_elem->defname));
    }
  }
  const std::unique_ptr<Command> command = plan_data_statement(*statement.query, planner);
  reject(!command, "EXPLAIN of this statement");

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
