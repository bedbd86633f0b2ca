#include "sql/planner/system_relations.h"

#include <absl/cleanup/cleanup.h>

#include "sql/executor/operators/sources.h"
#include "sql/executor/session_state.h"

namespace spillway::sql {
namespace {

// Its text must mean the same wherever it is read, so it sees neither the reader's names nor its search path.
PlannedQuery plan_view(std::string_view text, Planner& planner) {
  std::vector<EnclosingQuery> enclosing = std::exchange(planner.enclosing_queries(), {});
  std::vector<CommonTableName> common_tables = std::exchange(planner.common_tables(), {});
  const SearchPath path = std::exchange(planner.plan().search_path, SearchPath("pg_catalog"));
  const absl::Cleanup restore = [&] {
    planner.enclosing_queries() = std::move(enclosing);
    planner.common_tables() = std::move(common_tables);
    planner.plan().search_path = path;
  };
  const ParseTree tree(text);
  return plan_query(*tree.statements().front().as<ast::SelectStmt>(), planner);
}

}  // namespace

PlannedQuery plan_system_relation(const SystemRelation& relation, Planner& planner) {
  planner.note_catalog_read();
  if (relation.is_view()) return plan_view(relation.view_text, planner);
  const Slot first = planner.add_slots(relation.columns.size());
  return {std::make_unique<SystemScan>(relation, first), first, relation.columns};
}

std::vector<ResultColumn> describe_view(const SystemRelation& view, const SessionState& session) {
  Plan plan;
  plan.schema = session.catalog.schema();
  plan.system_catalog = &session.system_catalog;
  ParameterTypes none;
  Planner planner(plan, none);
  return plan_view(view.view_text, planner).columns;
}

}  // namespace spillway::sql
