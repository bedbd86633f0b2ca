// The methods of SelectPlanner that make a subquery fit to be joined.
#include <algorithm>

#include "sql/expression/tree.h"
#include "sql/planner/select_planner.h"
#include "sql/planner/subquery_lookahead.h"

namespace spillway::sql {
namespace {

// For EXISTS (... LIMIT n).
Value admits_a_row(const Expression& node, EvaluationContext& context) {
  const Value count = node.argument(0).evaluate(context);
  if (count.integer() < 0) fail(sqlstate::invalid_row_count_in_limit, "LIMIT must not be negative");
  return Value::of_bool(count.is_null() || count.integer() > 0);
}

}  // namespace

std::optional<Conditions> SelectPlanner::decorrelate(const EnclosingQuery& passed, size_t kept_outputs) {
  if (passed.arguments.empty()) {
    for (size_t i = 0; i < kept_outputs && is_transparent(); ++i) {
      if (source_of(i) != nullptr) return Conditions();
    }
    return std::nullopt;
  }
  const auto position_of = [&](Slot slot) -> size_t {
    return std::ranges::find(passed.argument_slots, slot) - passed.argument_slots.begin();
  };
  const auto is_argument = [&](Slot slot) { return position_of(slot) < passed.arguments.size(); };
  if (!is_correlated_only_by_conditions(is_argument, kept_outputs > 0)) return std::nullopt;

  Conditions on = from_.take_conditions(is_argument);
  if (const Expression* count = std::exchange(window_.count, nullptr)) {
    const Expression test{.kind = ExpressionKind::function,
                          .type = TypeId::boolean,
                          .evaluator = admits_a_row,
                          .name = "LIMIT"};
    from_.add_condition(make_node(test, {&count, 1}, planner_.arena()));
  }
  order_.clear();
  is_distinct_ = false;
  targets_.resize(kept_outputs);
  for (const Expression* condition : on) {
    sql::visit(*condition, [&](const Expression& node) {
      if (node.kind != ExpressionKind::column || is_argument(node.index)) return true;
      // The readers of a LATERAL item know its own outputs by their names.
      if (const size_t target = find_or_add_target(&node); target >= kept_outputs)
        targets_[target].name = node.name;
      return true;
    });
  }
  visible_ = targets_.size();
  bind_outputs();
  for (const Expression*& condition : on) {
    condition = rewrite(*condition, planner_.arena(), [&](const Expression& node) -> const Expression* {
      if (node.kind != ExpressionKind::column) return nullptr;
      return is_argument(node.index) ? passed.arguments[position_of(node.index)]
                                     : column(find_or_add_target(&node));
    });
  }
  is_decorrelated_ = true;
  return on;
}

bool SelectPlanner::is_correlated_only_by_conditions(absl::FunctionRef<bool(Slot)> is_argument,
                                                     bool keeps_output) const {
  const auto is_correlated = [&](const Expression* value) { return reads_column(*value, is_argument); };
  const auto is_joined_by_argument = [&](const JoinItem& item) {
    return std::ranges::any_of(item.on, is_correlated);
  };
  // A join would compute the outputs also for the rows that those conditions leave out.
  const auto may_fail = [](const Expression* value) {
    return !never_fails_on(*value, [](Slot) { return true; });
  };
  if (keeps_output && std::ranges::any_of(targets_, may_fail, &NamedValue::value)) return false;
  return !has_side_effects_ && !is_correlated_in_from_ && !is_grouped() && distinct_keys_ == 0 &&
         windows_.empty() && sets_.empty() && with_.empty() && window_.offset == nullptr &&
         (window_.count == nullptr || (!keeps_output && !is_correlated(window_.count))) &&
         std::ranges::none_of(targets_, is_correlated, &NamedValue::value) &&
         std::ranges::none_of(from_.group().items, is_joined_by_argument);
}

std::optional<Conditions> SelectPlanner::outputs_over_arguments(const EnclosingQuery& passed) const {
  // Each item of a chain may name the outputs of the last one several times.
  constexpr uint32_t most_weight = 64;
  if (!from_.relations().empty() || !from_.group().conditions.empty() || !is_transparent() || is_grouped() ||
      !windows_.empty() || !with_.empty() || !order_.empty())
    return std::nullopt;
  const auto is_light = [](const Expression* value) {
    bool calls_out = false;
    sql::visit(*value, [&](const Expression& node) {
      return !(calls_out |= node.subquery != nullptr || node.external != nullptr);
    });
    return !calls_out && value->weight <= most_weight;
  };
  if (!std::ranges::all_of(outputs_, is_light, &Assignment::value) ||
      !std::ranges::all_of(passed.arguments, is_light))
    return std::nullopt;
  Conditions values;
  for (const Assignment& output : outputs_)
    values.push_back(
        over_arguments(*output.value, passed.argument_slots, passed.arguments, planner_.arena()));
  return values;
}

}  // namespace spillway::sql
