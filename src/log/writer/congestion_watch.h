// CongestionWatch tells from the time that batches take whether commits are queueing anywhere on their way to
// the keepers' disks, as delay-based congestion control does. It does no I/O.
//   CW1. Only the time beyond the usual best counts, so distant keepers and slow disks are no congestion.
//   CW2. The more commits there are, the less delay it takes. Example: at 100,000 a second, each further
//        millisecond keeps 100 more clients busy, and a pool of 512 soon has none left.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "io/tasks/clock.h"

namespace spillway::log {

class CongestionWatch {
 public:
  void on_batch(io::Duration time) {
    smoothed_ += (time - smoothed_) / (smoothed_ == io::Duration() ? 1 : 4);
  }

  // It is given the number of all groups so far.
  void on_heartbeat(uint64_t groups, io::Instant now) {
    const double seconds = io::to_seconds(now - std::exchange(heartbeat_at_, now));
    const auto recent = static_cast<double>(groups - std::exchange(groups_at_heartbeat_, groups));
    groups_per_second_ = seconds > 0 ? recent / seconds : 0;
    if (smoothed_ > io::Duration()) best_ = std::min(best_, smoothed_);
    if (now - period_began_at_ < period) return;
    period_began_at_ = now;
    best_before_ = std::exchange(best_, io::Duration::max());
  }

  bool is_congested() const {
    return io::to_seconds(smoothed_ - std::min(best_, best_before_)) * groups_per_second_ >
           most_delayed_commits;
  }

 private:
  static constexpr double most_delayed_commits = 64;
  static constexpr io::Duration period = std::chrono::seconds(15);  // The best is that of the last two.

  io::Duration smoothed_{};
  io::Duration best_ = io::Duration::max();
  io::Duration best_before_ = io::Duration::max();
  io::Instant period_began_at_;
  io::Instant heartbeat_at_;
  uint64_t groups_at_heartbeat_ = 0;
  double groups_per_second_ = 0;
};

}  // namespace spillway::log
