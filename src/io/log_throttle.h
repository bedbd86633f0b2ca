#pragma once

#include <atomic>

#include "io/tasks/clock.h"

namespace spillway::io {

// For warnings that would otherwise fill the disk: those of a loop that retries, and those that any
// stranger can cause. Any thread may call it.
class LogThrottle {
 public:
  explicit LogThrottle(Duration interval) : interval_(interval) {}

  // True once an interval at most.
  bool allows() {
    Instant quiet_until = quiet_until_.load();
    return now() >= quiet_until && quiet_until_.compare_exchange_strong(quiet_until, after(interval_));
  }

  // For trouble that is worth a line only if it lasts this long.
  void keep_quiet_for(Duration grace) { quiet_until_ = after(grace); }
  Instant quiet_until() const { return quiet_until_; }

 private:
  const Duration interval_;
  std::atomic<Instant> quiet_until_{};
};

}  // namespace spillway::io
