#include "sql/state/advisory_holds.h"

#include "base/memory_account.h"
#include "sql/catalog/engine_errors.h"

namespace spillway::sql {
namespace {

uint64_t count_in(const SessionProfile::LockCounts& counts, const AdvisoryLock& lock) {
  const uint64_t* const count = counts.find(lock);
  return count == nullptr ? 0 : *count;
}

}  // namespace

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
    set_count(hold, count_of(lock) + 1);
  } else if (!std::exchange(hold->second, true)) {
    of_transaction_.push_back(hold);
  }
  return true;
}

bool AdvisoryHolds::unlock(const AdvisoryLock& lock) {
  const uint64_t count = count_of(lock);
  if (count > 0) set_count(holds_.find(lock), count - 1);
  return count > 0;
}

void AdvisoryHolds::release_beyond(const SessionProfile::LockCounts& limits) {
  for (auto next = holds_.begin(); next != holds_.end();) {
    const auto hold = next++;
    if (const uint64_t limit = count_in(limits, hold->first); count_of(hold->first) > limit)
      set_count(hold, limit);
  }
}

uint64_t AdvisoryHolds::count_of(const AdvisoryLock& lock) const {
  return count_in(profiles_.present().advisory_locks, lock);
}

void AdvisoryHolds::set_count(Holds::iterator hold, uint64_t by_session) {
  const auto refusal = MemoryRefusal::forbidden();
  profiles_.change([&](SessionProfile& next) {
    by_session == 0 ? next.advisory_locks.erase(hold->first)
                    : next.advisory_locks.set(hold->first, by_session);
  });
  release_if_unused(hold);
}

void AdvisoryHolds::release_latest() {
  const Holds::iterator hold = of_transaction_.back();
  of_transaction_.pop_back();
  hold->second = false;
  release_if_unused(hold);
}

void AdvisoryHolds::release_if_unused(Holds::iterator hold) {
  if (hold->second || count_of(hold->first) > 0) return;
  transaction_.unlock_advisory(hold->first);
  holds_.erase(hold);
}

}  // namespace spillway::sql
