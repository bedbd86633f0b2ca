// SlowStorage makes a node stand in for shared storage, for benchmarks: each page that it sends takes
// 3 ms longer, and pages leave evenly spaced, with no credit for idle time. For one worker's tasks.
#pragma once

#include <algorithm>
#include <cstdint>

#include "io/task.h"

namespace spillway::storage {

class SlowStorage {
 public:
  static constexpr io::Duration added_delay = std::chrono::milliseconds(3);

  // Zero turns it off.
  explicit SlowStorage(uint64_t pages_per_second) {
    if (pages_per_second == 0) return;
    const auto second = static_cast<uint64_t>(io::Duration(std::chrono::seconds(1)).count());
    spacing_ = io::Duration((second + pages_per_second - 1) / pages_per_second);
  }

  // Call it when the page is ready to be sent.
  Status hold_back_page() {
    if (spacing_ == io::Duration::zero()) return {};
    const io::Instant turn = std::max(next_turn_, io::now());
    next_turn_ = turn + spacing_;
    return io::sleep_until(turn + added_delay);
  }

 private:
  io::Duration spacing_{};
  io::Instant next_turn_;
};

}  // namespace spillway::storage
