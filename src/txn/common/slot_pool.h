// SlotPool lends objects in which a transaction publishes something that others rarely look at, so
// that the common case writes no shared cache line. Any thread may call it.
//   S1. A slot lives as long as the pool, so a late wake-up through a stale pointer is harmless.
//   S2. A slot must be given back in its idle state: any_of() visits the idle ones too.
//   S3. Slots are charged to no client. They outlive it, and would shrink the others' shares for good.
#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <vector>

#include "base/latch.h"
#include "base/memory_account.h"

namespace spillway::txn {

template <typename Slot>
class SlotPool {
 public:
  struct GiveBack {
    SlotPool* pool = nullptr;
    void operator()(Slot* slot) const {
      if constexpr (requires { slot->unpin(); }) slot->unpin();  // Idle slots are visited too.
      const ChargedTo nobody(nullptr);
      const std::lock_guard guard(pool->latch_);
      pool->idle_.push_back(slot);
    }
  };
  using Loan = std::unique_ptr<Slot, GiveBack>;

  Loan borrow() {
    const ChargedTo nobody(nullptr);
    const std::lock_guard guard(latch_);
    if (idle_.empty()) return Loan(&slots_.emplace_back(), GiveBack{this});
    Loan loan(idle_.back(), GiveBack{this});
    idle_.pop_back();
    return loan;
  }

  // Returns once every visit that was under way has ended.
  void await_visitors() { const std::lock_guard guard(latch_); }

  template <typename Predicate>
  bool any_of(Predicate predicate) {
    const std::shared_lock guard(latch_);
    return std::ranges::any_of(slots_, predicate);
  }

  template <typename Visitor>
  void for_each(Visitor visitor) {
    const std::shared_lock guard(latch_);
    std::ranges::for_each(slots_, visitor);
  }

 private:
  Latch latch_;
  std::deque<Slot> slots_;
  std::vector<Slot*> idle_;
};

}  // namespace spillway::txn
