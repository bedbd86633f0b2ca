#include "txn/locks/lock_manager.h"

#include <algorithm>
#include <mutex>

#include "base/check.h"

namespace spillway::txn {

void ReleaseToken::operator()(RowHold* hold) const {
  const std::unique_ptr<RowHold> owned(hold);
  rows->release(*hold);
}

LockManager::LockManager(size_t expected_row_locks, uint64_t seed, log::Tail& tail)
    : waits_(tail), rows_(waits_, expected_row_locks, seed), trees_(waits_, lockers_) {}

LockerLoan LockManager::new_locker() {
  LockerLoan locker = lockers_.borrow();
  CHECK(locker->rows.empty() && locker->trees.empty());  // Its last user has released all.
  locker->tag = TransactionTag{};
  locker->banned_from = nullptr;  // A ban was meant for its last user.
  locker->set_idle(false);
  const std::lock_guard guard(locker->latch);
  locker->priority = io::InheritedPriority::of_this_task();
  return locker;
}

Status LockManager::lock_row(Locker& locker, TreeLock& lock, RowName row, LockWait wait,
                             const Interrupt& interrupt, GetReady get_ready) {
  const TreeMode held = TreeLocks::held(locker, lock);
  CHECK(held >= TreeMode::write);  // Or somebody else could lock all rows meanwhile.
  if (held >= TreeMode::all_rows) return {};
  locker.worker.store(io::worker_index(), std::memory_order_relaxed);
  locker.wanted = {lock.tree(), LockKind::row};
  return rows_.acquire(locker, row, wait, interrupt, get_ready);
}

LockToken LockManager::new_token(Locker& locker) {
  auto hold = std::make_unique<RowHold>(RowHold{.owner = &locker});
  do {
    hold->name = name_of(TreeId{UINT64_MAX}, bytes_of(++tokens_made_));
  } while (!rows_.try_acquire(*hold));
  return LockToken(hold.release(), ReleaseToken{&rows_});
}

void LockManager::release_since(Locker& locker, LockMark mark) {
  CHECK(locker.long_wait == nullptr);  // W2.
  rows_.release(locker, mark.rows);
  locker.marked_rows.roll_back_to(mark.marked_rows);
  trees_.release(locker, mark.trees);
  if (mark.trees != 0) return;
  locker.hurried_round_trips = 0;
  locker.is_in_demand.store(false, std::memory_order_relaxed);
  locker.has_turned_away.store(false, std::memory_order_relaxed);
  if (locker.priority != nullptr) locker.priority->give_back();
}

void LockManager::keep_past_savepoints(Locker& locker, const TreeLock& lock) {
  const auto first = std::ranges::find(locker.trees, &lock, &TreeHold::lock);
  if (first == locker.trees.end() || first->is_kept) return;
  const std::lock_guard guard(locker.latch);
  first->is_kept = true;
}

void LockManager::carry_kept_holds_back(Locker& locker, LockMark& mark) {
  for (size_t position = mark.trees; position < locker.trees.size(); ++position) {
    TreeHold hold = locker.trees[position];  // With its serial, or a waiter would think that we had left.
    if (!hold.is_kept) continue;
    hold.mode = TreeMode::read;
    const std::lock_guard guard(locker.latch);
    locker.trees.insert(locker.trees.begin() + static_cast<ptrdiff_t>(mark.trees++), hold);
    ++position;
  }
}

LockReport LockManager::report_on(Locker& locker) {
  LockReport report;
  {
    const std::lock_guard guard(locker.latch);
    for (const TreeHold& hold : locker.trees) report.held.push_back({hold.lock->tree(), kind_of(hold.mode)});
    report.advisory.assign(locker.advisory.begin(), locker.advisory.end());
    report.awaited_advisory = locker.wanted_advisory;
  }
  waits_.describe_wait(locker, report);
  return report;
}

void LockManager::report(MetricsVisitor& visitor) const { waits_.report(visitor); }

}  // namespace spillway::txn
