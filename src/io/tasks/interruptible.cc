#include "io/tasks/interruptible.h"

#include <algorithm>
#include <mutex>

#include "io/tasks/preemption.h"

namespace spillway::io {

Status wait_interruptibly(Deadline deadline, absl::FunctionRef<Status(Deadline)> wait) {
  constexpr Duration time_between_checks = std::chrono::milliseconds(100);
  while (true) {
    const Deadline next_check = std::min(deadline, after(time_between_checks));
    Status waited = wait(next_check);
    if (!waited.is(Code::timed_out) || next_check == deadline) return waited;
    RETURN_IF_ERROR(check_for_interrupt());
  }
}

Status AttemptQueue::run(Deadline deadline, absl::FunctionRef<Status()> attempt) {
  const uint64_t failures_before = failures_;
  RETURN_IF_ERROR(wait_interruptibly(deadline, [this](Deadline until) { return turn_.lock_until(until); }));
  const std::lock_guard turn(turn_, std::adopt_lock);
  if (failures_ != failures_before) return last_failure_;  // AQ1.
  Status status = attempt();
  if (status.is(Code::unavailable)) {
    last_failure_ = status;
    ++failures_;
  }
  return status;
}

}  // namespace spillway::io
