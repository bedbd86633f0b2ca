// TreeLocks holds the locks on whole trees. Any thread may call it.
//   TL1. The weak modes (read, write) are noted only in the locker. The rare strong request first closes the
//        tree to newcomers, and then looks through all lockers. A locker's latch orders its note against
//        that.
//   TL2. Strong requests are served in order, except that nobody queues behind a request that is itself
//        waiting for them, directly or not (W8 in lock_waits.h).
//   TL3. A strong request keeps the tree closed only for a short while at a time. First it waits, with the
//        tree open, for those who held it when it came. So payments pass an ALTER TABLE that waits for an
//        idle transaction.
//   TL4. It does not starve. If long transactions overlap, as reports do, then those who were too slow for
//        one attempt are kept out until the next. If that does not help either, the attempts grow longer.
//        One who is kept out is let in if a payment or the request itself waits for it, and all are once the
//        request waits only for idle transactions.
//   TL5. A weak request that has to wait costs the same however many others wait.
//   TL6. Nor do thousands of waiters each search through all lockers, or through all the strong requests
//        ahead of them, as when every instance of an application runs the same migration at its start.
//        Those that must, since they hold something, look at each claim and holder a few times at most (B1).
//   TL7. A strong request that has been granted may step back, to wait for something with the tree open. It
//        keeps its place and its bans. Otherwise the next batch would get in, and be waited for in its turn.
//   TL8. Of two holders whose strong requests would wait for each other's holds, the second fails at once.
//        Neither queues behind the other (TL2), so thousands of them would each keep looking at all holders.
//   TL9. Queries of 70 ms are too short for a ban (TL4), yet would spoil one closure after another. So
//        whoever has held the tree for longer than a first closure may not come back for the next attempt, if
//        that begins within 100 ms.
//   TL10. A lock remembers where the log was when its last exclusive holder ended, for the readers.
//   TL11. Holders of `no_writers` share the tree. But they could overlap for ever, so one who finds a writer
//         waiting queues behind the present holders.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/latch.h"
#include "io/tasks/intrusive_list.h"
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
  // How often a claim has been compared with a weak request. Ask only while nobody uses the lock.
  uint64_t admission_steps() const { return admission_steps_; }

  // TL10. Both are for a holder.
  void note_exclusive_end(Lsn position) { last_exclusive_end_ = position; }
  Lsn last_exclusive_end() const { return last_exclusive_end_; }

 private:
  friend class TreeLocks;

  enum class Stage : uint8_t { open, closed, granted };

  // A strong request or hold.
  struct Claim {
    uint64_t ticket;  // Later claims have higher ones.
    Locker* locker;
    TreeMode mode;
    TreeMode held;  // What the locker had when it asked.
    Stage stage = Stage::open;
    bool waits = false;   // It was not granted at once, and will not just give up.
    bool shares = false;  // TL11.
  };

  // A weak request.
  struct Waiter : io::ListLinks<Waiter> {
    Locker* locker = nullptr;
    TreeMode mode = TreeMode::none;
    TreeMode held = TreeMode::none;
    std::atomic<bool> is_granted = false;
  };

  const TreeId tree_{};
  std::atomic<TreeMode> closed_for_ = TreeMode::none;  // The strongest claim that is not open.
  std::atomic<Lsn> last_exclusive_end_ = no_lsn;
  std::vector<Claim> claims_;  // In order of arrival.
  io::IntrusiveList<Waiter> waiters_;
  uint64_t admission_steps_ = 0;
};

// What a strong request would rather wait for without its lock (TL7).
struct Interlude {
  absl::FunctionRef<bool()> is_needed;  // Asked with the lock, each time that it is granted.
  absl::FunctionRef<Status()> wait;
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

  Status acquire(Locker& locker, TreeLock& lock, TreeMode mode, LockWait wait, const Interrupt& interrupt,
                 const Interlude* interlude = nullptr);
  // Until all others who hold it in mode `write` or above have let go once. It makes no claim.
  Status await_writers(Locker& locker, const TreeLock& lock, const Interrupt& interrupt);
  // Releases all but the first `kept` of the locker's trees.
  void release(Locker& locker, size_t kept);
  // Out of order. An empty hold keeps its place, since savepoints count the holds.
  static void release_read(Locker& locker, const TreeLock& lock);

 private:
  using Claim = TreeLock::Claim;
  using Stage = TreeLock::Stage;
  using Waiter = TreeLock::Waiter;
  class StrongRequest;

  Status wait_to_enter(Locker& locker, TreeLock& lock, TreeMode mode, LockWait wait,
                       const Interrupt& interrupt);

  // These need the latch.
  const std::vector<Locker*>& recent_holders(const TreeLock& lock, const Claim& claim, Blockers& search);
  static Claim& claim_of(TreeLock& lock, const Locker& locker, TreeMode mode);
  static bool may_enter(TreeLock& lock, std::span<const Claim> claims, const Waiter& waiter);
  static void admit_waiters(TreeLock& lock);
  static void wake_next(TreeLock& lock);
  static void withdraw(TreeLock& lock, const Locker& locker, TreeMode mode);

  LockWaits& waits_;
  SlotPool<Locker>& lockers_;
  Latch latch_;  // Guards the claims and the waiters of all trees, and what follows.
  uint64_t next_ticket_ = 0;
  // The holders of the trees that had claims at the last census, which all searches share (TL6).
  absl::flat_hash_map<const TreeLock*, std::vector<Locker*>> census_;
  io::Instant census_time_;
  uint64_t first_ticket_after_census_ = 0;
};

}  // namespace spillway::txn
