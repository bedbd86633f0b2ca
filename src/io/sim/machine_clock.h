// One simulated machine's clock. It agrees with the timeline until it is made to drift.
#pragma once

#include <algorithm>
#include <cstdint>

#include "io/tasks/clock.h"

namespace spillway::io {

class MachineClock {
 public:
  // From `time` on, it gains so many millionths of the time that passes. It never goes back (C1).
  void set_drift(Instant time, int64_t parts_per_million) {
    reading_at_change_ = reading_at(time);
    changed_at_ = time;
    rate_ = million + parts_per_million;
  }

  Instant reading_at(Instant time) const {
    const Duration passed = time - changed_at_;
    if (rate_ == million) return reading_at_change_ + passed;
    return reading_at_change_ + passed / million * rate_ + passed % million * rate_ / million;
  }

  // The first time at which it shows `reading` or more.
  Instant time_of(Instant reading) const {
    if (reading == no_deadline) return no_deadline;
    if (reading <= reading_at_change_) return changed_at_;
    const Duration shown = std::min<Duration>(reading - reading_at_change_, farthest);
    if (rate_ == million) return changed_at_ + shown;
    return changed_at_ + shown / rate_ * million + (shown % rate_ * million + Duration(rate_ - 1)) / rate_;
  }

 private:
  static constexpr int64_t million = 1'000'000;
  static constexpr Duration farthest = std::chrono::years(100);

  Instant changed_at_;
  Instant reading_at_change_;
  int64_t rate_ = million;
};

}  // namespace spillway::io
