// One worker's io_uring. Only that worker's thread may touch it.
//   U1. Requests wait in the queue until the end of the turn, and go to the kernel together.
//   U2. A task stays suspended until the kernel has finished with its request, even a cancelled
//       one, so buffers may live on its stack.
#pragma once

#include <liburing.h>

#include <cstdint>

#include "io/tasks/clock.h"
#include "io/tasks/wakeup.h"

namespace spillway::io {

struct Completion {
  Wakeup arrived;
  int result = 0;  // As from a system call, with errors negated.
};

class Ring {
 public:
  // `doorbell` is an eventfd. Writing to it ends a sleep.
  explicit Ring(int doorbell);
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring();

  static Ring& of_this_task();

  // `prepare` fills in an io_uring_sqe. Without a completion, nobody hears the result.
  template <typename Prepare>
  void queue(Completion* completion, Prepare prepare) {
    io_uring_sqe* entry = next_entry();
    prepare(entry);
    io_uring_sqe_set_data(entry, completion);
  }

  template <typename Prepare>
  int perform(Prepare prepare) {
    Completion completion;
    queue(&completion, prepare);
    // Unbounded: U2. It is for memory, and for files that cannot be done without (D4 in io/disk.h).
    completion.arrived.wait_ignoring_cancellation();
    return completion.result;
  }

  // Returns -ECANCELED if the deadline or the task's cancellation stopped the request.
  template <typename Prepare>
  int perform(Deadline deadline, Prepare prepare) {
    Completion completion;
    queue(&completion, prepare);
    if (!completion.arrived.wait(deadline).ok()) abandon(completion);
    return completion.result;
  }

  // Both submit what is queued. Only the second waits, until a request finishes at the latest.
  void poll();
  void sleep_until(Instant wake_time);
  // Wakes the tasks whose requests have finished.
  void deliver_completions();

 private:
  io_uring_sqe* next_entry();
  void abandon(Completion& completion);
  void listen_to_doorbell();

  io_uring ring_{};
  const int doorbell_;
};

}  // namespace spillway::io
