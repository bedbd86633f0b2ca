#include "sql/planner/subquery_lookahead.h"

#include <algorithm>

#include "sql/expression/tree.h"
#include "sql/planner/estimator.h"

namespace spillway::sql {

OperatorPointer SubqueryLookahead::add(const Subquery& subquery, const EnclosingQuery& passed, Joined rows) {
  if (!rows.entries.empty()) entries_[&subquery] = {std::move(rows.entries), passed.argument_slots};
  return std::move(rows.root);
}

LookaheadTargets SubqueryLookahead::targets_in(Expressions values) const {
  LookaheadTargets all = targets_for_one_row(values);
  // Only a variant knows after how many lookups they should turn to a hash table.
  if (!all.empty()) planner_.estimator().note_guess();
  return all;
}

LookaheadTargets SubqueryLookahead::targets_for_one_row(Expressions values) const {
  constexpr size_t most_targets = 8;
  LookaheadTargets all;
  // Reading ahead would draw numbers, and lock rows, that a LIMIT then leaves unused.
  if (entries_.empty() || planner_.side_effects() > 0) return all;
  for (const Expression* value : values) {
    sql::visit(*value, [&](const Expression& node) {
      if (const auto found = entries_.find(node.subquery);
          found != entries_.end() && all.size() < most_targets) {
        const auto& [targets, slots] = found->second;
        std::ranges::move(over_arguments(targets, slots, node.arguments, planner_.arena()),
                          std::back_inserter(all));
      }
      return node.depends_on.columns && node.depends_on.statement;
    });
  }
  return all;
}

void SubqueryLookahead::add_fixed_range(LookaheadTarget target) {
  constexpr size_t most_ranges = 6;
  const auto is_fixed = [](const Expression* value) {
    return is_safe_to_look_ahead(*value) && !value->depends_on.columns;
  };
  if (target.rows > 0 && !target.hint.is_empty() && fixed_ranges_.size() < most_ranges &&
      std::ranges::all_of(target.hint.expressions(), is_fixed))
    fixed_ranges_.push_back(std::move(target));
}

const Expression* over_arguments(const Expression& value, std::span<const Slot> slots, Expressions arguments,
                                 Arena& arena) {
  return rewrite(value, arena, [&](const Expression& node) {
    const auto slot =
        node.kind == ExpressionKind::column ? std::ranges::find(slots, node.index) : slots.end();
    return slot == slots.end() ? nullptr : arguments[slot - slots.begin()];
  });
}

LookaheadTargets over_arguments(LookaheadTargets targets, std::span<const Slot> slots, Expressions arguments,
                                Arena& arena) {
  const auto replace_slots = [&](const Expression*& value) {
    if (value != nullptr) value = over_arguments(*value, slots, arguments, arena);
  };
  const auto reads_other_slot = [&](const Expression* value) {
    return reads_column(*value, [&](Slot slot) { return std::ranges::count(slots, slot) == 0; });
  };
  LookaheadTargets outer;
  for (LookaheadTarget& target : targets) {
    if (std::ranges::any_of(target.hint.expressions(), reads_other_slot)) continue;
    target.probe = {};
    KeySearch& search = target.hint.search;
    for (KeyPart& part : search.equal) replace_slots(part.value);
    replace_slots(search.lower.value);
    replace_slots(search.upper.value);
    add_safe_part(std::move(target), outer);
  }
  return outer;
}

void add_safe_part(LookaheadTarget target, LookaheadTargets& targets) {
  const size_t parts = target.hint.expressions().size();
  target.hint = target.hint.cut_down_to(is_safe_to_look_ahead);
  if (target.hint.expressions().size() < parts) target.rows = 0;  // They would be other rows than the scan's.
  if (!target.hint.is_empty()) targets.push_back(std::move(target));
}

}  // namespace spillway::sql
