// PageLatch is a Latch that the readers of a popular page can share without writing to it. Every
// descent reads its tree's root, and would otherwise pull that cache line from the last core to do so.
//   A1. While the latch favours readers, a reader only announces itself, in a line of its own thread.
//   A2. A writer marks the latch and then looks for announcements. A reader announces itself and then
//       looks for the mark. So one of the two sees the other. (Dice and Kogan's BRAVO.)
//   A3. A write ends the favour. A reader that holds the latch in the ordinary way may bring it back.
//   A4. A thread may also announce itself as a reader of all latches that favour readers, and then only looks
//       for the mark on each. It must not wait for anything meanwhile.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/check.h"
#include "base/latch.h"

namespace spillway::pool {

class PageLatch {
 public:
  using Announcement = std::atomic<const PageLatch*>;

  void lock() {
    if (!try_lock_unfavoured()) [[unlikely]] {
      lock_slowly();
    }
  }
  bool try_lock();
  // It keeps trying for some microseconds.
  bool try_lock_briefly() { return try_lock_unfavoured() || keep_trying_to_lock(); }
  void unlock() { CHECK((state_.fetch_sub(writer, std::memory_order_release) & writer) != 0); }

  void lock_shared() {
    if (!try_lock_shared()) [[unlikely]] {
      lock_shared_slowly();
    }
  }
  void unlock_shared() { CHECK(state_.fetch_sub(1, std::memory_order_release) % favour != 0); }

  // Null if the reader has to use lock_shared() instead. Storing null into it unlocks.
  Announcement* try_announce_reader() {
    return (state_.load(std::memory_order_relaxed) & favour) != 0 ? announce() : nullptr;
  }
  static Announcement* try_announce_reader_of_all();
  bool admits_announced_readers() const { return (state_.load() & (favour | writer)) == favour; }
  // Under lock_shared().
  void favour_readers() { state_.fetch_or(favour); }

 private:
  static constexpr uint32_t writer = 1U << 31;
  static constexpr uint32_t favour = 1U << 30;  // The bits below count ordinary readers.

  bool try_lock_unfavoured() {
    uint32_t idle = 0;
    return state_.compare_exchange_strong(idle, writer, std::memory_order_acquire);
  }
  // It looks first, since counting itself in and out again would take the line from the writer twice.
  bool try_lock_shared() {
    if ((state_.load(std::memory_order_relaxed) & writer) != 0) return false;
    if ((state_.fetch_add(1, std::memory_order_acquire) & writer) == 0) return true;
    state_.fetch_sub(1, std::memory_order_relaxed);
    return false;
  }
  bool keep_trying_to_lock();
  void lock_slowly();
  void lock_shared_slowly();
  Announcement* announce();
  bool is_named_by(const Announcement& announcement) const;
  bool has_announced_readers() const;

  std::atomic<uint32_t> state_{0};
};

}  // namespace spillway::pool
