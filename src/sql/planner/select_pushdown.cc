// The methods of SelectPlanner that turn its reader's request into one to its joins, and estimate the result.
#include <algorithm>

#include "sql/expression/comparison.h"
#include "sql/expression/tree.h"
#include "sql/planner/access_path.h"
#include "sql/planner/estimator.h"
#include "sql/planner/joins.h"
#include "sql/planner/select_planner.h"

namespace spillway::sql {
namespace {

// Two jsonb values may be equal although ->> tells them apart, as 1.0 and 1.00.
bool has_unequal_twins(const Expression* value) { return value->type.is(TypeId::jsonb); }

// The `cents` of -cents::numeric.
const Expression& sole_operand_of(const Expression& value) {
  const bool has_one =
      value.arguments.size() == 1 && (value.kind == ExpressionKind::cast || value.name == "-");
  return has_one ? sole_operand_of(value.argument(0)) : value;
}

}  // namespace

bool SelectPlanner::accepts(const Expression& condition) {
  if (!is_transparent() || condition.depends_on.is_volatile) return false;
  const Expression* inside = over_source(condition);
  const auto is_own = [&](Slot slot) { return from_.relation_holding(slot) != nullptr; };
  return inside != nullptr && (is_decorrelated_ || never_fails_on(*inside, is_own));  // BQ3.
}

std::optional<double> SelectPlanner::distinct_values(size_t position) {
  const Expression* source = source_of(position);
  return source == nullptr ? std::nullopt : from_.distinct_values(*source);
}

bool SelectPlanner::is_unique_by(absl::FunctionRef<bool(Slot)> is_fixed) const {
  if (has_side_effects_ || !sets_.empty() || grouping_.has_sets()) return false;
  if (!is_grouped()) {
    if (from_.relations().size() != 1 || from_.relations().front().table == nullptr) return false;
    Conditions equalities;
    for (size_t i = 0; i < visible_; ++i) {
      if (is_fixed(outputs_[i].slot))
        equalities.push_back(
            make_comparison(Comparison::equal, outputs_[i].value, column(i), planner_.arena()));
    }
    return !equalities.empty() &&
           fixes_unique_key(planner_, from_.relations().front().table_slots(), equalities);
  }
  return std::ranges::all_of(grouping_.keys(), [&](const Expression* key) {
    return std::ranges::any_of(std::span(outputs_).first(visible_), [&](const Assignment& output) {
      const Expression* source = is_fixed(output.slot) ? grouping_.over_rows(*output.value) : nullptr;
      return source != nullptr && equivalent(*source, *key);
    });
  });
}

void SelectPlanner::drop_unused_outputs() {
  for (size_t i = 0; i < visible_ && !is_distinct_ && !has_side_effects_; ++i) {
    auto& [slot, value] = outputs_[i];
    if (planner_.is_used(slot) || std::ranges::count(order_, i, &SortedTarget::target) > 0) continue;
    // So that count(*) over a SELECT * can do with an index alone, and without its left joins.
    if (const Expression& source = sole_operand_of(*value); source.kind == ExpressionKind::column) {
      const Relation* relation = from_.relation_holding(source.index);
      if (relation != nullptr && (relation->table != nullptr || is_union_)) planner_.drop_use(source.index);
    }
    value = make_constant(value->type, Value::null(), planner_.arena());
  }
}

void SelectPlanner::test_keys_before_grouping() {
  if (std::ranges::any_of(grouping_.keys(), has_unequal_twins)) return;
  for (const Expression* condition : conjuncts_of(*having_)) {
    const Expression* of_rows = grouping_.over_rows(*condition);
    if (of_rows != nullptr && never_fails_on(*of_rows, [](Slot) { return true; }))
      from_.add_folded_conditions({&of_rows, 1});
  }
}

bool SelectPlanner::ranks_rows(size_t position) const {
  return is_transparent() && !is_distinct_ && order_.empty() &&
         windows_.ranks_all_rows(*outputs_[position].value);
}

bool SelectPlanner::windows_leave_sorted(std::span<const SortedTarget> sorted) const {
  const std::vector<OrderKey> given = windows_.last_order();
  std::vector<OrderKey> wanted;
  for (const auto& [target, descending, nulls_first] : sorted)
    wanted.push_back({targets_[target].value, descending, nulls_first});
  return !is_distinct_ && sets_.empty() && wanted.size() <= given.size() &&
         same_order(wanted, std::span(given).first(wanted.size()));
}

void SelectPlanner::add_demand_of_windows(const RowRequest& request, Demand& demand) const {
  const bool ends_sorted = windows_leave_sorted(demand.sorted);
  if (!ends_sorted) demand.sorted = order_;
  if (is_grouped() || has_side_effects_) return;
  demand.order = windows_.first_order();
  if (ends_sorted && windows_.has_one_order() && distinct_keys_ == 0)
    demand.window = window_for(request, demand);
}

RowWindow SelectPlanner::window_for(const RowRequest& request, const Demand& demand) const {
  return is_transparent() && (request.order.empty() || common_keys(demand.sorted, request) > 0)
             ? request.window
             : window_;
}

// Whether leaving rows out of its joins can do the work of leaving out some of its results.
bool SelectPlanner::is_transparent() const {
  return !has_side_effects_ && window_.count == nullptr && window_.offset == nullptr && sets_.empty() &&
         (!is_grouped() || grouping_.has_plain_keys());
}

// The output as a value of the joined rows. Null unless all the rows that bear on a result agree in it.
const Expression* SelectPlanner::source_of(size_t target) const {
  const auto distinct_keys = std::span(order_).first(distinct_keys_);
  if (!windows_.all_partition_by(*targets_[target].value) ||
      (distinct_keys_ > 0 && std::ranges::count(distinct_keys, target, &SortedTarget::target) == 0)) {
    return nullptr;
  }
  const bool merges_rows = is_grouped() || is_distinct_ || distinct_keys_ > 0 || !windows_.empty();
  if (merges_rows && has_unequal_twins(outputs_[target].value)) return nullptr;
  return is_grouped() ? grouping_.over_rows(*outputs_[target].value) : outputs_[target].value;
}

const Expression* SelectPlanner::over_source(const Expression& value) const {
  return in_terms_of(value, [&](size_t target) { return source_of(target); });
}

// As far as its keys are outputs.
std::vector<SelectPlanner::SortedTarget> SelectPlanner::as_targets(std::span<const OrderKey> order) const {
  std::vector<SortedTarget> sorted;
  for (const auto& [value, descending, nulls_first] : order) {
    if (value->kind != ExpressionKind::column || !holds(value->index)) break;
    sorted.push_back({value->index - first, descending, nulls_first});
  }
  return sorted;
}

SelectPlanner::Demand SelectPlanner::demand_for(const RowRequest& request) const {
  Demand demand{.sorted = order_.empty() && is_transparent() ? as_targets(request.order) : order_};
  for (const Expression* condition : request.conditions) demand.conditions.push_back(over_source(*condition));
  if (!windows_.empty()) add_demand_of_windows(request, demand);
  if (!windows_.empty() || !sets_.empty() || (is_grouped() && !grouping_.has_plain_keys())) return demand;

  const bool merges_rows = is_grouped() || is_distinct_;
  demand.window = window_for(request, demand);
  demand.counts_groups = merges_rows || distinct_keys_ > 0 || (is_transparent() && request.counts_groups);
  if (merges_rows && demand.window.count == nullptr) return demand;
  for (const auto& [target, descending, nulls_first] : demand.sorted) {
    const Expression* value =
        is_grouped() ? grouping_.over_rows(*outputs_[target].value) : outputs_[target].value;
    if (value == nullptr) break;
    demand.order.push_back({value, descending, nulls_first});
  }
  // Any order brings the rows of a group together.
  if (merges_rows && demand.sorted.empty() && visible_ > 0) {
    if (const Expression* key = is_distinct_ ? source_of(0) : grouping_.keys().front())
      demand.order.push_back({key});
  }
  if (merges_rows && demand.order.empty()) demand.window = {};
  return demand;
}

size_t SelectPlanner::common_keys(const std::vector<SortedTarget>& sorted, const RowRequest& request) const {
  return std::ranges::mismatch(sorted, as_targets(request.order)).in1 - sorted.begin();
}

Estimate SelectPlanner::estimate_accepted(const RowRequest& request) {
  Estimator& estimator = planner_.estimator();
  const Demand demand = demand_for(request);
  Estimate estimate =
      is_grouped() ? grouping_.estimate(demand.request()) : estimate_joins(from_, demand.request(), planner_);
  const bool is_presorted = !demand.order.empty() && estimate.ordered_keys > 0 &&
                            (windows_.empty() || demand.window.count != nullptr);
  if (having_ != nullptr) estimate.rows *= guess_selectivity(*having_);
  if (!windows_.empty()) estimate.total += estimate.rows * cost::sorted_row;
  if (!sets_.empty()) estimate.rows *= estimator.set_size(*sets_.calls().front());
  if (is_distinct_ || distinct_keys_ > 0) {
    Conditions keys;
    for (size_t i = 0; i < (is_distinct_ ? visible_ : distinct_keys_); ++i)
      keys.push_back(outputs_[is_distinct_ ? i : order_[i].target].value);
    estimate.total += estimate.rows * cost::hash_probe;
    estimate.rows = estimator.groups_among(estimate.rows, keys);
  }
  if (!is_presorted && !order_.empty())
    estimate.total += estimate.rows * (window_.count == nullptr ? cost::sorted_row : cost::row_of_top_sort);
  if (!is_presorted && (!order_.empty() || is_grouped() || is_distinct_ || !windows_.empty()))
    estimate.startup = estimate.total;
  if (window_.count != nullptr) {
    estimate.total = estimator.cost_of(estimate, {.window = window_});
    estimate.rows = std::min(estimate.rows, estimator.number_in(window_.count, estimate.rows));
  }
  estimate.ordered_keys = is_presorted || !order_.empty() ? common_keys(demand.sorted, request) : 0;
  return estimate;
}

}  // namespace spillway::sql
