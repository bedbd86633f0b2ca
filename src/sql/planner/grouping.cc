#include "sql/planner/grouping.h"

#include <algorithm>

#include "sql/executor/operators/presorted.h"
#include "sql/executor/operators/streaming.h"
#include "sql/expression/logic.h"
#include "sql/expression/tree.h"
#include "sql/planner/estimator.h"
#include "sql/planner/joins.h"
#include "sql/planner/views.h"

namespace spillway::sql {

Slot Grouping::add_key(const Expression* key) {
  if (const Assignment* known = find_key(*key)) return known->slot;
  keys_.push_back({planner_.add_slots(1), key});
  return keys_.back().slot;
}

// Two outputs that are written alike are two keys if each throws a die, or if a set may have just one of
// them.
Slot Grouping::add_output_as_key(const Expression* output, bool is_for_sets) {
  const bool is_own_key = (is_for_sets || output->depends_on.is_volatile) &&
                          std::ranges::count(keys_, output, &Assignment::value) == 0;
  if (!is_own_key) return add_key(output);
  keys_.push_back({planner_.add_slots(1), output});
  return keys_.back().slot;
}

bool Grouping::holds_aggregate(const Expression& expression) const {
  return reads_column(expression,
                      [&](Slot slot) { return std::ranges::count(aggregates_, slot, &Aggregate::slot) > 0; });
}

std::vector<Slot> Grouping::slots() const {
  std::vector<Slot> all;
  for (const Assignment& key : keys_) all.push_back(key.slot);
  for (const Aggregate& aggregate : aggregates_) all.push_back(aggregate.slot);
  if (has_sets()) all.push_back(set_number_->index);
  return all;
}

const Expression* Grouping::over_groups(const Expression& expression) {
  return rewrite(expression, planner_.arena(), [&](const Expression& node) -> const Expression* {
    if (const Expression* mask = resolve_grouping_call(node)) return mask;
    const std::optional<SlotOrigin> origin = from_.origin_of(node);
    if (origin && is_determined_by_keys(*origin)) {
      ViewUses* uses = planner_.view_context().uses;
      if (uses != nullptr && find_key(node) == nullptr)
        uses->keys.push_back(origin->table->primary_key()->id);
      add_key(&node);
    }
    if (const Assignment* key = find_key(node)) {
      return make_column_for(key->slot, node, label_of(node), planner_.arena());
    }
    if (!origin) return nullptr;
    fail(sqlstate::grouping_error,
         R"(column "{}.{}" must appear in the GROUP BY clause or be used in an aggregate function)",
         origin->alias, node.name);
  });
}

const Expression* Grouping::over_rows(const Expression& expression) const {
  if (!has_plain_keys() || holds_aggregate(expression)) return nullptr;
  return rewrite(expression, planner_.arena(), [&](const Expression& node) {
    const auto key = std::ranges::find(keys_, node.index, &Assignment::slot);
    return node.kind == ExpressionKind::column && key != keys_.end()
               ? fold_constants(*key->value, planner_.arena())
               : nullptr;
  });
}

std::vector<const Expression*> Grouping::keys() const {
  std::vector<const Expression*> values;
  for (const Assignment& key : keys_) values.push_back(key.value);
  return values;
}

std::vector<const Expression*> Grouping::inputs() const {
  std::vector<const Expression*> values = keys();
  for (const Aggregate& aggregate : aggregates_) {
    values.push_back(aggregate.call.argument);
    if (aggregate.call.filter != nullptr) values.push_back(aggregate.call.filter);
  }
  return values;
}

Estimate Grouping::estimate(const RowRequest& of_rows) const {
  if (const std::optional<double> total = cost_of_extremes(of_rows.conditions)) return {1, *total, *total};
  Estimate estimate = estimate_joins(from_, of_rows, planner_);
  estimate.total += estimate.rows * (has_keys() ? cost::hash_probe : cost::passed_row);
  estimate.rows = planner_.estimator().groups_among(estimate.rows, keys());
  if (has_keys()) estimate.total += cost::subquery_start + estimate.rows * cost::hashed_row;
  return estimate;
}

std::optional<OrderKey> Grouping::key_to_batch_by(Expressions pushed) const {
  constexpr double most_hashed_groups = 200'000;
  if (!has_plain_keys() || has_side_effects_ || !reads_one_table()) return std::nullopt;
  const Relation& relation = from_.relations().front();
  for (const Index& index : relation.table->indexes) {
    const IndexColumn& leading = index.columns.front();
    const auto key = std::ranges::find_if(keys_, [&](const Assignment& each) {
      return each.value->kind == ExpressionKind::column &&
             each.value->index == relation.first + leading.column;
    });
    if (leading.is_computed() || key == keys_.end()) continue;
    const Estimate unordered = estimate_joins(from_, {pushed}, planner_);
    if (unordered.rows < most_hashed_groups ||
        planner_.estimator().groups_among(unordered.rows, {&key->value, 1}) < most_hashed_groups)
      continue;
    const OrderKey order{key->value};
    const Estimate ordered = estimate_joins(from_, {pushed, {&order, 1}}, planner_);
    if (ordered.ordered_keys > 0 && ordered.total < unordered.total + unordered.rows * cost::hashed_row)
      return order;
  }
  return std::nullopt;
}

OperatorPointer Grouping::plan(OperatorPointer rows, std::optional<OrderKey> presorted_key) {
  if (presorted_key) {
    auto batches =
        std::make_unique<PresortedBatches>(std::move(rows), std::span(&*presorted_key, 1),
                                           from_.used_slots(from_.group().members()), planner_.add_slots(1));
    batches->body = plan(batches->make_reader(), std::nullopt);
    return batches;
  }
  auto aggregation = std::make_unique<Aggregation>();
  aggregation->input = std::move(rows);
  aggregation->is_grouped = has_keys();
  for (const auto& [slot, key] : keys_) aggregation->keys.push_back({slot, planner_.fold(key)});
  for (Aggregate aggregate : aggregates_) {
    aggregate.call.argument = planner_.fold(aggregate.call.argument);
    aggregate.call.filter = planner_.fold(aggregate.call.filter);
    aggregation->aggregates.push_back(aggregate);
  }
  if (has_sets()) repeat_for_sets(*aggregation);
  return aggregation;
}

const Assignment* Grouping::find_key(const Expression& expression) const {
  const auto itself = std::ranges::find(keys_, &expression, &Assignment::value);
  if (itself != keys_.end()) return &*itself;
  const auto found =
      std::ranges::find_if(keys_, [&](const Assignment& key) { return equivalent(*key.value, expression); });
  return found == keys_.end() ? nullptr : &*found;
}

// Grouping by a table's primary key leaves each of its other columns with one value.
bool Grouping::is_determined_by_keys(const SlotOrigin& origin) const {
  const Index* primary_key = origin.table == nullptr ? nullptr : origin.table->primary_key();
  return primary_key != nullptr && std::ranges::all_of(primary_key->columns, [&](const IndexColumn& column) {
           return std::ranges::any_of(keys_, [&](const Assignment& key) {
             const std::optional<SlotOrigin> keyed = from_.origin_of(*key.value);
             return keyed && !optional_keys_.contains(key.slot) && keyed->table == origin.table &&
                    keyed->row == origin.row && keyed->column == column.column;
           });
         });
}

bool Grouping::for_each_extreme(Expressions pushed, absl::FunctionRef<bool(const RowRequest&)> visit) const {
  constexpr size_t most_plans_of_joins = 4;
  const auto is_extreme = [](const Aggregate& each) {
    return (each.call.name == "min" || each.call.name == "max") && each.call.filter == nullptr;
  };
  if (has_keys() || aggregates_.empty() || from_.relations().empty() ||
      !std::ranges::all_of(aggregates_, is_extreme))
    return false;
  const auto is_computed = [](const Aggregate& each) {
    return each.call.argument->kind != ExpressionKind::column;
  };
  if (!reads_one_table() && (has_side_effects_ || aggregates_.size() > most_plans_of_joins ||
                             !planner_.has_effort_left() || std::ranges::any_of(aggregates_, is_computed)))
    return false;
  return std::ranges::all_of(aggregates_, [&](const Aggregate& each) {
    Conditions conditions(pushed.begin(), pushed.end());
    conditions.push_back(make_null_test(ExpressionKind::is_not_null, each.call.argument, planner_.arena()));
    const OrderKey order{each.call.argument, each.call.name == "max"};
    return visit({conditions, {&order, 1}, first_row_only()});
  });
}

std::optional<double> Grouping::cost_of_extremes(Expressions pushed) const {
  double total = 0;
  const bool are_ordered = for_each_extreme(pushed, [&](const RowRequest& request) {
    const Estimate estimate = estimate_joins(from_, request, planner_);
    total += planner_.estimator().cost_of(estimate, request);
    return estimate.ordered_keys > 0;
  });
  return are_ordered && total < estimate_joins(from_, {pushed}, planner_).total ? std::optional(total)
                                                                                : std::nullopt;
}

OperatorPointer Grouping::read_only_extremes(Expressions pushed) const {
  const auto has_ordered_path = [&](const RowRequest& request) {
    return choose_access_path(planner_, from_.relations().front().table_slots(), request).ordered_keys > 0;
  };
  Conditions all = from_.group().conditions;
  all.insert(all.end(), pushed.begin(), pushed.end());
  if (reads_one_table() ? !for_each_extreme(all, has_ordered_path) : !cost_of_extremes(pushed))
    return nullptr;

  std::vector<OperatorPointer> firsts;
  const bool are_ordered = for_each_extreme(pushed, [&](const RowRequest& request) {
    Joined rows = plan_joins(from_, request, planner_);
    firsts.push_back(with_limit(std::move(rows.root), first_row_only()));
    return rows.ordered_keys > 0;
  });
  return are_ordered ? concatenate(std::move(firsts)) : nullptr;
}

}  // namespace spillway::sql
