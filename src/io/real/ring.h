// One worker's queue of I/O: io_uring, or epoll and threads where that is not to be had. Only that worker's
// thread may touch it.
//   U1. Requests on sockets wait in the queue until the end of the turn, and go to the kernel together.
//   U2. A task stays suspended until the kernel has finished with its request, even a cancelled
//       one, so buffers may live on its stack.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>

#include "io/real/cores.h"
#include "io/real/operation.h"
#include "io/tasks/clock.h"
#include "io/tasks/wakeup.h"

namespace spillway::io {

class MultishotReceive;

struct Completion {
  Wakeup arrived;
  int result = 0;  // As from a system call, with errors negated.
};

class Ring {
 public:
  // `doorbell` is an eventfd. Writing to it ends a sleep. Any threads of the ring's own run on `cores`.
  static std::unique_ptr<Ring> open(int doorbell, const Cores& cores);
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  virtual ~Ring();

  static Ring& of_this_task();

  // Without a completion, nobody hears the result.
  virtual void start(const BlockingOperation& operation, Completion* completion) = 0;
  int perform(const BlockingOperation& operation);
  // Returns -ECANCELED if the deadline or the task's cancellation stopped the request.
  // At each deadline, `extend` may give a later one.
  using Extension = std::optional<absl::FunctionRef<std::optional<Deadline>()>>;
  int perform(const Descriptor& socket, const SocketOperation& operation, Deadline deadline,
              Extension extend = {});

  // Null if this ring cannot.
  virtual std::shared_ptr<MultishotReceive> start_multishot_receive(const Descriptor& /*socket*/) {
    return nullptr;
  }

  // Both submit what is queued. Only the second waits, until a request finishes at the latest.
  virtual void poll() = 0;
  virtual void sleep_until(Instant wake_time) = 0;
  // Wakes the tasks whose requests have finished.
  virtual void deliver_completions() = 0;

 protected:
  struct SocketRequest {
    const Descriptor& socket;
    const SocketOperation& operation;
    Completion completion = {};
  };

  Ring();
  static timespec time_until(Instant wake_time);

 private:
  virtual void queue(SocketRequest& request) = 0;
  // It then completes soon, with -ECANCELED unless it has got a result.
  virtual void cancel(SocketRequest& request) = 0;
};

}  // namespace spillway::io
