#include "io/sim/timeline.h"

#include <algorithm>

#include "base/check.h"
#include "io/tasks/virtual_clock.h"

namespace spillway::io {

Timeline::Timeline(uint64_t seed) : random_(seed) {
  CHECK(!clock_is_virtual() && "a thread runs one simulation at a time");
  use_virtual_clock(&reading_);
}

Timeline::~Timeline() { use_virtual_clock(nullptr); }

void Timeline::spend(Duration duration) {
  Wakeup elapsed;
  events_.emplace(time_ + duration, &elapsed);
  elapsed.wait_ignoring_cancellation();
}

void Timeline::use_clock(const MachineClock& clock) {
  clock_ = &clock;
  reading_ = clock.reading_at(time_);
}

void Timeline::advance_to(Instant time) {
  time_ = std::max(time_, time);
  use_clock(true_clock_);
  while (next_event() <= time_) events_.extract(events_.begin()).mapped()->wake();
}

}  // namespace spillway::io
