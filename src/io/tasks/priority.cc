#include "io/tasks/priority.h"

#include "base/check.h"
#include "base/memory_account.h"
#include "io/tasks/worker.h"

namespace spillway::io {

bool is_long_work() {
  const Task* task = Worker::running_task();
  return task != nullptr && task->is_very_long_work() && !task->has_lent_priority();
}

void set_hurried(bool is_hurried) {
  if (Task* task = Worker::running_task()) task->is_hurried = is_hurried;
}

bool is_hurried() {
  const Task* task = Worker::running_task();
  return task != nullptr && task->is_hurried;
}

UnitOfWork::UnitOfWork(std::function<void()> preload) : preload_(std::move(preload)) {
  Task* task = Worker::running_task();
  if (task == nullptr) return;
  CHECK(task->unit_of_work == nullptr);
  task->unit_of_work = this;
  task->is_hurried = false;
  task->forget_cpu_time();
}

UnitOfWork::~UnitOfWork() {
  if (Task* task = Worker::running_task()) task->unit_of_work = nullptr;
}

void UnitOfWork::preload_again() {
  const Task* task = Worker::running_task();
  if (task != nullptr && task->unit_of_work != nullptr && task->unit_of_work->preload_)
    task->unit_of_work->preload_();
}

void UnitOfWork::pause_point() {
  if (Task* task = Worker::running_task()) task->worker.yield_if_slice_is_nearly_over();
}

BackgroundScope::BackgroundScope() {
  Task* task = Worker::running_task();
  if (task == nullptr) return;
  was_in_background_ = std::exchange(task->is_in_background, true);
  task->worker.put_aside();
}

BackgroundScope::~BackgroundScope() {
  Task* task = Worker::running_task();
  if (task == nullptr) return;
  task->is_in_background = was_in_background_;
  if (task->unit_of_work == nullptr) task->forget_cpu_time();
}

std::shared_ptr<InheritedPriority> InheritedPriority::of_this_task() {
  Task* task = Worker::running_task();
  if (task == nullptr) return nullptr;
  if (task->inherited_priority == nullptr) [[unlikely]] {
    const ChargedTo nobody(nullptr);  // It may outlive the task's client.
    task->inherited_priority = std::make_shared<InheritedPriority>();
  }
  return task->inherited_priority;
}

void InheritedPriority::lend_until(Instant end) {
  Instant before = end_.load(std::memory_order_relaxed);
  while (before < end && !end_.compare_exchange_weak(before, end, std::memory_order_relaxed)) {
  }
}

bool InheritedPriority::is_lent() const {
  const Instant end = end_.load(std::memory_order_relaxed);
  return end != Instant() && now() < end;
}

}  // namespace spillway::io
