// Worker schedules the tasks of one thread. It does no I/O and never sleeps itself: a WorkerThread
// or a Simulation drives it, turn by turn. Private to this layer.
//   K5. A suspended task is made ready exactly once: by whoever takes its address out of the Wakeup.
//   K6. Other threads pass work only by the inbox and the list of cancelled tasks. They ring the doorbell
//       if the worker has said that it is going to sleep, and then only the first of them does.
//   K7. A turn is bounded, so tasks that keep waking each other cannot starve I/O or timers.
//   K8. Short work goes first. A task that has used up two time slices is put aside (io/tasks/priority.h
//       says since when). Such tasks run one shorter slice at a time, with a turn and its I/O in between, so
//       a task that becomes ready waits for one slice at most, however many of them there are. One that
//       wakes from a wait gets its next slice in the ordinary turn, since others may queue behind it. Of
//       those that have computed for over 10 ms, only one at a time does, unless it was woken as urgent.
//   K9. Tasks that are put aside get about a quarter of a busy worker's time, since they may hold rows that
//       the others want. Those that have computed for under 10 ms get every second slice of that.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <functional>
#include <optional>
#include <vector>

#include "base/latch.h"
#include "io/tasks/task_state.h"
#include "io/tasks/timers.h"
#include "io/tasks/turn_batch.h"

namespace spillway::io {

class Worker {
 public:
  Worker(const WorkerSet& set, size_t index, std::function<void()> ring_doorbell)
      : set_(set), index_(index), ring_doorbell_(std::move(ring_doorbell)) {}

  // Null on an ordinary thread.
  static Worker* current();
  static Task* running_task();
  static void set_current(Worker* worker);

  size_t index() const { return index_; }
  bool belongs_to(const WorkerSet& set) const { return &set == &set_; }

  // For the driver, with this as the current worker.
  void run_turn();
  bool has_work() const;
  bool has_only_long_work() const { return has_long_work() && !has_short_work() && next_turn_.empty(); }
  Instant next_timer() const { return timers_.earliest(); }
  // If true, the doorbell will ring when there is work. Either way, call stop_sleeping() next.
  bool start_sleeping();
  void stop_sleeping() { sleeping_.store(false, std::memory_order_relaxed); }

  // For the running task.
  Task* running() const { return running_; }
  void wait_for(Wakeup& wakeup, Deadline deadline, bool cancellable);
  void yield();
  void yield_until_end_of_turn();
  void yield_if_slice_has_ended();
  void yield_if_slice_is_nearly_over();
  void put_aside();
  const TaskQueue& very_long_work() const { return very_long_work_; }
  // For a TurnBatch. Whoever closes it runs it, and otherwise its first task. That then releases the
  // `others`.
  enum class Part : uint8_t { is_served, runs_as_first, runs_as_last };
  Part gather(const void* batch, BatchTerms terms, TaskQueue& others);
  bool let_prompt_batch_run();
  bool let_expected_task_pass();
  void release(const TaskQueue& others) { ready_.prepend(others); }

  // For any thread.
  void make_ready(Task& task, Urgency urgency);
  void cancel(Task& task);

  // For the Watchdog.
  uint64_t runs() const { return runs_.load(std::memory_order_relaxed); }
  bool is_sleeping() const { return sleeping_.load(std::memory_order_relaxed); }
  // Makes the running task look at the clock at its next preemption point.
  void prompt_look_at_clock();

 private:
  // The tasks that have joined a TurnBatch which has not run yet.
  struct Gathering {
    const void* batch;
    bool is_prompt;
    TaskQueue tasks;
  };

  bool has_prompt_gathering() const { return !gatherings_.empty() && gatherings_.front().is_prompt; }
  bool is_expected_task_next() const { return !ready_.empty() && ready_.front().is_expected_in_batch; }
  void run_ready_tasks(Instant start);
  void run_oldest_batch();
  void run_slice_of_long_work();
  bool has_short_work() const {
    return !ready_.empty() || !end_of_turn_.empty() || inbox_.load(std::memory_order_relaxed) != nullptr;
  }
  bool has_long_work() const { return !long_work_.empty() || !very_long_work_.empty(); }
  bool stays_aside(const Task& woken);
  void enqueue(Task& task);
  void end_slice(Task& task);
  void run(Task& task);
  void retire(Task& task);
  void interrupt(Task& task);
  void read_inbox();
  void interrupt_cancelled_tasks();
  void ring_if_sleeping();

  const WorkerSet& set_;
  const size_t index_;
  Task* running_ = nullptr;
  TaskQueue ready_;
  absl::InlinedVector<Gathering, 8> gatherings_;  // Prompt ones come first. Empty between turns.
  std::optional<TaskQueue> handed_over_;          // To the first of a gathering, as it resumes.
  TaskQueue end_of_turn_;
  TaskQueue next_turn_;
  TaskQueue long_work_;
  TaskQueue very_long_work_;
  bool very_long_goes_next_ = false;
  bool has_woken_long_work_ = false;  // Since the last ordinary turn.
  Instant long_work_due_;
  Timers timers_;

  // A run is timed from its first preemption point, so tasks that pass none read no clock.
  std::optional<Instant> last_look_;
  std::atomic<uint64_t> runs_ = 0;
  std::atomic<std::atomic<int32_t>*> steps_left_ = nullptr;  // That of the worker's thread.

  alignas(cache_line_bytes) std::atomic<Task*> inbox_ = nullptr;  // Newest first.
  std::atomic<bool> sleeping_ = false;
  std::atomic<bool> has_cancelled_tasks_ = false;
  const std::function<void()> ring_doorbell_;
  Latch cancelled_latch_;
  std::vector<Task*> cancelled_;
};

}  // namespace spillway::io
