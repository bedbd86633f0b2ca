// Wakeup is the one primitive under all waiting: one waiter sleeps until anyone calls wake().
// The waiter is a task or, outside simulations, an ordinary thread.
//   W1. A wake is never lost, even if it comes before the wait, and there are no spurious ones.
//   W2. What the waker wrote before wake() is visible after wait() has succeeded.
//   W3. After a successful wait the waiter may destroy the Wakeup, even if wake() has not returned.
//       After a failed one it must first make sure that nobody will call wake(): usually the waker
//       holds a latch while waking, and the waiter unregisters under that latch.
//   W4. wake() never suspends, and makes a system call only if the waiter's worker is asleep.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/status.h"
#include "io/tasks/clock.h"

namespace spillway::io {

enum class Urgency : uint8_t {
  normal,
  urgent,  // Runs before the other ready tasks: for one that others queue behind.
};

class Wakeup {
 public:
  Wakeup() = default;
  Wakeup(const Wakeup&) = delete;
  Wakeup& operator=(const Wakeup&) = delete;

  // Waking twice is the same as waking once.
  void wake(Urgency urgency = Urgency::normal);

  // Fails as timed out or cancelled, and may then be repeated. A deadline usually costs one store.
  Status wait(Deadline deadline);
  // For waits that are sure to end soon and cannot be abandoned, such as for a disk.
  void wait_ignoring_cancellation();

  bool woken() const { return state_.load(std::memory_order_acquire) == woken_state; }

  // Makes it ready for another wait. A task that serves a queue loops: wait, reset, drain.
  void reset() { state_.exchange(idle_state, std::memory_order_acq_rel); }

 private:
  friend class Worker;

  // Any other value is the address of the waiting task.
  static constexpr uintptr_t idle_state = 0;
  static constexpr uintptr_t woken_state = 1;
  static constexpr uintptr_t thread_waiting_state = 2;

  void wait_as_thread(Deadline deadline);
  // Both fail if a wake came first.
  bool enlist(uintptr_t waiter);
  bool withdraw(uintptr_t waiter);

  std::atomic<uintptr_t> state_{idle_state};
};

}  // namespace spillway::io
