// What a worker knows about one task. Private to this layer.
#pragma once

#include <atomic>
#include <cstddef>
#include <limits>
#include <memory>
#include <utility>

#include "io/tasks/clock.h"
#include "io/tasks/fiber.h"
#include "io/tasks/intrusive_list.h"
#include "io/tasks/priority.h"
#include "io/tasks/wakeup.h"

namespace spillway::io {

class InterruptScope;
class Worker;

struct GroupMembership : ListLinks<GroupMembership> {};

struct Task : GroupMembership {
  static constexpr size_t no_timer = std::numeric_limits<size_t>::max();
  // The first may have ended only because the kernel ran something else in the middle of it.
  static constexpr uint32_t slices_of_short_work = 1;
  static constexpr uint32_t slices_of_long_work = 100;

  Task(TaskGroup& group, Worker& worker, TaskFunction function, StackSize stack)
      : group(group), worker(worker), fiber(std::move(function), stack) {}

  bool is_short_work() const {
    return (slices_used <= slices_of_short_work && !is_in_background) || has_lent_priority();
  }
  bool is_very_long_work() const { return slices_used > slices_of_long_work || is_in_background; }
  bool has_lent_priority() const { return inherited_priority != nullptr && inherited_priority->is_lent(); }
  void forget_cpu_time() {
    slices_used = 0;
    used_of_slice = {};
  }

  TaskGroup& group;
  Worker& worker;
  std::atomic<bool> cancelled = false;

  // Belong to whoever is making the task ready.
  Task* next_ready = nullptr;
  Urgency urgency = Urgency::normal;

  // Belong to the worker.
  Wakeup* interruptible_wait = nullptr;
  const InterruptScope* interrupt_scope = nullptr;
  const UnitOfWork* unit_of_work = nullptr;
  uint32_t slices_used = 0;
  bool is_in_background = false;
  bool is_hurried = false;
  bool is_expected_in_batch = false;
  Duration used_of_slice{};
  std::shared_ptr<InheritedPriority> inherited_priority;
  void* batch_request = nullptr;  // While it is in a TurnBatch.
  Deadline deadline = no_deadline;
  size_t timer_slot = no_timer;
  Fiber fiber;
};

// Tasks that are ready to run. A task is in one queue at most.
class TaskQueue {
 public:
  bool empty() const { return first_ == nullptr; }
  size_t size() const { return size_; }

  Task& front() const { return *first_; }

  void push_back(Task& task) {
    task.next_ready = nullptr;
    (empty() ? first_ : last_->next_ready) = &task;
    last_ = &task;
    ++size_;
  }

  void push_front(Task& task) {
    if (empty()) last_ = &task;
    task.next_ready = std::exchange(first_, &task);
    ++size_;
  }

  Task& pop_front() {
    --size_;
    return *std::exchange(first_, first_->next_ready);
  }

  // Puts all of `others` first, in their order.
  void prepend(const TaskQueue& others) {
    if (others.empty()) return;
    if (empty()) last_ = others.last_;
    others.last_->next_ready = std::exchange(first_, others.first_);
    size_ += others.size_;
  }

  template <typename Visit>
  void for_each(Visit visit) const {
    for (const Task* task = first_; task != nullptr; task = task->next_ready) visit(*task);
  }

 private:
  Task* first_ = nullptr;
  Task* last_ = nullptr;
  size_t size_ = 0;
};

}  // namespace spillway::io
