#include "sql/executor/advisory_holds.h"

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
  if (scope == Scope::session) {
    ++hold->second.by_session;
    ++unconfirmed_of(hold->second);
    // The last holder's commit may not be durable yet. Our next transaction must see it all the same.
    transaction_.depend_on(transaction_.visible_position());
  } else if (!std::exchange(hold->second.by_transaction, true)) {
    of_transaction_.push_back(hold);
  }
  return true;
}

bool AdvisoryHolds::unlock(const AdvisoryLock& lock) {
  const auto hold = holds_.find(lock);
  if (hold == holds_.end() || hold->second.by_session == 0) return false;
  --hold->second.by_session;
  if (uint64_t& unconfirmed = unconfirmed_of(hold->second); unconfirmed > 0) --unconfirmed;
  release_if_unused(hold);
  return true;
}

void AdvisoryHolds::unlock_all() {
  for (auto hold = holds_.begin(); hold != holds_.end();) {
    hold->second.by_session = hold->second.unconfirmed = 0;
    release_if_unused(hold++);
  }
}

void AdvisoryHolds::release_unconfirmed() {
  for (auto hold = holds_.begin(); hold != holds_.end();) {
    hold->second.by_session -= std::exchange(unconfirmed_of(hold->second), 0);
    release_if_unused(hold++);
  }
}

uint64_t& AdvisoryHolds::unconfirmed_of(Hold& hold) const {
  if (std::exchange(hold.confirmation, confirmations_) != confirmations_) hold.unconfirmed = 0;
  return hold.unconfirmed;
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
