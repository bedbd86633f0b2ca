// Snapshots knows the oldest log position at which anyone may still read. Any thread may call it.
//   N1. A read at a position no earlier than what pin() returned is covered by horizon(), for as
//       long as the slot holds that position or an earlier one.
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

 private:
  friend class Snapshots;

  std::atomic<Lsn> position_ = max_lsn;
};

class Snapshots {
 public:
  using Loan = SlotPool<SnapshotSlot>::Loan;

  explicit Snapshots(const log::TailView& tail) : tail_(tail) {}

  Loan new_slot() { return slots_.borrow(); }

  // For a position that another slot covers now, but may cease to. A horizon() that has passed the new slot
  // while it was empty must not come to the other only after that.
  Loan new_slot_at(Lsn position) {
    Loan slot = new_slot();
    slot->advance(position);
    slots_.await_visitors();
    return slot;
  }

  // Snapshots before `ignored_before` do not count.
  Lsn horizon(Lsn ignored_before = no_lsn) {
    Lsn oldest = tail_.durable();
    slots_.for_each([&](const SnapshotSlot& slot) {
      const Lsn position = slot.position_.load();
      if (position >= ignored_before) oldest = std::min(oldest, position);
    });
    return oldest;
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
