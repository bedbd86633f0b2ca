#pragma once

#include "io/wait_queue.h"

namespace spillway::storage {

// A condition variable for the tasks of one worker, which need no lock. A waiter checks what it
// waits for before and after.
class Signal {
 public:
  void notify() { waiters_.wake_all(); }

  Status wait(io::Deadline deadline) {
    NoLock no_lock;
    return waiters_.wait(no_lock, deadline);
  }

 private:
  struct NoLock {
    void lock() {}
    void unlock() {}
  };

  io::WaitQueue waiters_;
};

}  // namespace spillway::storage
