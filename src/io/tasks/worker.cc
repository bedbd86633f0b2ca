#include "io/tasks/worker.h"

#include <algorithm>
#include <mutex>

#include "base/preload.h"
#include "io/tasks/preemption.h"
#include "io/tasks/virtual_clock.h"

namespace spillway::io {
namespace {

// Longer turns make larger batches (journal/turns.md). But a worker sees its timers and its sockets only between turns,
// and all other workers wait for the links among those (journal/time-on-one-machine.md).
constexpr Duration longest_turn = std::chrono::microseconds(300);
constexpr Duration longest_turn_beside_long_work = std::chrono::microseconds(200);  // K9.
constexpr size_t max_tasks_per_turn = 256;

// Several times what a payment needs, so that it is not stopped while it holds a hot row.
constexpr Duration slice_of_short_work = std::chrono::microseconds(250);
// What a payment may have to wait for, each time that it is woken.
constexpr Duration slice_of_long_work = std::chrono::microseconds(100);
constexpr int looks_in_simulated_slice = 16;

// A slice that could not be ended in time earns short work a longer turn. The bound is for one in which
// the whole process was paused.
constexpr int short_work_per_long_work = 3;
constexpr Duration longest_counted_slice = std::chrono::milliseconds(100);

constinit thread_local Worker* current_worker = nullptr;

}  // namespace

Worker* Worker::current() { return current_worker; }

Task* Worker::running_task() { return current_worker != nullptr ? current_worker->running_ : nullptr; }

void Worker::set_current(Worker* worker) {
  current_worker = worker;
  if (worker != nullptr)
    worker->steps_left_.store(&preemption_internal::steps_left, std::memory_order_release);
}

void Worker::run_turn() {
  const Instant start = now();
  if (has_cancelled_tasks_.load(std::memory_order_relaxed)) interrupt_cancelled_tasks();
  while (Task* expired = timers_.pop_expired(start)) interrupt(*expired);
  while (!next_turn_.empty()) ready_.push_back(next_turn_.pop_front());

  if (has_long_work() && (start >= long_work_due_ || !has_short_work())) {
    run_slice_of_long_work();
  } else {
    run_ready_tasks(start);
    has_woken_long_work_ = false;
  }

  while (!gatherings_.empty()) run_oldest_batch();
  TaskQueue closing = std::exchange(end_of_turn_, {});
  while (!closing.empty()) run(closing.pop_front());
  while (!gatherings_.empty()) run_oldest_batch();
}

void Worker::run_ready_tasks(Instant start) {
  for (size_t count = 1; count <= max_tasks_per_turn; ++count) {
    if (inbox_.load(std::memory_order_relaxed) != nullptr) read_inbox();
    if (ready_.empty() || (has_prompt_gathering() && !is_expected_task_next())) {
      if (gatherings_.empty()) break;
      run_oldest_batch();
      continue;
    }
    Task& task = ready_.pop_front();
    if (!ready_.empty()) ready_.front().fiber.prefetch();
    run(task);
    if (now() - start > (has_long_work() ? longest_turn_beside_long_work : longest_turn)) break;
  }
}

void Worker::run_oldest_batch() {
  handed_over_ = gatherings_.front().tasks;
  gatherings_.erase(gatherings_.begin());
  run(handed_over_->pop_front());
}

void Worker::run_slice_of_long_work() {
  const Instant start = now();
  Instant end;
  // A step of a login leaves most of the slice to the next in line.
  do {
    const bool is_very_long = long_work_.empty() || (very_long_goes_next_ && !very_long_work_.empty());
    very_long_goes_next_ = !is_very_long;
    run((is_very_long ? very_long_work_ : long_work_).pop_front());
    end = now();
  } while (has_long_work() && end - start < slice_of_long_work / 2 && !clock_is_virtual());
  long_work_due_ =
      end + short_work_per_long_work * std::clamp(end - start, slice_of_long_work, longest_counted_slice);
}

bool Worker::has_work() const {
  return !ready_.empty() || !next_turn_.empty() || !end_of_turn_.empty() || inbox_.load() != nullptr ||
         has_cancelled_tasks_.load() || has_long_work();
}

// We announce and then look; a waker posts and then looks. One of the two sees the other.
bool Worker::start_sleeping() {
  if (has_work()) return false;
  sleeping_.store(true);
  return !has_work();
}

void Worker::ring_if_sleeping() {
  if (sleeping_.load() && sleeping_.exchange(false)) ring_doorbell_();
}

void Worker::wait_for(Wakeup& wakeup, Deadline deadline, bool cancellable) {
  Task& task = *running_;
  if (!wakeup.enlist(reinterpret_cast<uintptr_t>(&task))) return;
  if (task.unit_of_work == nullptr) task.forget_cpu_time();  // TP1.
  if (cancellable) {
    task.interruptible_wait = &wakeup;
    task.deadline = deadline;
    timers_.cover(task);
  }
  task.fiber.suspend();
  task.interruptible_wait = nullptr;
  task.deadline = no_deadline;
}

void Worker::yield() {
  next_turn_.push_back(*running_);
  running_->fiber.suspend();
}

void Worker::yield_until_end_of_turn() {
  end_of_turn_.push_back(*running_);
  running_->fiber.suspend();
}

void Worker::yield_if_slice_has_ended() {
  Task& task = *running_;
  const Instant time = now();
  const std::optional<Instant> last_look = std::exchange(last_look_, time);
  if (!last_look) return;
  const Duration slice = task.is_short_work() ? slice_of_short_work : slice_of_long_work;
  task.used_of_slice += clock_is_virtual() ? slice / looks_in_simulated_slice : time - *last_look;
  if (task.used_of_slice < slice) return;
  if (task.slices_used <= Task::slices_of_long_work) ++task.slices_used;
  end_slice(task);
}

void Worker::yield_if_slice_is_nearly_over() {
  Task& task = *running_;
  if (task.is_short_work() && task.used_of_slice >= slice_of_short_work * 4 / 5) end_slice(task);
}

Worker::Part Worker::gather(const void* batch, BatchTerms terms, TaskQueue& others) {
  const bool is_prompt = terms.pace == BatchTerms::Pace::prompt;
  auto gathering = std::ranges::find(gatherings_, batch, &Gathering::batch);
  const size_t joined = gathering == gatherings_.end() ? 0 : gathering->tasks.size();
  const bool may_grow = is_prompt ? is_expected_task_next() : !ready_.empty() || !gatherings_.empty();
  if (!may_grow || joined + 1 >= std::min(terms.most_requests, max_turn_batch)) {
    if (joined > 0) {
      others = gathering->tasks;
      gatherings_.erase(gathering);
    }
    return Part::runs_as_last;
  }
  if (joined == 0) {
    const ChargedTo nobody(nullptr);
    gathering =
        gatherings_.insert(is_prompt ? gatherings_.begin() : gatherings_.end(), {batch, is_prompt, {}});
  }
  gathering->tasks.push_back(*running_);
  running_->fiber.suspend();
  if (!handed_over_) return Part::is_served;
  others = *std::exchange(handed_over_, std::nullopt);
  return Part::runs_as_first;
}

bool Worker::let_prompt_batch_run() {
  if (!has_prompt_gathering()) return false;
  ready_.push_front(*running_);  // It is not expected, so the batch goes first (TB6).
  running_->fiber.suspend();
  return true;
}

bool Worker::let_expected_task_pass() {
  if (!is_expected_task_next()) return false;
  Task& next = ready_.pop_front();
  ready_.push_front(*running_);
  ready_.push_front(next);
  running_->fiber.suspend();
  return true;
}

void Worker::put_aside() {
  running_->slices_used = Task::slices_of_long_work + 1;
  end_slice(*running_);
}

void Worker::end_slice(Task& task) {
  task.used_of_slice = {};
  if (task.is_short_work()) {
    next_turn_.push_back(task);
  } else {
    (task.is_very_long_work() ? very_long_work_ : long_work_).push_back(task);
  }
  task.fiber.suspend();
  last_look_ = now();  // The next step may be a dear one, and must count towards the new slice.
}

void Worker::prompt_look_at_clock() {
  if (auto* steps_left = steps_left_.load(std::memory_order_acquire))
    steps_left->store(0, std::memory_order_relaxed);
}

void Worker::make_ready(Task& task, Urgency urgency) {
  task.urgency = urgency;
  if (current_worker == this) return enqueue(task);
  task.next_ready = inbox_.load(std::memory_order_relaxed);
  while (!inbox_.compare_exchange_weak(task.next_ready, &task)) {
  }
  ring_if_sleeping();
}

void Worker::cancel(Task& task) {
  task.cancelled.store(true, std::memory_order_release);
  {
    const std::lock_guard lock(cancelled_latch_);
    cancelled_.push_back(&task);
    has_cancelled_tasks_.store(true);
  }
  ring_if_sleeping();
}

// K8. Example: the pages of thirty joins come in one message. Each would take a slice ahead of the payments.
bool Worker::stays_aside(const Task& woken) {
  if (woken.has_lent_priority()) return false;
  if (woken.is_in_background) return true;  // TP2.
  return woken.urgency == Urgency::normal && !woken.is_hurried && std::exchange(has_woken_long_work_, true);
}

void Worker::enqueue(Task& task) {
  preload_object(task);
  if (task.is_very_long_work() && stays_aside(task)) [[unlikely]] {
    very_long_work_.push_back(task);
  } else if (task.urgency == Urgency::urgent || task.is_hurried) {
    ready_.push_front(task);
  } else {
    ready_.push_back(task);
  }
}

void Worker::run(Task& task) {
  running_ = &task;
  runs_.store(runs() + 1, std::memory_order_relaxed);
  last_look_.reset();
  preemption_internal::steps_left.store(0, std::memory_order_relaxed);  // Y2.
  task.fiber.resume();
  running_ = nullptr;
  if (task.fiber.finished()) retire(task);
}

void Worker::retire(Task& task) {
  task.group.remove(task);  // From here on, nobody can cancel it.
  if (task.cancelled.load(std::memory_order_acquire)) interrupt_cancelled_tasks();
  timers_.remove(task);
  delete &task;
}

// If the withdrawal fails, a wake has won, and the task is on its way to the ready queue (K5).
void Worker::interrupt(Task& task) {
  Wakeup* wait = task.interruptible_wait;
  if (wait == nullptr || !wait->withdraw(reinterpret_cast<uintptr_t>(&task))) return;
  if (task.is_hurried) {
    ready_.push_front(task);  // TP4.
  } else {
    ready_.push_back(task);
  }
}

void Worker::read_inbox() {
  TaskQueue oldest_first;
  for (Task* task = inbox_.exchange(nullptr, std::memory_order_acquire); task != nullptr;) {
    oldest_first.push_front(*std::exchange(task, task->next_ready));
  }
  while (!oldest_first.empty()) enqueue(oldest_first.pop_front());
}

void Worker::interrupt_cancelled_tasks() {
  const std::lock_guard lock(cancelled_latch_);
  for (Task* task : cancelled_) interrupt(*task);
  cancelled_.clear();
  has_cancelled_tasks_.store(false, std::memory_order_relaxed);
}

}  // namespace spillway::io
