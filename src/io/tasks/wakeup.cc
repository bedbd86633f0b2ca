#include "io/tasks/wakeup.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/check.h"
#include "io/tasks/virtual_clock.h"
#include "io/tasks/worker.h"

namespace spillway::io {

void Wakeup::wake(Urgency urgency) {
  const uintptr_t waiter = state_.exchange(woken_state, std::memory_order_acq_rel);
  if (waiter == thread_waiting_state) {
    // The kernel only hashes the address, so it does not matter if the Wakeup is gone by now (W3).
    syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, 1);
  } else if (waiter != idle_state && waiter != woken_state) {
    Task& task = *reinterpret_cast<Task*>(waiter);
    task.worker.make_ready(task, urgency);
  }
}

Status Wakeup::wait(Deadline deadline) {
  if (!in_task()) {
    wait_as_thread(deadline);
  } else if (!is_cancelled()) {
    Worker::current()->wait_for(*this, deadline, /*cancellable=*/true);
  } else {
    return {Code::cancelled, "cancelled"};
  }
  if (woken()) return {};
  return is_cancelled() ? Status(Code::cancelled, "cancelled") : Status(Code::timed_out, "timed out");
}

void Wakeup::wait_ignoring_cancellation() {
  if (in_task()) {
    Worker::current()->wait_for(*this, no_deadline, /*cancellable=*/false);
  } else {
    wait_as_thread(no_deadline);
  }
}

void Wakeup::wait_as_thread(Deadline deadline) {
  if (!enlist(thread_waiting_state)) return;
  CHECK(!clock_is_virtual() && "in a simulation, only tasks may wait");
  while (!woken()) {
    const int64_t left_ns = (deadline - now()).count();
    if (left_ns <= 0) break;
    const timespec timeout{.tv_sec = left_ns / 1'000'000'000, .tv_nsec = left_ns % 1'000'000'000};
    syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, thread_waiting_state, &timeout);
  }
  withdraw(thread_waiting_state);
}

bool Wakeup::enlist(uintptr_t waiter) {
  uintptr_t state = idle_state;
  if (state_.compare_exchange_strong(state, waiter, std::memory_order_acq_rel)) return true;
  CHECK(state == woken_state && "a Wakeup has one waiter");
  return false;
}

bool Wakeup::withdraw(uintptr_t waiter) {
  return state_.compare_exchange_strong(waiter, idle_state, std::memory_order_acq_rel);
}

}  // namespace spillway::io
