// SlowStorage makes a node stand in for shared storage, for benchmarks: each page that it sends takes
// 3 ms longer, and pages leave evenly spaced, with no credit for idle time. For one worker's tasks.
#pragma once

#include <algorithm>
#include <cstdint>

#include "io/tasks/task.h"

namespace spillway::storage {

class SlowStorage {
 public:
  static constexpr io::Duration added_delay = std::chrono::milliseconds(3);

  // For all the stores together. Zero turns it off.
  explicit SlowStorage(uint64_t pages_per_second) : pages_per_second_(pages_per_second) {}

  bool is_on() const { return pages_per_second_ != 0; }

  // Call it when the page is ready to be sent. Each of the cluster's stores gets an equal share.
  Status hold_back_page(size_t store_count) { return io::sleep_until(book_page(store_count)); }

  // The same, but it only says when the page may leave.
  io::Instant book_page(size_t store_count) {
    const uint64_t nanoseconds = store_count * std::nano::den;
    const io::Instant turn = std::max(next_turn_, io::now());
    next_turn_ = turn + io::Duration((nanoseconds + pages_per_second_ - 1) / pages_per_second_);
    return turn + added_delay;
  }

  // From then on no page is waiting for its turn.
  io::Instant next_turn() const { return next_turn_; }

 private:
  const uint64_t pages_per_second_;
  io::Instant next_turn_;
};

}  // namespace spillway::storage
