// A simulation's clock, its one source of chance, and the things that are due to happen.
#pragma once

#include <map>

#include "io/random.h"
#include "io/sim/machine_clock.h"
#include "io/tasks/clock.h"
#include "io/tasks/wakeup.h"

namespace spillway::io {

// A duration drawn evenly from a range.
struct Delay {
  Duration least{};
  Duration most{};
};

// While it exists, it is the clock of the thread that made it.
class Timeline {
 public:
  explicit Timeline(uint64_t seed);
  Timeline(const Timeline&) = delete;
  Timeline& operator=(const Timeline&) = delete;
  ~Timeline();

  Random& random() { return random_; }
  Duration draw(const Delay& delay) { return random_.between(delay.least, delay.most); }

  // Suspends the calling task, even a cancelled one, as a device would.
  void spend(Duration duration);

  // What really is the time. A task's now() is what its own machine's clock makes of that.
  Instant time() const { return time_; }
  // Makes now() read this clock, until the time next advances.
  void use_clock(const MachineClock& clock);
  // What the running task's clock will show at `time`.
  Instant reading_at(Instant time) const { return time == no_deadline ? time : clock_->reading_at(time); }

  Instant next_event() const { return events_.empty() ? no_deadline : events_.begin()->first; }
  void advance_to(Instant time);

 private:
  // Not zero, so that a default Instant lies in the past, as it does on a real machine.
  Instant time_{std::chrono::hours(1)};
  const MachineClock true_clock_{};
  const MachineClock* clock_ = &true_clock_;
  Instant reading_ = time_;
  Random random_;
  std::multimap<Instant, Wakeup*> events_;
};

}  // namespace spillway::io
