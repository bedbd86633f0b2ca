// WaitQueue holds waiters in order of arrival. It has no lock of its own: every call is made
// under the latch that guards the state being waited for.
#pragma once

#include "base/status.h"
#include "io/tasks/clock.h"
#include "io/tasks/intrusive_list.h"
#include "io/tasks/wakeup.h"

namespace spillway::io {

class WaitQueue {
 public:
  // Releases `held` while it waits. It succeeds exactly when a wake chose this waiter, even if the
  // deadline passed meanwhile, so a wake can hand over a lock or a permit.
  template <typename Lock>
  Status wait(Lock& held, Deadline deadline) {
    Waiter waiter;
    waiters_.push_back(waiter);
    held.unlock();
    Status status = waiter.wakeup.wait(deadline);
    held.lock();
    if (waiter.wakeup.woken()) return {};
    waiters_.erase(waiter);
    return status;
  }

  template <typename Lock>
  void wait_ignoring_cancellation(Lock& held) {
    Waiter waiter;
    waiters_.push_back(waiter);
    held.unlock();
    waiter.wakeup.wait_ignoring_cancellation();
    held.lock();
  }

  // False if nobody waits.
  bool wake_one(Urgency urgency = Urgency::normal) {
    Waiter* waiter = waiters_.first();
    if (waiter == nullptr) return false;
    waiters_.erase(*waiter);
    waiter->wakeup.wake(urgency);
    return true;
  }

  void wake_all() {
    while (wake_one()) {
    }
  }

  bool empty() const { return waiters_.empty(); }

 private:
  struct Waiter : ListLinks<Waiter> {
    Wakeup wakeup;
  };

  IntrusiveList<Waiter> waiters_;
};

}  // namespace spillway::io
