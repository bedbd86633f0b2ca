#include "sql/state/advisory_holds.h"

#include "base/memory_account.h"
#include "sql/catalog/engine_errors.h"

namespace spillway::sql {

bool AdvisoryHolds::lock(const AdvisoryLock& lock, Scope scope, LockWait wait) {
  if (holds_.size() >= max_locks && !holds_.contains(lock)) {
    fail(sqlstate::program_limit_exceeded, "a session may hold at most {} advisory locks", max_locks);
  }
  const Status locked = transaction_.lock_advisory(lock, wait);
  if (wait != LockWait::wait && locked.is(Code::lock_unavailable)) return false;
  or_fail(locked);
  const auto refusal = MemoryRefusal::forbidden();  // Or nothing would release it.
  const Holds::iterator hold = holds_.try_emplace(lock).first;
  // The last holder's commit may not be durable yet. The client must find it all the same, on any connection.
  transaction_.depend_on(transaction_.visible_position());
  if (scope == Scope::session) {
    set_count(hold, hold->second.by_session + 1);
  } else if (!std::exchange(hold->second.by_transaction, true)) {
    of_transaction_.push_back(hold);
  }
  return true;
}

bool AdvisoryHolds::unlock(const AdvisoryLock& lock) {
  const auto hold = holds_.find(lock);
  if (hold == holds_.end() || hold->second.by_session == 0) return false;
  set_count(hold, hold->second.by_session - 1);
  return true;
}

void AdvisoryHolds::unlock_all() {
  for (auto hold = holds_.begin(); hold != holds_.end();) set_count(hold++, 0);
}

void AdvisoryHolds::release_unconfirmed() {
  for (const auto& [lock, count] : std::exchange(confirmed_, {})) {
    const auto hold = holds_.find(lock);
    if (hold == holds_.end() || hold->second.by_session <= count) continue;
    hold->second.by_session = count;
    release_if_unused(hold);
  }
}

void AdvisoryHolds::set_count(Holds::iterator hold, uint64_t by_session) {
  const auto refusal = MemoryRefusal::forbidden();
  const auto confirmed = confirmed_.try_emplace(hold->first, hold->second.by_session).first;
  if (confirmed->second == by_session) confirmed_.erase(confirmed);
  hold->second.by_session = by_session;
  release_if_unused(hold);
}

void AdvisoryHolds::release_latest() {
  const Holds::iterator hold = of_transaction_.back();
  of_transaction_.pop_back();
  hold->second.by_transaction = false;
  release_if_unused(hold);
}

void AdvisoryHolds::release_if_unused(Holds::iterator hold) {
  if (hold->second.by_session > 0 || hold->second.by_transaction) return;
  transaction_.unlock_advisory(hold->first);
  holds_.erase(hold);
}

}  // namespace spillway::sql
