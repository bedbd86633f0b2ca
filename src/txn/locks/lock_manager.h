// LockManager is the door to all locks: on rows, on trees, and the step from the one to the other.
// Any thread may call it.
//   M1. Row locks take bounded memory. A transaction with very many of them locks all rows of the
//       tree instead. It only tries, while there is memory left, because two transactions that
//       both waited for that would deadlock.
#pragma once

#include "base/memory_budget.h"
#include "base/metrics.h"
#include "txn/common/slot_pool.h"
#include "txn/locks/lock_waits.h"
#include "txn/locks/row_locks.h"
#include "txn/locks/tree_locks.h"

namespace spillway::txn {

using LockerLoan = SlotPool<Locker>::Loan;

// How many locks a locker had at some moment. The default is none.
struct LockMark {
  size_t rows = 0;
  size_t trees = 0;
};

struct RowWatch {
  RowName name;
  uint32_t releases;
};

class LockManager {
 public:
  LockManager(size_t max_row_locks, uint64_t seed);

  // Release its locks before giving it back.
  LockerLoan new_locker();

  Status lock_tree(Locker& locker, TreeLock& lock, TreeMode mode, LockWait wait, const Interrupt& interrupt) {
    return trees_.acquire(locker, lock, mode, wait, interrupt);
  }

  // For these the locker must hold the tree in mode `write` at least.
  RowWatch watch_row(TreeId tree, Bytes key) {
    const RowName name = rows_.name_of(tree, key);
    return {name, rows_.releases(name)};
  }
  Status lock_row(
      Locker& locker, TreeLock& lock, RowName row, LockWait wait, const Interrupt& interrupt,
      GetReady get_ready = [] {});
  // With the row locked: false if what was read of it since the watch began is still the latest.
  // Whoever changes a row releases its lock afterwards, and the watch would have seen that.
  bool may_have_changed(const RowWatch& watch) { return rows_.releases(watch.name) != watch.releases; }

  static LockMark mark(const Locker& locker) { return {locker.rows.size(), locker.trees.size()}; }
  void release_since(Locker& locker, LockMark mark);

  // About a locker that another task may be using.
  LockReport report_on(Locker& locker);
  std::vector<TransactionTag> blockers_of(const Locker& locker) { return waits_.blockers_of(locker); }

  void report(MetricsVisitor& visitor) const;

 private:
  Result<bool> escalate(Locker& locker, TreeLock& lock, LockWait wait, const Interrupt& interrupt);

  const size_t escalation_rows_;
  MemoryBudget memory_;
  SlotPool<Locker> lockers_;
  LockWaits waits_;
  RowLocks rows_;
  TreeLocks trees_;
  Counter escalations_;
};

}  // namespace spillway::txn
