// The deadlines of one worker's tasks. Nearly every wait has a deadline and nearly none expires,
// so a timer is not removed when its wait ends: it stays, and serves the task's later waits.
//   T1. While a task waits with a deadline, it has a timer that is due no later than that.
//   T2. A task has one timer at most.
#pragma once

#include <vector>

#include "io/tasks/clock.h"
#include "io/tasks/task_state.h"

namespace spillway::io {

class Timers {
 public:
  // Call after setting task.deadline.
  void cover(Task& task) {
    if (task.timer_slot == Task::no_timer || task.deadline < heap_[task.timer_slot].due) advance(task);
  }
  void remove(Task& task);

  Instant earliest() const { return heap_.empty() ? no_deadline : heap_.front().due; }
  // A task whose deadline has passed, or null.
  Task* pop_expired(Instant time);

 private:
  struct Timer {
    Instant due;
    Task* task;
  };

  void advance(Task& task);
  void settle(size_t slot, Timer timer);
  void place(size_t slot, Timer timer);

  std::vector<Timer> heap_;
};

}  // namespace spillway::io
