// Batches of thousands of scattered leaves spoil each other's plans: while one waits for a leaf that it must
// split, another fills the next. So once one of them keeps losing, they take turns. Any task may call it.
//   LB1. It is only a courtesy. Whoever has waited for a while goes ahead without its turn, so a batch that
//        is stuck on storage does not hold up the errors of the others.
#pragma once

#include <atomic>
#include <chrono>

#include "io/tasks/clock.h"
#include "io/tasks/sync.h"

namespace spillway::btree {

class LongBatchQueue {
 public:
  class Place {
   public:
    explicit Place(LongBatchQueue& queue) : queue_(queue) {}
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() {
      if (is_loser_) --queue_.losers_;
      if (has_turn_) queue_.turn_.unlock();
    }

    void call_for_turns() {
      if (!std::exchange(is_loser_, true)) ++queue_.losers_;
    }

    // Returns whether it has queued. It does so once at most, and only if somebody has called for turns.
    bool await_turn(io::Deadline deadline) {
      if (queue_.losers_ == 0 || std::exchange(has_queued_, true)) return false;
      has_turn_ = queue_.turn_.lock_until(std::min(deadline, io::after(longest_wait))).ok();
      return true;
    }

   private:
    LongBatchQueue& queue_;
    bool is_loser_ = false;
    bool has_queued_ = false;
    bool has_turn_ = false;
  };

 private:
  static constexpr io::Duration longest_wait = std::chrono::milliseconds(500);

  std::atomic<int> losers_ = 0;
  io::Mutex turn_;
};

}  // namespace spillway::btree
