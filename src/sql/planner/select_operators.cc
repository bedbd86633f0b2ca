// The methods of SelectPlanner that make its operators.
#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/executor/operators/join.h"
#include "sql/executor/operators/presorted.h"
#include "sql/executor/operators/ranking.h"
#include "sql/executor/operators/side_by_side.h"
#include "sql/executor/operators/sort.h"
#include "sql/expression/comparison.h"
#include "sql/expression/tree.h"
#include "sql/planner/implied_conditions.h"
#include "sql/planner/joins.h"
#include "sql/planner/select_planner.h"
#include "sql/planner/subquery_lookahead.h"

namespace spillway::sql {
namespace {

Conditions values_of(std::span<const Assignment> outputs) {
  Conditions values;
  for (const Assignment& output : outputs) values.push_back(output.value);
  return values;
}

// Not counting those inside a subquery, which PostgreSQL does not postpone.
bool has_volatile_call(const Expression& node) {
  if (node.stability == Stability::volatile_call && node.kind != ExpressionKind::subquery) return true;
  return std::ranges::any_of(node.arguments, [](const Expression* one) { return has_volatile_call(*one); });
}

bool runs_subquery_for_each_row(const Expression& node) {
  return node.depends_on.columns && (node.kind == ExpressionKind::subquery ||
                                     std::ranges::any_of(node.arguments, [](const Expression* one) {
                                       return runs_subquery_for_each_row(*one);
                                     }));
}

}  // namespace

Joined SelectPlanner::plan_accepted(const RowRequest& request) {
  Demand demand = demand_for(request);
  OperatorPointer extremes = grouping_.read_only_extremes(demand.conditions);
  if (demand.order.empty()) demand.group_order = grouping_.key_to_batch_by(demand.conditions);
  Joined rows = extremes ? Joined{std::move(extremes)} : plan_joins(from_, demand.request(), planner_);
  if (rows.ordered_keys == 0) demand.group_order.reset();
  add_later_steps(rows, demand);
  // A row that has changed while it was waited for keeps the place of its old version.
  rows.ordered_keys = locks_.empty() ? common_keys(demand.sorted, request) : 0;
  return rows;
}

// It is not inlined, so that its variables take no stack while the subqueries are planned.
void SelectPlanner::add_later_steps(Joined& rows, Demand& demand) {
  const size_t presorted_keys = std::min(rows.ordered_keys, demand.order.size());
  if (order_.empty() && presorted_keys == 0) demand.sorted.clear();  // The reader sorts no slower.
  const bool merges_rows = is_grouped() || is_distinct_;
  const bool has_one_group = is_grouped() && !grouping_.has_keys();
  const bool is_sorted =
      !windows_.empty()
          ? !has_side_effects_ && windows_leave_sorted(demand.sorted)
          : sets_.empty() && (has_one_group || (!merges_rows && presorted_keys == demand.sorted.size()));

  if (!rows.has_one_row && is_grouped()) {
    rows.root = with_lookahead(std::move(rows.root), from_.used_slots(from_.group().members()),
                               planner_.subquery_lookahead().targets_in(grouping_.inputs()));
  }
  std::unique_ptr<PresortedBatches> batches;
  if (presorted_keys > 0 && !is_sorted && !rows.has_one_row && windows_.empty()) {
    batches = std::make_unique<PresortedBatches>(
        std::move(rows.root), std::span(demand.order).first(presorted_keys),
        from_.used_slots(from_.group().members()), planner_.add_slots(1));
    rows.root = batches->make_reader();
  }
  rows.has_one_row = (rows.has_one_row || has_one_group) && sets_.empty();
  OperatorPointer root = with_groups_and_windows(std::move(rows.root), demand,
                                                 presorted_keys > 0 && presorted_keys == demand.order.size());

  const absl::Cleanup restore = [this, outputs = outputs_]() mutable {
    outputs_ = std::move(outputs);
  };  // BQ2.
  std::vector<Assignment> postponed;
  if (counts_as_sorted(is_sorted, rows.has_one_row)) postponed = postpone_outputs();
  std::optional<std::vector<Slot>> input_slots;
  if (!rows.has_one_row && windows_.empty() && sets_.empty())
    input_slots = is_grouped() ? grouping_.slots() : from_.used_slots(from_.group().members());
  if (rows.has_one_row && planner_.enclosing_queries().empty()) {
    root = with_prefetch_for_row(std::move(root),
                                 planner_.subquery_lookahead().targets_for_one_row(values_of(outputs_)));
  }
  root = with_outputs_computed(std::move(root), outputs_, std::move(input_slots));
  if (is_distinct_) root = with_distinct(std::move(root));
  if (!demand.sorted.empty() && !is_sorted) root = with_sort(std::move(root), demand.sorted);
  if (batches) {
    batches->body = std::move(root);
    root = std::move(batches);
  }
  if (distinct_keys_ > 0) root = with_first_of_each(std::move(root));
  if (!locks_.empty()) root = with_locks(std::move(root));
  if (!postponed.empty())
    root = with_outputs_computed(std::move(root), std::move(postponed),
                                 rows.has_one_row ? std::nullopt : std::optional(sorted_slots()));
  std::vector<KeyPart> ties;
  for (const SortedTarget& key : std::span(order_).first(tie_keys_))
    ties.push_back({{outputs_[key.target].value->type}, output(key.target)});
  rows.root = with_.around(with_limit(std::move(root), window_, std::move(ties)));
  check_depth(*rows.root);
}

// Without a sort the outputs are computed from left to right, so that set_config() acts on those after it.
// PostgreSQL sorts even a single row, unless the conditions fix every key of the order.
bool SelectPlanner::counts_as_sorted(bool is_sorted, bool has_one_row) const {
  if (order_.empty() || is_distinct_) return false;
  if (!is_sorted) return true;
  return has_one_row && !std::ranges::all_of(order_, [&](const SortedTarget& key) {
           return is_fixed_by(from_.group().conditions, *outputs_[key.target].value);
         });
}

// So that nextval numbers the rows in their final order, and a subquery runs only for those within the
// LIMIT. The columns that it reads are sorted along, and so are the volatile keys that it repeats.
std::vector<Assignment> SelectPlanner::postpone_outputs() {
  std::vector<Assignment> postponed;
  Arena& arena = planner_.arena();
  const auto carry = [&](const Expression& node) -> const Expression* {
    const Expression* column = node.kind == ExpressionKind::column ? &node : volatile_key_like(node);
    if (column == nullptr) return nullptr;
    outputs_.push_back({planner_.add_slots(1), column});
    return make_column(outputs_.back().slot, node.type, column->name, arena);
  };
  for (size_t i = 0; i < visible_; ++i) {
    const auto [slot, value] = outputs_[i];
    const bool is_dear = window_.count != nullptr && !has_side_effects_ && runs_subquery_for_each_row(*value);
    if (!(is_dear || has_volatile_call(*value)) || std::ranges::count(order_, i, &SortedTarget::target) > 0)
      continue;
    postponed.push_back({slot, rewrite(*value, arena, carry)});
    outputs_[i].value = make_constant(value->type, Value::null(), arena);
  }
  return postponed;
}

// The column that holds it, or null.
const Expression* SelectPlanner::volatile_key_like(const Expression& node) {
  if (!node.depends_on.is_volatile) return nullptr;
  std::optional<size_t> earliest;
  for (const SortedTarget& key : order_) {
    if (equivalent(*outputs_[key.target].value, node))
      earliest = std::min(key.target, earliest.value_or(key.target));
  }
  return earliest ? output(*earliest) : nullptr;
}

OperatorPointer SelectPlanner::with_groups_and_windows(OperatorPointer rows, const Demand& demand,
                                                       bool is_presorted) {
  if (is_grouped()) rows = with_filter(grouping_.plan(std::move(rows), demand.group_order), having_);
  if (windows_.empty() && sets_.empty()) return rows;
  rows = windows_.plan(std::move(rows),
                       is_grouped() ? grouping_.slots() : from_.used_slots(from_.group().members()),
                       is_presorted);
  if (!sets_.empty()) {
    auto expansion = std::make_unique<NestedLoop>();
    expansion->outer = std::move(rows);
    expansion->inner = sets_.plan();
    rows = std::move(expansion);
  }
  return rows;
}

// With the slots of the rows, it reads ahead for the sake of the subqueries among the outputs.
OperatorPointer SelectPlanner::with_outputs_computed(OperatorPointer rows, std::vector<Assignment> outputs,
                                                     std::optional<std::vector<Slot>> input_slots) const {
  if (input_slots) {
    rows = with_lookahead(std::move(rows), *std::move(input_slots),
                          planner_.subquery_lookahead().targets_in(values_of(outputs)));
  }
  return with_projection(std::move(rows), std::move(outputs));
}

const Expression* SelectPlanner::output(size_t target) {
  const auto& [slot, value] = outputs_[target];
  return make_column(slot, value->type, label_of(*value), planner_.arena());
}

OperatorPointer SelectPlanner::with_distinct(OperatorPointer input) {
  auto distinct = std::make_unique<Aggregation>();
  distinct->input = std::move(input);
  distinct->is_grouped = true;
  for (size_t i = 0; i < visible_; ++i) distinct->keys.push_back({outputs_[i].slot, output(i)});
  return distinct;
}

OperatorPointer SelectPlanner::with_first_of_each(OperatorPointer input) {
  auto ranking = std::make_unique<Ranking>();
  ranking->input = std::move(input);
  for (const SortedTarget& key : std::span(order_).first(distinct_keys_))
    ranking->partition.push_back({{outputs_[key.target].value->type}, output(key.target)});
  Arena& arena = planner_.arena();
  const Expression* number = make_column(planner_.add_slots(1), TypeId::int8, "row_number()", arena);
  ranking->outputs.push_back({WindowFunction::row_number, number->index});
  return with_filter(std::move(ranking),
                     make_comparison(Comparison::equal, number,
                                     make_constant(TypeId::int8, Value::of_integer(1), arena), arena));
}

OperatorPointer SelectPlanner::with_sort(OperatorPointer input, std::span<const SortedTarget> order) {
  auto sort = std::make_unique<Sort>();
  sort->input = std::move(input);
  for (const SortedTarget& key : order) {
    const Expression* value = output(key.target);
    sort->key.push_back({{value->type, true, key.descending, key.nulls_first}, value});
  }
  const auto varies = [](const Expression* bound) {
    return bound != nullptr && bound->depends_on.is_volatile;
  };
  if (!locks_.empty()) {
    sort->slots = from_.used_slots(from_.group().members());
  } else if (distinct_keys_ == 0 && !varies(window_.count) && !varies(window_.offset)) {
    sort->window = window_;
    sort->keeps_ties = tie_keys_ > 0;
  }
  std::ranges::copy(sorted_slots(), std::back_inserter(sort->slots));
  return sort;
}

// The outputs that are still needed after the sort.
std::vector<Slot> SelectPlanner::sorted_slots() const {
  std::vector<Slot> slots;
  for (size_t i = 0; i < outputs_.size(); ++i) {
    if (i < visible_ || i >= targets_.size() || distinct_keys_ > 0 || tie_keys_ > 0)
      slots.push_back(outputs_[i].slot);
  }
  return slots;
}

OperatorPointer SelectPlanner::with_locks(OperatorPointer input) {
  auto lock_rows = std::make_unique<LockRows>();
  lock_rows->input = std::move(input);
  lock_rows->locks = locks_;
  Conditions conditions = from_.group().conditions_of_all_rows();
  conditions.insert(conditions.end(), rechecks_.begin(), rechecks_.end());
  lock_rows->recheck = Recheck(planner_.all_of(conditions), from_.lateral_inputs());
  lock_rows->outputs = outputs_;
  return lock_rows;
}

}  // namespace spillway::sql
