// LockManager is the door to the locks that are kept in memory: on rows and on trees. Any thread may call it.
// A large transaction moves its row locks out of here (txn/context/row_locker.h).
#pragma once

#include <memory>

#include "base/metrics.h"
#include "txn/common/slot_pool.h"
#include "txn/locks/advisory_locks.h"
#include "txn/locks/lock_waits.h"
#include "txn/locks/row_locks.h"
#include "txn/locks/tree_locks.h"

namespace spillway::txn {

using LockerLoan = SlotPool<Locker>::Loan;

// How many locks a locker had at some moment. The default is none.
struct LockMark {
  size_t rows = 0;
  size_t trees = 0;
  size_t marked_rows = 0;
};

struct ReleaseToken {
  RowLocks* rows = nullptr;
  void operator()(RowHold* hold) const;
};
// The lock on a name that no row has. It is held apart from the locker's marks, until it is destroyed.
using LockToken = std::unique_ptr<RowHold, ReleaseToken>;

class LockManager {
 public:
  LockManager(size_t expected_row_locks, uint64_t seed, log::Tail& tail);

  // Release its locks before giving it back.
  LockerLoan new_locker();

  Status lock_tree(Locker& locker, TreeLock& lock, TreeMode mode, LockWait wait, const Interrupt& interrupt,
                   const Interlude* interlude = nullptr) {
    return trees_.acquire(locker, lock, mode, wait, interrupt, interlude);
  }
  Status await_writers(Locker& locker, const TreeLock& lock, const Interrupt& interrupt) {
    return trees_.await_writers(locker, lock, interrupt);
  }

  RowName name_of(TreeId tree, Bytes key) const { return rows_.name_of(tree, key); }
  void preload(RowName name) { rows_.preload(name); }
  // Changes whenever that lock is released.
  uint32_t releases(RowName name) { return rows_.releases(name); }
  // The locker must hold the tree in mode `write` at least.
  Status lock_row(
      Locker& locker, TreeLock& lock, RowName row, LockWait wait, const Interrupt& interrupt,
      GetReady get_ready = [] {});
  void note_write(Locker& locker, RowName name) { rows_.note_write(locker, name); }
  bool is_merely_locked(RowName name) { return rows_.is_merely_locked(name); }
  bool mark_row(Locker& locker, RowName name) { return rows_.mark(locker, name); }
  bool is_marked(RowName name) { return rows_.is_marked(name); }
  const Locker* holder_of(RowName name) { return rows_.holder_of(name); }
  bool is_contended(RowName name) { return rows_.is_contended(name); }
  bool take_demand_for_rows() { return rows_.take_demand(); }
  LockToken new_token(Locker& locker);

  AdvisoryLocks& advisory() { return advisory_; }

  static LockMark mark(const Locker& locker) {
    return {locker.rows.size(), locker.trees.size(), locker.marked_rows.changes()};
  }
  // It may suspend if the locks are very many.
  void release_since(Locker& locker, LockMark mark);
  void release_rows(Locker& locker) { rows_.release(locker, 0); }

  // Sets TreeHold::is_kept, if the locker has that lock.
  static void keep_past_savepoints(Locker& locker, const TreeLock& lock);
  // Gives each kept hold that was taken since `mark` a successor before it.
  static void carry_kept_holds_back(Locker& locker, LockMark& mark);

  // About a locker that another task may be using.
  LockReport report_on(Locker& locker);
  std::vector<TransactionTag> blockers_of(const Locker& locker) { return waits_.blockers_of(locker); }
  // Also by one who has given up, and may be back.
  bool is_waited_for(const Locker& locker) {
    return locker.has_turned_away.load(std::memory_order_relaxed) || waits_.is_waited_for(locker, lockers_);
  }
  std::vector<AbandonedWait> take_abandoned_waits() { return waits_.take_abandoned(); }
  uint64_t search_steps() { return waits_.search_steps(); }

  void report(MetricsVisitor& visitor) const;

 private:
  SlotPool<Locker> lockers_;
  LockWaits waits_;
  RowLocks rows_;
  TreeLocks trees_;
  AdvisoryLocks advisory_{waits_};
  std::atomic<uint64_t> tokens_made_ = 0;
};

}  // namespace spillway::txn
