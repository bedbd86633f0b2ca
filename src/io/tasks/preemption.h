// The one way for a long computation to share its worker, and to learn that it should stop: it calls
// preemption_point() in every loop whose length a client can choose. The scheduler alone decides when
// such a call yields, so no loop counts its rounds or reads a clock.
//   Y1. A task that passes preemption points yields soon after its time slice has ended, however cheap
//       or dear the steps between them are.
//   Y2. Inside an InterruptScope, a point fails soon after the scope's check has begun to fail, and
//       the first point after any wait or yield runs that check. Outside, no point ever fails.
//   Y3. In a simulation only the number of steps decides, so that a seed gives the same run.
// A point may suspend the task, so it must not be passed under a latch or a mutex. On an ordinary
// thread it does nothing.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>

#include "base/status.h"

namespace spillway::io {

namespace preemption_internal {

// Until the next look at the clock. Other threads only ever set it to zero.
inline constinit thread_local std::atomic<int32_t> steps_left = 0;

Status look_at_clock();

}  // namespace preemption_internal

// A step is about a tenth of a microsecond of work. A guess that is far too low only makes the time
// slice longer, by up to one period of the Watchdog. Most calls cost a subtraction and a branch.
inline Status preemption_point(int32_t steps = 1) {
  using preemption_internal::steps_left;
  const int32_t left = steps_left.load(std::memory_order_relaxed) - steps;
  steps_left.store(left, std::memory_order_relaxed);
  if (left < 0) [[unlikely]] {
    return preemption_internal::look_at_clock();
  }
  return {};
}

// A preemption point for before a step of milliseconds that has none, such as a call into a library. It
// always yields, and waits among the long work. Otherwise a thousand clients that each sent one such step
// would all go ahead of a payment that came after them.
Status preemption_point_before_long_step();

// Runs the check of the task's InterruptScope, for a wait that nothing else would end.
Status check_for_interrupt();

// While it lives, the preemption points of this task ask `check` whether to go on. The innermost
// scope counts.
class InterruptScope {
 public:
  // `check` must outlive the scope, and must not suspend.
  explicit InterruptScope(absl::FunctionRef<Status()> check);
  InterruptScope(const InterruptScope&) = delete;
  InterruptScope& operator=(const InterruptScope&) = delete;
  ~InterruptScope();

  // For work that must not stop half way, such as a commit. It still yields.
  static InterruptScope uninterruptible();

  Status check() const { return check_(); }

 private:
  const absl::FunctionRef<Status()> check_;
  const InterruptScope* outer_ = nullptr;
};

}  // namespace spillway::io
