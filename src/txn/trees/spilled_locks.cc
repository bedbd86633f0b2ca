#include "txn/trees/spilled_locks.h"

#include <algorithm>
#include <mutex>
#include <shared_mutex>

namespace spillway::txn {

void SpilledLocks::replace(const Locker& owner, std::vector<Set> sets) {
  // The old sets end with the argument, and so their megabytes are not freed under the latch.
  const std::lock_guard guard(latch_);
  std::ranges::copy_if(sets_, std::back_inserter(sets), [&](const Set& set) { return set->owner != &owner; });
  sets_.swap(sets);
  const uint64_t next_even = (version_.load(std::memory_order_relaxed) | 1) + 1;
  version_.store(next_even + (sets_.empty() ? 0 : 1), std::memory_order_release);
}

Result<SpilledLocks::Set> SpilledLocks::find(btree::Forest& forest, Bytes stored_key,
                                             io::Deadline deadline) const {
  std::vector<Set> candidates;
  {
    const std::shared_lock guard(latch_);
    std::ranges::copy_if(sets_, std::back_inserter(candidates),
                         [&](const Set& set) { return set->keys.may_contain(stored_key); });
  }
  std::string value;
  for (const Set& set : candidates) {
    for (const TreeStore::Pin& layer : set->layers) {
      ASSIGN_OR_RETURN(const btree::Lookup lookup,
                       forest.get(layer.root(), stored_key, max_lsn, value, deadline));
      if (lookup.found) return set;
    }
  }
  return Set();
}

}  // namespace spillway::txn
