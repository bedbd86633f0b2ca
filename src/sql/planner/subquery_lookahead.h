// SubqueryLookahead knows where each correlated subquery of a statement begins to read. The outer query can
// then fetch those pages for many of its rows together (executor/operators/lookahead.h).
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "sql/planner/bound_query.h"

namespace spillway::sql {

class SubqueryLookahead {
 public:
  explicit SubqueryLookahead(Planner& planner) : planner_(planner) {}

  // Notes the entries of these rows, and returns their root.
  OperatorPointer add(const Subquery& subquery, const EnclosingQuery& passed, Joined rows);
  // Those of all subqueries in the values, in terms of the outer row.
  LookaheadTargets targets_in(Expressions values) const;
  // The same for a query that has one outer row, and so no use for a hash table.
  LookaheadTargets targets_for_one_row(Expressions values) const;

  // Ranges of secondary indexes anywhere in the statement that follow from its parameters, and lead to rows.
  void add_fixed_range(LookaheadTarget target);
  LookaheadTargets take_fixed_ranges() { return std::exchange(fixed_ranges_, {}); }

 private:
  struct Entries {
    LookaheadTargets targets;
    std::vector<Slot> argument_slots;
  };

  Planner& planner_;
  std::map<const Subquery*, Entries> entries_;
  LookaheadTargets fixed_ranges_;
};

// The same value or places, computed from the arguments instead of the slots in which a subquery finds those.
const Expression* over_arguments(const Expression& value, std::span<const Slot> slots, Expressions arguments,
                                 Arena& arena);
LookaheadTargets over_arguments(LookaheadTargets targets, std::span<const Slot> slots, Expressions arguments,
                                Arena& arena);
// Adds as much of the target as can be computed ahead of its row's turn, if any.
void add_safe_part(LookaheadTarget target, LookaheadTargets& targets);

}  // namespace spillway::sql
