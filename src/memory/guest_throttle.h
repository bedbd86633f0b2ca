// GuestThrottle decides when a standby's scans must hold back on the primary's memory nodes. No round trip
// can tell, since a scan lengthens those by itself. So it tries both paces in turn, and compares how fast the
// primary's log grows under each. The literature calls that progress-based regulation. It does no I/O.
//   GT1. While the full pace costs the primary nothing that can be measured, scans have it most of the time.
//   GT2. Otherwise they try it so seldom that the trials cost the primary a hundredth of its progress.
#pragma once

#include <array>
#include <cstdint>

#include "io/tasks/clock.h"

namespace spillway::memory {

class GuestThrottle {
 public:
  // Call it every 50 ms or so, with what has happened since the last call.
  void on_tick(io::Duration elapsed, uint64_t logged_bytes, bool has_scanned);
  bool holds_back() const { return holds_back_; }

 private:
  static constexpr int least_slow_ticks = 3;
  static constexpr int ticks_of_a_trial = 2;

  double take_rate();
  void judge(double fast_rate);

  bool holds_back_ = true;
  int ticks_left_ = least_slow_ticks;
  bool is_settled_ = false;  // In the first tick at a new pace, queues are still filling or draining.
  io::Duration measured_{};
  uint64_t measured_bytes_ = 0;

  double slow_rate_ = 0;
  std::array<double, 3> losses_{};  // Of the last trials, as shares of the slow rate.
  uint64_t trials_ = 0;
  int fast_ticks_ = ticks_of_a_trial;
};

}  // namespace spillway::memory
