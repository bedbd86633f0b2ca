// For waits on which a statement may find itself, and that nobody wakes when it is cancelled.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "io/tasks/sync.h"

namespace spillway::io {

// Repeats `wait`, which fails as timed out, with short deadlines. So it also ends within a tenth of a second
// once the check of the task's InterruptScope fails.
Status wait_interruptibly(Deadline deadline, absl::FunctionRef<Status(Deadline)> wait);

// Lets one task at a time try something that needs storage. Any task may call it.
//   AQ1. If an attempt fails as unavailable, so do all that were waiting behind it. With a plain mutex, the
//        last of 100 clients would hear of an outage only after 100 attempts of some seconds each.
//   AQ2. The wait for a turn is interruptible.
class AttemptQueue {
 public:
  Status run(Deadline deadline, absl::FunctionRef<Status()> attempt);

 private:
  Mutex turn_;  // Guards the failure.
  std::atomic<uint64_t> failures_ = 0;
  Status last_failure_;
};

}  // namespace spillway::io
