// SpilledLocks lists the large transactions that have locked rows of one tree, and no longer keep those locks
// in the table of row locks. Their layers stand in for it: a key that is in one of them is locked.
// Any task may call it.
//   SL1. The version changes with every change of the list. While the list is empty, a writer pays for one
//        load from a cache line that nobody writes.
//   SL2. The layers of a set are not destroyed while somebody is looking into them, even if their transaction
//        has ended meanwhile.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/latch.h"
#include "txn/locks/locker.h"
#include "txn/trees/key_filter.h"
#include "txn/trees/tree_store.h"

namespace spillway::txn {

// What one draft has spilled.
struct SpilledLockSet {
  const Locker* owner;
  RowName token;  // Whoever wants one of the rows waits for this lock, which the owner holds.
  KeyFilter keys;
  std::vector<TreeStore::Pin> layers;
};

class SpilledLocks {
 public:
  using Set = std::shared_ptr<const SpilledLockSet>;

  enum class Version : uint64_t {};

  Version version() const { return Version{version_.load(std::memory_order_acquire)}; }
  static bool is_empty_at(Version version) { return raw(version) % 2 == 0; }

  // Replaces all sets of the owner in one step.
  void replace(const Locker& owner, std::vector<Set> sets);

  // The set that holds the key, or null. It may have to fetch pages.
  Result<Set> find(btree::Forest& forest, Bytes stored_key, io::Deadline deadline) const;

 private:
  std::atomic<uint64_t> version_ = 0;  // Odd while there are sets.
  alignas(cache_line_bytes) mutable Latch latch_;
  std::vector<Set> sets_;
};

}  // namespace spillway::txn
