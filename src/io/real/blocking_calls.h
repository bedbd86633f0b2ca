// BlockingCalls has threads of its own for system calls that may not return, and that the ring cannot make
// or cannot leave behind. Any task or thread may call it.
//   BC1. Only the calling task waits, and not its worker, unless the system refuses even the first thread.
//   BC2. A call that has been given up holds a thread if it had begun, and otherwise nothing. So what a hung
//        disk can pile up is bounded by the number of threads.
//   BC3. Nobody waits for the threads, not even the destructor.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <memory>

#include "base/status.h"
#include "io/real/cores.h"
#include "io/tasks/clock.h"

namespace spillway::io {

class BlockingCalls {
 public:
  // It must own all that it touches, since it may outlive its caller.
  using Call = absl::AnyInvocable<void()>;

  // Threads are started as they are needed.
  explicit BlockingCalls(size_t most_threads, Cores cores = available_cores());
  BlockingCalls(const BlockingCalls&) = delete;
  BlockingCalls& operator=(const BlockingCalls&) = delete;
  ~BlockingCalls();

  // Waits for as long as it takes.
  void run(absl::FunctionRef<void()> call);
  // Gives up when the task is cancelled or its InterruptScope says so, and as io_error after `patience`.
  // While a call that has outlasted its patience is still under way, it fails at once.
  Status run_or_give_up(Duration patience, Call call);
  // Does not wait.
  void start(Call call);

 private:
  struct Job;
  struct Queue;

  std::shared_ptr<Job> submit(Call call);

  const std::shared_ptr<Queue> queue_;
};

}  // namespace spillway::io
