// Snapshots knows the oldest log position at which anyone may still read. Any thread may call it.
//   N1. A read at a position no earlier than what pin() returned is covered by horizon(), for as
//       long as the slot holds that position or an earlier one.
//   N2. A standby cannot keep a tree that its primary destroys. It revokes the snapshots that could read it
//       first.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/ids.h"
#include "base/latch.h"
#include "log/tail_view.h"
#include "txn/common/slot_pool.h"

namespace spillway::txn {

class alignas(cache_line_bytes) SnapshotSlot {
 public:
  // Returns the durable end of the log, as of a moment at which the slot already covered it. A
  // horizon() that missed the store had read an earlier durable end still.
  Lsn pin(const log::TailView& tail) {
    if (position_.load(std::memory_order_relaxed) == max_lsn) position_.exchange(tail.durable());
    return tail.durable();
  }

  void advance(Lsn position) { position_.store(position, std::memory_order_release); }
  void unpin() { advance(max_lsn); }
  // Whether what was read under it may be wrong (N2).
  bool is_revoked() const { return is_revoked_.load(); }
  // The same. If the slot is unpinned, it says so for the last time.
  bool take_revocation() {
    if (!is_revoked_.load()) [[likely]] {
      return false;
    }
    if (position_.load() == max_lsn) is_revoked_ = false;
    return true;
  }

 private:
  friend class Snapshots;

  std::atomic<Lsn> position_ = max_lsn;
  std::atomic<bool> is_revoked_ = false;
};

class Snapshots {
 public:
  using Loan = SlotPool<SnapshotSlot>::Loan;

  explicit Snapshots(const log::TailView& tail) : tail_(tail) {}

  Loan new_slot() {
    Loan slot = slots_.borrow();
    slot->is_revoked_ = false;
    return slot;
  }

  // For a position that another slot covers now, but may cease to. A horizon() that has passed the new slot
  // while it was empty must not come to the other only after that.
  Loan new_slot_at(Lsn position) {
    Loan slot = new_slot();
    slot->advance(position);
    slots_.await_visitors();
    return slot;
  }

  // Lets `slot` cover a position that `other` does. False if that has been revoked (N2).
  bool join(SnapshotSlot& slot, const SnapshotSlot& other, Lsn position) {
    slot.advance(std::min(slot.position_.load(), position));
    slots_.await_visitors();
    return !other.is_revoked_;
  }

  // Snapshots before `ignored_before` do not count.
  Lsn horizon(Lsn ignored_before = no_lsn) {
    const Lsn durable = tail_.durable();  // First, for N1.
    return std::min(durable, oldest(ignored_before));
  }

  // The same, but max_lsn if there is none.
  Lsn oldest(Lsn ignored_before) {
    Lsn oldest = max_lsn;
    slots_.for_each([&](const SnapshotSlot& slot) {
      const Lsn position = slot.position_.load();
      if (position >= ignored_before) oldest = std::min(oldest, position);
    });
    return oldest;
  }

  void revoke_before(Lsn position) {
    slots_.for_each([&](SnapshotSlot& slot) {
      if (slot.position_.load() < position) slot.is_revoked_ = true;
    });
  }

 private:
  const log::TailView& tail_;
  SlotPool<SnapshotSlot> slots_;
};

// A snapshot that several transactions read. Each keeps it alive, so its one slot covers them all.
struct SharedSnapshot {
  const Snapshots* database;
  Lsn position;
  Snapshots::Loan slot;
};

}  // namespace spillway::txn
