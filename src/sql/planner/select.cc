#include "sql/planner/select.h"

#include "sql/executor/operators/side_by_side.h"
#include "sql/executor/query.h"
#include "sql/expression/tree.h"
#include "sql/planner/select_planner.h"
#include "sql/planner/subquery_lookahead.h"

namespace spillway::sql {

std::shared_ptr<BoundSelect> bind_query(const ast::SelectStmt& select, Planner& planner,
                                        std::span<const Type> destinations) {
  auto query = std::make_shared<SelectPlanner>(select, planner);
  query->bind_targets();
  query->bind_other_clauses(destinations);
  return query;
}

BoundPointer bind_operand(const ast::SelectStmt& select, Planner& planner) {
  reject(!select.locking.empty(), "FOR UPDATE in a UNION");
  auto query = std::make_shared<SelectPlanner>(select, planner);
  query->bind_targets();
  query->untyped = query->take_untyped_targets();
  query->bind_other_clauses({});
  return query;
}

PlannedQuery plan_query(const ast::SelectStmt& select, Planner& planner, std::span<const Type> destinations) {
  return plan_whole(bind_query(select, planner, destinations));
}

PlannedQuery without_duplicates(PlannedQuery query, Planner& planner) {
  auto distinct = std::make_unique<Aggregation>();
  distinct->input = std::move(query.root);
  distinct->is_grouped = true;
  for (const ResultColumn& column : query.columns) {
    const Slot slot = query.first + static_cast<Slot>(distinct->keys.size());
    distinct->keys.push_back({slot, make_column(slot, column.type, column.name, planner.arena())});
  }
  query.root = std::move(distinct);
  return query;
}

std::unique_ptr<Command> plan_select(const ast::SelectStmt& select, Planner& planner) {
  PlannedQuery query = plan_query(select, planner);
  query.root =
      with_prefetch_at_start(std::move(query.root), planner.subquery_lookahead().take_fixed_ranges());
  return std::make_unique<Query>(std::move(query.root), query.first, std::move(query.columns));
}

std::unique_ptr<Command> plan_table_scan(Planner& planner, const Table& table,
                                         std::span<const size_t> columns) {
  planner.use_table(table);
  planner.plan().needs_view = true;
  const TableSlots slots{&table, planner.add_slots(TableSlots::count(table))};
  const NamedValues all = columns_of(table, slots.first, planner.arena());
  const Slot first = planner.add_slots(columns.size());
  std::vector<Assignment> outputs;
  std::vector<ResultColumn> described;
  for (const size_t column : columns) {
    planner.mark_used(*all[column].value);
    outputs.push_back({first + static_cast<Slot>(outputs.size()), all[column].value});
    described.push_back(all[column].describe());
  }
  OperatorPointer root = with_projection(make_scan(slots, table.name, {}, planner), std::move(outputs));
  return std::make_unique<Query>(std::move(root), first, std::move(described));
}

}  // namespace spillway::sql
