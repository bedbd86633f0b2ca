#include "io/tasks/task.h"

#include <mutex>

#include "base/check.h"
#include "io/tasks/offload_workers.h"
#include "io/tasks/worker.h"

namespace spillway::io {
namespace {

Worker& worker_at(WorkerSet& workers, size_t index) {
  if (index == reserved_worker_index) return workers.reserved_worker();
  if (const size_t number = offload_worker_index(0) - index; number < offload_worker_count) {
    auto* const offload = dynamic_cast<OffloadWorkers*>(&workers);
    return offload != nullptr ? offload->offload_worker(number) : workers.reserved_worker();
  }
  return workers.worker(index % workers.worker_count());
}

}  // namespace

bool in_task() { return Worker::current() != nullptr && Worker::current()->running() != nullptr; }

bool is_cancelled() {
  return in_task() && Worker::current()->running()->cancelled.load(std::memory_order_acquire);
}

size_t worker_index() { return Worker::current() != nullptr ? Worker::current()->index() : 0; }

size_t stack_bytes_left() {
  return in_task() ? Worker::current()->running()->fiber.stack_bytes_left() : SIZE_MAX;
}

void yield() {
  if (in_task()) Worker::current()->yield();
}

void yield_until_end_of_turn() {
  if (in_task()) Worker::current()->yield_until_end_of_turn();
}

Status sleep_until(Instant wake_time) {
  Status status = Wakeup().wait(wake_time);
  return status.is(Code::timed_out) ? Status() : status;
}

Status sleep_for(Duration duration) { return sleep_until(after(duration)); }

void TaskGroup::spawn(TaskFunction function, StackSize stack) {
  const Worker* caller = Worker::current();
  const bool is_ours = caller != nullptr && caller->belongs_to(workers_);
  spawn_on(is_ours ? caller->index() : 0, std::move(function), stack);
}

void TaskGroup::spawn_on(size_t worker, TaskFunction function, StackSize stack) {
  Worker& home = worker_at(workers_, worker);
  Task& task = *new Task(*this, home, std::move(function), stack);  // Its worker deletes it.
  {
    const std::lock_guard lock(latch_);
    task.cancelled.store(cancelled_, std::memory_order_relaxed);
    members_.push_back(task);
    ++size_;
  }
  home.make_ready(task, Urgency::normal);
}

void TaskGroup::cancel() {
  const std::lock_guard lock(latch_);
  if (std::exchange(cancelled_, true)) return;
  for (GroupMembership* member = members_.first(); member != nullptr; member = member->next) {
    Task& task = static_cast<Task&>(*member);
    task.worker.cancel(task);
  }
}

void TaskGroup::join() {
  if (!join_until(no_deadline).ok()) cancel_and_join();
}

Status TaskGroup::join_until(Deadline deadline) {
  std::unique_lock lock(latch_);
  while (size_ != 0) RETURN_IF_ERROR(joiners_.wait(lock, deadline));
  return {};
}

void TaskGroup::cancel_and_join() {
  cancel();
  std::unique_lock lock(latch_);
  while (size_ != 0) joiners_.wait_ignoring_cancellation(lock);
}

size_t TaskGroup::size() const {
  const std::lock_guard lock(latch_);
  return size_;
}

void TaskGroup::remove(Task& task) {
  const std::lock_guard lock(latch_);
  members_.erase(task);
  if (--size_ == 0) joiners_.wake_all();
}

}  // namespace spillway::io
