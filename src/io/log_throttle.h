#pragma once

#include <atomic>

#include "io/tasks/clock.h"

namespace spillway::io {

// For warnings that any stranger can cause, and that would otherwise fill the disk. Any thread may call it.
class LogThrottle {
 public:
  // True once a second at most.
  bool allows() {
    Instant quiet_until = quiet_until_.load();
    return now() >= quiet_until &&
           quiet_until_.compare_exchange_strong(quiet_until, after(std::chrono::seconds(1)));
  }

 private:
  std::atomic<Instant> quiet_until_{};
};

}  // namespace spillway::io
