#include "txn/locks/tree_locks.h"

#include <algorithm>
#include <mutex>

#include "base/check.h"

namespace spillway::txn {
namespace {

bool is_strong(TreeMode mode) { return mode >= TreeMode::all_rows; }

bool conflict(TreeMode one, TreeMode other) {
  const TreeMode weaker = std::min(one, other);
  const TreeMode stronger = std::max(one, other);
  if (stronger == TreeMode::exclusive) return weaker != TreeMode::none;
  return stronger == TreeMode::all_rows && weaker >= TreeMode::write;
}

}  // namespace

Status TreeLocks::acquire(Locker& locker, TreeLock& lock, TreeMode mode, LockWait wait,
                          const Interrupt& interrupt) {
  if (held(locker, lock) >= mode) return {};
  if (!is_strong(mode)) {
    const std::lock_guard guard(locker.latch);
    if (!conflict(mode, lock.strongest_claim_.load(std::memory_order_acquire))) [[likely]] {
      locker.trees.push_back({&lock, mode});
      return {};
    }
  }
  return queue(locker, lock, mode, wait, interrupt);
}

Status TreeLocks::queue(Locker& locker, TreeLock& lock, TreeMode mode, LockWait wait,
                        const Interrupt& interrupt) {
  locker.wanted = {lock.tree(), kind_of(mode)};
  {
    const std::lock_guard guard(latch_);
    lock.claims_.push_back({.locker = &locker, .mode = mode, .held = held(locker, lock), .granted = false});
    lock.strongest_claim_ = std::max(lock.strongest_claim_.load(), mode);
    if (try_grant(locker, lock, mode)) return {};
  }
  const auto try_take = [&] {
    const std::lock_guard guard(latch_);
    return try_grant(locker, lock, mode);
  };
  const auto list_blockers = [&](std::vector<Locker*>& blockers) {
    const std::lock_guard guard(latch_);
    const auto claim = find_claim(lock, locker, mode);
    if (claim == lock.claims_.end() || claim->granted) return;
    any_blocker(lock, *claim, [&](Locker* blocker) {
      blockers.push_back(blocker);
      return false;
    });
  };
  Status status = wait == LockWait::no_wait
                      ? error(Code::lock_unavailable, "another transaction has locked the tree")
                      : waits_.wait(locker, interrupt, try_take, list_blockers);
  if (!status.ok()) {
    const std::lock_guard guard(latch_);
    withdraw(lock, locker, mode);
  }
  return status;
}

void TreeLocks::release(Locker& locker, size_t kept) {
  CHECK(kept <= locker.trees.size());
  while (locker.trees.size() > kept) {
    const TreeHold hold = locker.trees.back();
    {
      const std::lock_guard guard(locker.latch);
      locker.trees.pop_back();
    }
    if (!conflict(hold.mode, hold.lock->strongest_claim_.load(std::memory_order_acquire))) [[likely]] {
      continue;
    }
    const std::lock_guard guard(latch_);
    if (is_strong(hold.mode)) {
      withdraw(*hold.lock, locker, hold.mode);
    } else {
      rouse_those_blocked_by(*hold.lock, hold.mode);
    }
  }
}

TreeLocks::Claims::iterator TreeLocks::find_claim(TreeLock& lock, const Locker& locker, TreeMode mode) {
  return std::ranges::find_if(lock.claims_, [&](const TreeLock::Claim& claim) {
    return claim.locker == &locker && claim.mode == mode;
  });
}

bool TreeLocks::any_blocker(const TreeLock& lock, const TreeLock::Claim& claim,
                            absl::FunctionRef<bool(Locker*)> accept) {
  for (const TreeLock::Claim& other : lock.claims_) {
    if (other.locker == claim.locker || !conflict(other.mode, claim.mode)) continue;
    const bool ahead_in_queue = &other < &claim && !conflict(other.mode, claim.held);
    if ((other.granted || ahead_in_queue) && accept(other.locker)) return true;
  }
  if (!is_strong(claim.mode)) return false;
  return lockers_.any_of([&](Locker& other) {
    if (&other == claim.locker) return false;
    const std::lock_guard guard(other.latch);
    return conflict(held(other, lock), claim.mode) && accept(&other);
  });
}

bool TreeLocks::try_grant(Locker& locker, TreeLock& lock, TreeMode mode) {
  const auto claim = find_claim(lock, locker, mode);
  CHECK(claim != lock.claims_.end() && !claim->granted);
  CHECK(lock.strongest_claim_.load() >= mode);  // T1.
  if (any_blocker(lock, *claim, [](Locker*) { return true; })) return false;
  {
    const std::lock_guard guard(locker.latch);
    locker.trees.push_back({&lock, mode});
  }
  if (is_strong(mode)) {
    claim->granted = true;
  } else {
    withdraw(lock, locker, mode);
  }
  return true;
}

void TreeLocks::withdraw(TreeLock& lock, const Locker& locker, TreeMode mode) {
  const auto own = find_claim(lock, locker, mode);
  CHECK(own != lock.claims_.end());
  lock.claims_.erase(own);
  TreeMode strongest = TreeMode::none;
  for (const TreeLock::Claim& claim : lock.claims_) strongest = std::max(strongest, claim.mode);
  lock.strongest_claim_ = strongest;
  rouse_those_blocked_by(lock, mode);
}

void TreeLocks::rouse_those_blocked_by(const TreeLock& lock, TreeMode mode) {
  for (const TreeLock::Claim& claim : lock.claims_) {
    if (!claim.granted && conflict(mode, claim.mode)) claim.locker->wakeup.wake();
  }
}

}  // namespace spillway::txn
