// Signal lets the tasks of one worker wait for each other's changes. They need no lock for that.
#pragma once

#include "io/tasks/wait_queue.h"

namespace spillway::io {

class Signal {
 public:
  void notify() { waiters_.wake_all(); }

  Status wait(Deadline deadline) {
    NoLock no_lock;
    return waiters_.wait(no_lock, deadline);
  }

  template <typename Predicate>
  Status wait_until(Deadline deadline, Predicate satisfied) {
    while (!satisfied()) {
      if (Status status = wait(deadline); !status.ok() && !satisfied()) return status;
    }
    return {};
  }

 private:
  struct NoLock {
    void lock() {}
    void unlock() {}
  };

  WaitQueue waiters_;
};

}  // namespace spillway::io
