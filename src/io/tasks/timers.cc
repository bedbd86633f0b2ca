#include "io/tasks/timers.h"

#include <utility>

#include "base/memory_account.h"

namespace spillway::io {

void Timers::advance(Task& task) {
  if (task.deadline == no_deadline) return;
  if (task.timer_slot == Task::no_timer) {
    task.timer_slot = heap_.size();
    const ChargedTo nobody(nullptr);  // It is the worker's, and its growth must not fail.
    heap_.emplace_back();
  }
  settle(task.timer_slot, {task.deadline, &task});
}

void Timers::remove(Task& task) {
  const size_t slot = std::exchange(task.timer_slot, Task::no_timer);
  if (slot == Task::no_timer) return;
  const Timer last = heap_.back();
  heap_.pop_back();
  if (slot < heap_.size()) settle(slot, last);
}

Task* Timers::pop_expired(Instant time) {
  while (earliest() <= time) {
    Task& task = *heap_.front().task;
    remove(task);
    if (task.deadline <= time) return &task;
    cover(task);
  }
  return nullptr;
}

// Puts the timer where it belongs, starting from a vacant slot.
void Timers::settle(size_t slot, Timer timer) {
  while (slot > 0 && timer.due < heap_[(slot - 1) / 2].due) {
    place(slot, heap_[(slot - 1) / 2]);
    slot = (slot - 1) / 2;
  }
  for (size_t child = 2 * slot + 1; child < heap_.size(); child = 2 * slot + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1].due < heap_[child].due) ++child;
    if (timer.due <= heap_[child].due) break;
    place(slot, heap_[child]);
    slot = child;
  }
  place(slot, timer);
}

void Timers::place(size_t slot, Timer timer) {
  heap_[slot] = timer;
  timer.task->timer_slot = slot;
}

}  // namespace spillway::io
