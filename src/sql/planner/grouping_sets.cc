// The methods of Grouping for grouping sets and GROUPING().
#include "sql/executor/operators/grouping_sets.h"

#include <algorithm>
#include <array>

#include "sql/expression/logic.h"
#include "sql/expression/tree.h"
#include "sql/planner/grouping.h"
#include "sql/types/array.h"

namespace spillway::sql {
namespace {

[[noreturn]] void fail_misplaced_grouping() {
  fail(sqlstate::grouping_error,
       "arguments to GROUPING must be grouping expressions of the associated query level");
}

// over_groups() replaces every call that is in its right place.
Value unresolved_grouping(const Expression& /*node*/, EvaluationContext& /*context*/) {
  fail_misplaced_grouping();
}

Value mask_of_set(const Expression& node, EvaluationContext& context) {
  return Array(node.argument(0).evaluate(context))[node.argument(1).evaluate(context).integer()];
}

}  // namespace

const Expression* make_grouping_call(Expressions keys, Arena& arena) {
  constexpr size_t most_keys = 31;
  if (keys.size() > most_keys)
    fail(sqlstate::too_many_columns, "GROUPING can have at most {} arguments", most_keys);
  return make_node({.kind = ExpressionKind::function,
                    .stability = Stability::stable,
                    .type = TypeId::int4,
                    .evaluator = unresolved_grouping,
                    .name = "GROUPING"},
                   keys, arena);
}

void Grouping::set_sets(ast::List<ast::List<size_t>> sets, std::span<const Slot> keys, bool are_distinct) {
  for (const ast::List<size_t>& positions : sets) {
    std::set<Slot>& set = sets_.emplace_back();
    for (const size_t position : positions) set.insert(keys[position]);
  }
  named_keys_.insert(keys.begin(), keys.end());
  if (sets_.empty()) return;
  if (are_distinct) {
    std::ranges::sort(sets_);
    sets_.erase(std::unique(sets_.begin(), sets_.end()), sets_.end());
  }
  for (const Slot key : keys) {
    check_for_interrupts(static_cast<int32_t>(sets_.size()));
    if (!std::ranges::all_of(sets_, [&](const std::set<Slot>& set) { return set.contains(key); }))
      optional_keys_.insert(key);
  }
  set_number_ = make_column(planner_.add_slots(1), TypeId::int4, "grouping set", planner_.arena());
}

// Null unless the node is a call of GROUPING().
const Expression* Grouping::resolve_grouping_call(const Expression& node) const {
  if (node.evaluator != unresolved_grouping) return nullptr;
  Arena& arena = planner_.arena();
  std::vector<Value> masks(sets_.size(), Value::of_integer(0));
  for (const Expression* argument : node.arguments) {
    check_for_interrupts(static_cast<int32_t>(sets_.size()));
    // Of keys that are written alike, it means the first in GROUP BY.
    const auto key = std::ranges::find_if(
        keys_, [&](const Assignment& each) { return equivalent(*each.value, *argument); });
    if (key == keys_.end() || !named_keys_.contains(key->slot)) fail_misplaced_grouping();
    for (size_t i = 0; i < masks.size(); ++i)
      masks[i] = Value::of_integer(2 * masks[i].integer() + (lacks(sets_[i], key->slot) ? 1 : 0));
  }
  if (!has_sets()) return make_constant(TypeId::int4, Value::of_integer(0), arena);
  const std::array arguments{make_constant(Type(TypeId::int4).array(), Array::pack(masks, arena), arena),
                             set_number_};
  return make_node(
      {.kind = ExpressionKind::function, .type = TypeId::int4, .evaluator = mask_of_set, .name = "GROUPING"},
      arguments, arena);
}

void Grouping::repeat_for_sets(Aggregation& aggregation) {
  Arena& arena = planner_.arena();
  auto repetition = std::make_unique<GroupingSets>();
  for (const std::set<Slot>& set : sets_) {
    check_for_interrupts(static_cast<int32_t>(keys_.size()));
    std::vector<size_t>& positions = repetition->sets.emplace_back();
    for (size_t i = 0; i < keys_.size(); ++i) {
      if (!lacks(set, keys_[i].slot)) positions.push_back(i);
    }
  }
  for (Assignment& key : aggregation.keys) {
    repetition->keys.push_back({planner_.add_slots(1), key.value});
    key.value = make_column_for(repetition->keys.back().slot, *key.value, label_of(*key.value), arena);
  }
  repetition->set_number = planner_.add_slots(1);
  aggregation.keys.push_back(
      {set_number_->index, make_column(repetition->set_number, TypeId::int4, set_number_->name, arena)});

  repetition->is_real_row = planner_.add_slots(1);
  const Expression* is_real = make_column(repetition->is_real_row, TypeId::boolean, "is a row", arena);
  for (auto& [call, slot] : aggregation.aggregates)
    call.filter = call.filter == nullptr
                      ? is_real
                      : make_case(TypeId::boolean, std::array{is_real, call.filter, is_real}, arena);
  repetition->input = std::move(aggregation.input);
  aggregation.input = std::move(repetition);
}

}  // namespace spillway::sql
