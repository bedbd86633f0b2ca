#include "sql/executor/helper_tasks.h"

#include <mutex>

#include "io/tasks/preemption.h"
#include "sql/executor/session_state.h"
#include "sql/executor/workspace.h"

namespace spillway::sql {

HelperTasks::HelperTasks(Execution& execution, OnFailure on_failure)
    : session_(execution.session()),
      transaction_(execution.transaction()),
      workers_(execution.workspace().workers()),
      account_(MemoryContext::current().account),
      home_worker_(io::worker_index()),
      on_failure_(on_failure),
      started_(workers_) {}

// The error may yet have to wait for the log. Our own cancellation would end that wait, and take its place
// (HT1).
HelperTasks::~HelperTasks() {
  started_.cancel();
  started_.join();
  if (!has_failed_ || on_failure_ != OnFailure::cancel_statement) return;
  session_.pause_timer();
  session_.start_timer();
  if (session_.activity.has_cancel_request()) transaction_.cancel();
}

void HelperTasks::start(std::function<void()> work, std::function<void()> on_failure) {
  started_.spawn(
      [this, work = std::move(work), on_failure = std::move(on_failure)] {
        if (!run(work)) on_failure();
      },
      io::StackSize::large);
}

void HelperTasks::run_all(size_t count, absl::FunctionRef<void(size_t)> work) {
  io::TaskGroup tasks(workers_);
  for (size_t index = 0; index < count; ++index) {
    tasks.spawn_on(
        home_worker_ + 1 + index, [this, work, index] { run([&] { work(index); }); }, io::StackSize::large);
  }
  tasks.join();
  rethrow_failure();
}

Status HelperTasks::check_interrupt() const {
  if (has_failed_.load(std::memory_order_relaxed)) return error(Code::cancelled, "the statement has failed");
  return transaction_.check_interrupt();
}

void HelperTasks::rethrow_failure() const {
  std::unique_lock guard(latch_);
  const std::exception_ptr failure = failure_;
  guard.unlock();
  if (failure) std::rethrow_exception(failure);
}

bool HelperTasks::run(absl::FunctionRef<void()> work) {
  const ChargedTo session(account_);
  try {
    const auto refusal = MemoryRefusal::allowed();
    const auto check = [this] { return check_interrupt(); };
    const io::InterruptScope interruptible(check);
    work();
    return true;
  } catch (...) {
    const std::lock_guard guard(latch_);
    if (!failure_) failure_ = std::current_exception();
  }
  has_failed_ = true;  // HT1.
  if (on_failure_ == OnFailure::cancel_statement) transaction_.cancel();
  return false;
}

}  // namespace spillway::sql
