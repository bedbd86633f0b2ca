// TreeLocks holds the locks on whole trees. Any thread may call it.
//   T1. The weak modes (read, write) are noted only in the locker. The rare strong request
//       (all_rows, exclusive) first raises a flag that sends newcomers to the queue, then looks
//       through all lockers. A locker's latch orders its note against that flag.
//   T2. Requests are served in order, except that nobody queues behind a request that is itself
//       waiting for them.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <vector>

#include "base/latch.h"
#include "spillway/transaction.h"
#include "txn/common/interrupt.h"
#include "txn/common/slot_pool.h"
#include "txn/locks/lock_waits.h"
#include "txn/locks/locker.h"

namespace spillway::txn {

// One for each tree. It must outlive the holds on it.
class TreeLock {
 public:
  TreeLock() = default;
  explicit TreeLock(TreeId tree) : tree_(tree) {}

  TreeId tree() const { return tree_; }

 private:
  friend class TreeLocks;

  struct Claim {
    Locker* locker;
    TreeMode mode;
    TreeMode held;  // What the locker had when it asked.
    bool granted;
  };

  const TreeId tree_{};
  std::atomic<TreeMode> strongest_claim_ = TreeMode::none;
  std::vector<Claim> claims_;  // The strong holders and everyone who waits, in order of arrival.
};

class TreeLocks {
 public:
  TreeLocks(LockWaits& waits, SlotPool<Locker>& lockers) : waits_(waits), lockers_(lockers) {}

  static TreeMode held(const Locker& locker, const TreeLock& lock) {
    for (auto hold = locker.trees.rbegin(); hold != locker.trees.rend(); ++hold) {
      if (hold->lock == &lock) return hold->mode;
    }
    return TreeMode::none;
  }

  Status acquire(Locker& locker, TreeLock& lock, TreeMode mode, LockWait wait, const Interrupt& interrupt);
  // Releases all but the first `kept` of the locker's trees.
  void release(Locker& locker, size_t kept);

 private:
  using Claims = std::vector<TreeLock::Claim>;

  Status queue(Locker& locker, TreeLock& lock, TreeMode mode, LockWait wait, const Interrupt& interrupt);

  // These need the latch.
  static Claims::iterator find_claim(TreeLock& lock, const Locker& locker, TreeMode mode);
  bool any_blocker(const TreeLock& lock, const TreeLock::Claim& claim,
                   absl::FunctionRef<bool(Locker*)> accept);
  bool try_grant(Locker& locker, TreeLock& lock, TreeMode mode);
  static void withdraw(TreeLock& lock, const Locker& locker, TreeMode mode);
  static void rouse_those_blocked_by(const TreeLock& lock, TreeMode mode);

  LockWaits& waits_;
  SlotPool<Locker>& lockers_;
  Latch latch_;  // Guards the claims of all trees.
};

}  // namespace spillway::txn
