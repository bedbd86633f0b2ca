// Tasks are functions with a stack of their own, written in blocking style.
//   K1. A task stays on one worker, and runs until it waits or yields. Data that only the tasks of
//       one worker touch needs no lock. (Index it by worker_index(), not with thread_local: a
//       simulation runs every worker on one thread.)
//   K2. A worker runs in turns: all ready tasks, then those that asked for the end of the turn,
//       then one system call that submits all the I/O which they queued.
//   K3. Cancellation is permanent: no later wait with a deadline suspends; it fails as cancelled.
//   K4. No task outlives its TaskGroup.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstddef>

#include "base/latch.h"
#include "base/status.h"
#include "base/units.h"
#include "io/tasks/clock.h"
#include "io/tasks/intrusive_list.h"
#include "io/tasks/wait_queue.h"
#include "io/tasks/worker_set.h"

namespace spillway::io {

struct Task;
struct GroupMembership;

// Stacks are address space; only the pages that a task touches take memory.
enum class StackSize : size_t {
  small = 128 * KiB,
  large = 4 * MiB,  // For recursive code, such as that which plans and runs a statement.
};

using TaskFunction = absl::AnyInvocable<void()>;

bool in_task();
bool is_cancelled();

// Below WorkerSet::worker_count(), or else reserved_worker_index. Zero on an ordinary thread.
size_t worker_index();

// How much deeper the running task's calls may go. On an ordinary thread it is SIZE_MAX.
size_t stack_bytes_left();

// Lets other tasks and I/O proceed. A long computation uses io/tasks/preemption.h instead.
void yield();

// Resumes when the worker has nothing else to run, just before it submits its I/O. A sender calls
// this first, so that one message carries what all the other tasks produced in this turn.
void yield_until_end_of_turn();

// These fail only when the task is cancelled: `while (sleep_for(1s).ok()) tick();`.
Status sleep_until(Instant wake_time);
Status sleep_for(Duration duration);

// Owns tasks. Any thread may call it. Declare it as the last member of a class, so that its tasks
// end before the other members do.
class TaskGroup {
 public:
  explicit TaskGroup(WorkerSet& workers) : workers_(workers) {}
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;
  ~TaskGroup() { cancel_and_join(); }

  // On the caller's worker, or on worker 0 if the caller is not a task of this machine.
  // Spawning never suspends. In a cancelled group the task still runs, already cancelled.
  void spawn(TaskFunction function, StackSize stack = StackSize::small);
  // `worker` is taken modulo the number of workers, so a counter spreads tasks evenly. It may also be
  // reserved_worker_index.
  void spawn_on(size_t worker, TaskFunction function, StackSize stack = StackSize::small);

  void cancel();
  // Returns when all tasks have ended. If the caller is cancelled, it passes that on to them.
  void join();
  Status join_until(Deadline deadline);
  void cancel_and_join();

  size_t size() const;

 private:
  friend class Worker;
  void remove(Task& task);

  WorkerSet& workers_;
  mutable Latch latch_;
  IntrusiveList<GroupMembership> members_;
  size_t size_ = 0;
  bool cancelled_ = false;
  WaitQueue joiners_;
};

}  // namespace spillway::io
