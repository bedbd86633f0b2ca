// HelperTasks runs parts of one statement in other tasks, on other workers. They draw on the session's
// memory, and stop when the statement does.
//   HT1. The first that throws stops the others. What it threw is then the statement's error.
#pragma once

#include <atomic>
#include <exception>
#include <functional>

#include "base/memory_account.h"
#include "io/tasks/task.h"
#include "sql/executor/execution.h"

namespace spillway::sql {

class HelperTasks {
 public:
  // Only cancelling the statement ends a wait for a lock. Without that, it can catch the error and go on.
  enum class OnFailure : uint8_t { cancel_statement, stop_helpers };

  explicit HelperTasks(Execution& execution, OnFailure on_failure = OnFailure::cancel_statement);
  ~HelperTasks();

  size_t worker_count() const { return workers_.worker_count(); }

  // `on_failure` is called once the error is on record.
  void start(std::function<void()> work, std::function<void()> on_failure = [] {});
  // Waits for those that start() began.
  void join() { started_.join(); }
  // Calls work(0) to work(count - 1) side by side, and returns when all have. Helpers may call it too.
  void run_all(size_t count, absl::FunctionRef<void(size_t)> work);

  // What their preemption points ask.
  Status check_interrupt() const;
  void rethrow_failure() const;

 private:
  bool run(absl::FunctionRef<void()> work);

  SessionState& session_;
  Transaction& transaction_;
  io::WorkerSet& workers_;
  MemoryAccount* const account_;
  const size_t home_worker_;
  const OnFailure on_failure_;
  std::atomic<bool> has_failed_ = false;
  mutable Latch latch_;
  std::exception_ptr failure_;
  io::TaskGroup started_;
};

}  // namespace spillway::sql
