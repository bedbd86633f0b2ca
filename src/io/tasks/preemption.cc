#include "io/tasks/preemption.h"

#include "io/tasks/worker.h"

namespace spillway::io {
namespace {

// A look costs some 30 ns.
constexpr int32_t steps_between_looks = 63;

Status never_interrupt() { return {}; }

}  // namespace

Status preemption_internal::look_at_clock() {
  Task* task = Worker::running_task();
  if (task != nullptr) task->worker.yield_if_slice_has_ended();
  steps_left.store(steps_between_looks, std::memory_order_relaxed);
  return task != nullptr && task->interrupt_scope != nullptr ? task->interrupt_scope->check() : Status();
}

Status preemption_point_before_long_step() {
  Task* task = Worker::running_task();
  if (task == nullptr) return {};
  task->worker.put_aside();
  return check_for_interrupt();
}

Status check_for_interrupt() {
  const Task* task = Worker::running_task();
  return task != nullptr && task->interrupt_scope != nullptr ? task->interrupt_scope->check() : Status();
}

InterruptScope::InterruptScope(absl::FunctionRef<Status()> check) : check_(check) {
  if (Task* task = Worker::running_task()) outer_ = std::exchange(task->interrupt_scope, this);
}

InterruptScope::~InterruptScope() {
  if (Task* task = Worker::running_task()) task->interrupt_scope = outer_;
}

InterruptScope InterruptScope::uninterruptible() { return InterruptScope(never_interrupt); }

}  // namespace spillway::io
