// Locks and signals that suspend the task, not its worker. They work across workers and from
// ordinary threads, and serve waiters in order of arrival. For a few instructions with no
// suspension in between, a Latch is cheaper.
#pragma once

#include <atomic>
#include <cstddef>

#include "base/latch.h"
#include "base/status.h"
#include "io/tasks/clock.h"
#include "io/tasks/wait_queue.h"

namespace spillway::io {

// May be held across a suspension. Works with std::scoped_lock and std::unique_lock.
class Mutex {
 public:
  void lock();  // Ignores cancellation: the holder's waits have deadlines.
  Status lock_until(Deadline deadline);
  bool try_lock();
  void unlock();

 private:
  Latch latch_;
  bool locked_ = false;
  WaitQueue waiters_;
};

// Counts permits. A large request is not overtaken by small ones.
class Semaphore {
 public:
  explicit Semaphore(size_t permits) : available_(permits) {}

  Status acquire(Deadline deadline) { return acquire(1, deadline); }
  Status acquire(size_t permits, Deadline deadline);
  void release(size_t permits = 1);
  size_t available() const;

 private:
  struct Request : ListLinks<Request> {
    size_t permits = 0;
    Wakeup granted;
  };

  void grant_requests();

  mutable Latch latch_;
  size_t available_;
  IntrusiveList<Request> requests_;
};

// A flag that any number of tasks can wait for. It stays set until reset.
class Event {
 public:
  ~Event();

  void set();
  void reset();
  bool is_set() const { return set_.load(std::memory_order_acquire); }
  Status wait(Deadline deadline);

 private:
  Latch latch_;
  std::atomic<bool> set_ = false;
  WaitQueue waiters_;
};

}  // namespace spillway::io
