#include "txn/locks/lock_manager.h"

#include <algorithm>
#include <mutex>

#include "base/check.h"

namespace spillway::txn {
namespace {

// An attempt looks at every locker, so it is not made for every row.
constexpr size_t rows_between_attempts = 1024;
constexpr size_t max_escalation_rows = size_t{1} << 18;

}  // namespace

LockManager::LockManager(size_t max_row_locks, uint64_t seed)
    : escalation_rows_(std::min(max_row_locks / 8, max_escalation_rows)),
      memory_(max_row_locks * sizeof(RowHold)),
      rows_(waits_, escalation_rows_, seed),
      trees_(waits_, lockers_) {}

LockerLoan LockManager::new_locker() {
  LockerLoan locker = lockers_.borrow();
  CHECK(locker->rows.empty() && locker->trees.empty());  // Its last user has released all.
  locker->memory = MemoryShare(memory_);
  locker->tag = TransactionTag{};
  return locker;
}

Status LockManager::lock_row(Locker& locker, TreeLock& lock, RowName row, LockWait wait,
                             const Interrupt& interrupt, GetReady get_ready) {
  const TreeMode held = TreeLocks::held(locker, lock);
  CHECK(held >= TreeMode::write);  // Or somebody else could lock all rows meanwhile.
  if (held >= TreeMode::all_rows) return {};
  if (!locker.memory.is_free()) [[unlikely]] {
    ASSIGN_OR_RETURN(const bool escalated, escalate(locker, lock, wait, interrupt));
    if (escalated) return {};
  }
  locker.worker.store(io::worker_index(), std::memory_order_relaxed);
  locker.wanted = {lock.tree(), LockKind::row};
  RETURN_IF_ERROR(rows_.acquire(locker, row, wait, interrupt, get_ready));
  locker.memory.resize(locker.rows.size() * sizeof(RowHold));
  return {};
}

Result<bool> LockManager::escalate(Locker& locker, TreeLock& lock, LockWait wait,
                                   const Interrupt& interrupt) {
  const size_t rows = locker.rows.size();
  if (memory_.is_exhausted(MemoryNeed::vital)) {
    RETURN_IF_ERROR(trees_.acquire(locker, lock, TreeMode::all_rows, wait, interrupt));
  } else if (rows < escalation_rows_ || rows % rows_between_attempts != 0 ||
             !trees_.acquire(locker, lock, TreeMode::all_rows, LockWait::no_wait, interrupt).ok()) {
    return false;
  }
  escalations_.add();
  return true;
}

void LockManager::release_since(Locker& locker, LockMark mark) {
  CHECK(locker.long_wait == nullptr);  // W2.
  rows_.release(locker, mark.rows);
  locker.memory.resize(locker.rows.size() * sizeof(RowHold));
  trees_.release(locker, mark.trees);
}

LockReport LockManager::report_on(Locker& locker) {
  LockReport report;
  {
    const std::lock_guard guard(locker.latch);
    for (const TreeHold& hold : locker.trees) report.held.push_back({hold.lock->tree(), kind_of(hold.mode)});
  }
  waits_.describe_wait(locker, report);
  return report;
}

void LockManager::report(MetricsVisitor& visitor) const {
  waits_.report(visitor);
  visitor.gauge("row_lock_bytes", "Memory that large transactions use for row locks",
                static_cast<double>(memory_.used_bytes()));
  visitor.counter("lock_escalations_total", "Times that a transaction locked all rows of a tree",
                  escalations_.value());
}

}  // namespace spillway::txn
