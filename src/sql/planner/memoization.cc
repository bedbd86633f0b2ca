#include "sql/planner/memoization.h"

#include <algorithm>

namespace spillway::sql {

void memoize(OperatorPointer& root, LookaheadTargets& entries, Memoize::Results results, Planner& planner) {
  const EnclosingQuery& passed = planner.enclosing_queries().back();
  // An entry of WITH is passed by its handle, which stays the same from one round of a recursion to the next.
  if (passed.arguments.empty() || planner.side_effects() > 0 ||
      std::ranges::any_of(planner.common_tables(), &CommonTableName::varies))
    return;
  const Slot hit_flag = planner.add_slots(1);
  root = std::make_unique<Memoize>(std::move(root), passed.argument_slots, results, hit_flag);
  for (LookaheadTarget& entry : entries) entry.hit_flag = hit_flag;
}

}  // namespace spillway::sql
