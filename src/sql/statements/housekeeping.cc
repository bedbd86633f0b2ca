#include "sql/statements/housekeeping.h"

#include "sql/executor/action.h"
#include "sql/executor/session_state.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {
namespace {

void forget_sequence_values(Execution& execution) {
  execution.session().sequence_values.clear();
  execution.session().last_sequence.reset();
}

void discard_all(Execution& execution) {
  execution.session().block.forbid_block("DISCARD ALL");
  execution.settings().reset_all();
  execution.client().deallocate({});
  forget_sequence_values(execution);
}

void do_nothing(Execution& /*execution*/) {}

}  // namespace

std::unique_ptr<Command> plan_vacuum(const PgQuery__VacuumStmt& statement, Planner& planner) {
  for (const Node* node : nodes(statement.rels, statement.n_rels)) {
    const PgQuery__VacuumRelation& relation = *node->vacuum_relation;
    const Table& table = planner.use_table(*relation.relation);
    for (const Node* column : nodes(relation.va_cols, relation.n_va_cols)) {
      target_column(table, string_of(*column));
    }
  }
  if (!statement.is_vacuumcmd) return make_action("ANALYZE", do_nothing);
  return make_action("VACUUM",
                     [](Execution& execution) { execution.session().block.forbid_block("VACUUM"); });
}

std::unique_ptr<Command> plan_deallocate(const PgQuery__DeallocateStmt& statement) {
  const std::string_view name = statement.name;
  return make_action(name.empty() ? "DEALLOCATE ALL" : "DEALLOCATE", [name](Execution& execution) {
    if (execution.client().deallocate(name) || name.empty()) return;
    fail(sqlstate::invalid_sql_statement_name, R"(prepared statement "{}" does not exist)", name);
  });
}

std::unique_ptr<Command> plan_discard(const PgQuery__DiscardStmt& statement) {
  switch (statement.target) {
    case PG_QUERY__DISCARD_MODE__DISCARD_ALL:
      return make_action("DISCARD ALL", discard_all);
    case PG_QUERY__DISCARD_MODE__DISCARD_SEQUENCES:
      return make_action("DISCARD SEQUENCES", forget_sequence_values);
    case PG_QUERY__DISCARD_MODE__DISCARD_PLANS:
      return make_action("DISCARD PLANS", do_nothing);
    default:
      return make_action("DISCARD TEMP", do_nothing);
  }
}

}  // namespace spillway::sql
