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
  // Transfers book turns this far ahead, since an unused one is lost, and a task does not wake on the dot.
  static constexpr io::Duration booking_horizon = std::chrono::milliseconds(2);

  // For all the stores together. Zero turns it off.
  explicit SlowStorage(uint64_t pages_per_second) : pages_per_second_(pages_per_second) {}

  bool is_on() const { return pages_per_second_ != 0; }

  // For a miss. Call it when the page is ready to be sent. Each of the cluster's stores gets an equal share.
  // It goes before the turns that transfers have booked ahead, which then come that much later.
  Status hold_back_page(size_t store_count) {
    const io::Instant turn = std::max({next_turn_of_a_miss_, next_turn_ - booking_horizon, io::now()});
    next_turn_of_a_miss_ = turn + time_for_a_page(store_count);
    book_page(store_count);
    return io::sleep_until(turn + added_delay);
  }

  // For a transfer. It takes the first turn that nobody has, and says when the page may leave.
  io::Instant book_page(size_t store_count) {
    const io::Instant turn = std::max(next_turn_, io::now());
    next_turn_ = turn + time_for_a_page(store_count);
    return turn + added_delay;
  }

  // From then on no page is waiting for its turn.
  io::Instant next_turn() const { return next_turn_; }
  io::Duration time_for_a_page(size_t store_count) const {
    return io::Duration((store_count * std::nano::den + pages_per_second_ - 1) / pages_per_second_);
  }

 private:
  const uint64_t pages_per_second_;
  io::Instant next_turn_;
  io::Instant next_turn_of_a_miss_;
};

}  // namespace spillway::storage
