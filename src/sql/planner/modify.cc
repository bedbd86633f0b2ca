#include "sql/planner/modify.h"

#include <algorithm>

#include "sql/executor/operators/streaming.h"
#include "sql/expression/tree.h"
#include "sql/planner/access_path.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {
namespace {

// In SET (a, b) = (1, 2), each target refers to its part of the row.
const Node& assigned_value(const PgQuery__ResTarget& target) {
  if (target.val->node_case != PG_QUERY__NODE__NODE_MULTI_ASSIGN_REF) return *target.val;
  const PgQuery__MultiAssignRef& part = *target.val->multi_assign_ref;
  reject(part.source->node_case != PG_QUERY__NODE__NODE_ROW_EXPR, "setting several columns from a subquery");
  if (part.source->row_expr->n_args != static_cast<size_t>(part.ncolumns)) {
    fail(sqlstate::syntax_error, "number of columns does not match number of values");
  }
  return *part.source->row_expr->args[part.colno - 1];
}

bool is_decided_by_row(const RowChange& change, const TableWriter& writer) {
  const auto changes_key = [&](const Index& index) {
    return std::ranges::any_of(index.columns, [&](const IndexColumn& key) {
      return std::ranges::count(change.assignments, change.new_row + key.column, &Assignment::slot) > 0;
    });
  };
  const auto is_volatile = [](const Expression* expression) { return expression->depends_on.is_volatile; };
  return std::ranges::none_of(writer.table().indexes, changes_key) &&
         std::ranges::none_of(writer.checks(), is_volatile) &&
         std::ranges::none_of(change.assignments, is_volatile, &Assignment::value);
}

std::unique_ptr<Command> plan_modification(const TargetTable& target, const Expression* where,
                                           std::optional<RowChange> change, Returning returning,
                                           Planner& planner) {
  where = planner.fold(where);
  const AccessPath path =
      choose_access_path(target.slots, where == nullptr ? Conditions() : conjuncts_of(*where));
  const bool is_by_key = path.finds_one_row() && path.index->is_primary() && path.remaining.empty();
  if (!is_by_key) planner.plan().needs_view = true;
  planner.plan().writes_as = change ? "UPDATE" : "DELETE";
  TableWriter writer = plan_writer(target.table, planner);
  const bool by_row = change && !returning.columns && is_decided_by_row(*change, writer);
  return std::make_unique<Modification>(
      Modification::Parts{.writer = std::move(writer),
                          .lock = RowLock(target.slots),
                          .scan = make_scan(target.slots, target.alias, path, planner),
                          .condition = where,
                          .primary_key = is_by_key ? path.search.equal : std::vector<KeyPart>(),
                          .change = std::move(change),
                          .returning = std::move(returning),
                          .is_decided_by_row = by_row});
}

}  // namespace

TargetTable::TargetTable(const PgQuery__RangeVar& name, Planner& planner)
    : table(planner.use_table(name)),
      alias(name.alias == nullptr ? name.relname : name.alias->aliasname),
      slots{&table, planner.add_slots(TableSlots::count(table))} {}

Returning plan_returning(NodeList targets, const Names& names, Planner& planner) {
  if (targets.empty()) return {};
  NamedValues values = Clause(planner, names, "RETURNING").bind_targets(targets);
  if (values.empty()) fail(sqlstate::syntax_error, "RETURNING must have at least one column");
  Returning returning{.columns = std::vector<ResultColumn>()};
  Slot slot = planner.add_slots(values.size());
  for (NamedValue& output : values) {
    output.value = planner.binder().resolve(output.value);
    returning.columns->push_back(output.describe());
    returning.outputs.push_back({slot++, planner.fold(output.value)});
  }
  return returning;
}

RowChange plan_set_clause(NodeList targets, const TargetTable& target, const Names& names, Planner& planner) {
  Clause clause(planner, names, "UPDATE");
  std::vector<const Expression*> values;
  for (const Node* node : targets) {
    const Node& value = assigned_value(*node->res_target);
    values.push_back(is_default(value) ? nullptr : clause.bind(value));
  }

  RowChange change{.old_row = target.slots.first, .new_row = planner.add_slots(target.table.columns.size())};
  for (size_t i = 0; i < targets.size(); ++i) {
    const size_t position = target_column(target.table, targets[i]->res_target->name);
    reject(targets[i]->res_target->n_indirection > 0, "assigning to part of a column");
    const Column& column = target.table.columns[position];
    const Slot slot = change.new_row + static_cast<Slot>(position);
    const Expression* value = values[i] == nullptr
                                  ? plan_default(column, planner)
                                  : planner.binder().assign(values[i], column.type, column.name);
    if (std::ranges::count(change.assignments, slot, &Assignment::slot) > 0) {
      fail(sqlstate::syntax_error, R"(multiple assignments to same column "{}")", column.name);
    }
    if (column.identity == Identity::always && values[i] != nullptr) {
      fail(sqlstate::generated_always, R"(column "{}" can only be updated to DEFAULT)", column.name);
    }
    change.assignments.push_back({slot, value});
  }
  std::ranges::sort(change.assignments, {}, &Assignment::slot);
  for (Assignment& assignment : change.assignments) assignment.value = planner.fold(assignment.value);
  return change;
}

std::unique_ptr<Command> plan_update(const PgQuery__UpdateStmt& update, Planner& planner) {
  reject(update.with_clause != nullptr, "WITH");
  reject(update.n_from_clause > 0, "UPDATE ... FROM");
  const TargetTable target(*update.relation, planner);
  const Names old_row = target.names_at(target.slots.first, planner);
  const Expression* where = Clause(planner, old_row, "WHERE").bind_condition(update.where_clause);
  RowChange change =
      plan_set_clause(nodes(update.target_list, update.n_target_list), target, old_row, planner);
  Returning returning = plan_returning(nodes(update.returning_list, update.n_returning_list),
                                       target.names_at(change.new_row, planner), planner);
  return plan_modification(target, where, std::move(change), std::move(returning), planner);
}

std::unique_ptr<Command> plan_delete(const PgQuery__DeleteStmt& deletion, Planner& planner) {
  reject(deletion.with_clause != nullptr, "WITH");
  reject(deletion.n_using_clause > 0, "DELETE ... USING");
  const TargetTable target(*deletion.relation, planner);
  const Names row = target.names_at(target.slots.first, planner);
  const Expression* where = Clause(planner, row, "WHERE").bind_condition(deletion.where_clause);
  Returning returning =
      plan_returning(nodes(deletion.returning_list, deletion.n_returning_list), row, planner);
  return plan_modification(target, where, std::nullopt, std::move(returning), planner);
}

}  // namespace spillway::sql
