// A task's priority follows from the CPU time that it has used, so nobody has to set one (K8 in
// io/tasks/worker.h). This file says what that time is counted over, and has the exceptions.
//   TP1. Ordinarily the count begins again at each wait. Inside a UnitOfWork it goes on, so a scan that
//        misses every few pages sinks just like a computation that never waits.
//   TP2. Inside a BackgroundScope a task is long work from the start, and stays so when it wakes.
//   TP3. While a task has been lent priority it is short work, whatever it has used.
//   TP4. A hurried task goes before the others that are ready when it wakes, and what it writes to a socket
//        leaves before the turn ends.
// On an ordinary thread none of this has any effect.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "io/tasks/clock.h"

namespace spillway::io {

// Whether the running task has computed for some 10 ms, or is in the background. Its fetches and the pages
// that it uses should then give way too.
bool is_long_work();

// For a task that is about to wait for its peer while others wait for it (TP4). Its next UnitOfWork ends
// that.
void set_hurried(bool is_hurried);
bool is_hurried();

// What one request of a client takes, from its arrival to its answer. Units do not nest.
class UnitOfWork {
 public:
  // The function preloads the state that the work keeps coming back to (base/preload.h).
  explicit UnitOfWork(std::function<void()> preload = {});
  UnitOfWork(const UnitOfWork&) = delete;
  UnitOfWork& operator=(const UnitOfWork&) = delete;
  ~UnitOfWork();

  // For a task that has waited in the middle of its work, if it has any, while many others ran.
  static void preload_again();
  // Between two transactions of one unit. It yields now if its slice would otherwise end within the next, which
  // would then keep its locks for a whole turn. That does not make it long work.
  static void pause_point();

 private:
  const std::function<void()> preload_;
};

// For work that is short each time, but that anyone can ask for without limit, such as a login. Each time
// that it wakes it queues behind all long work, so it should hold nothing that short work waits for.
class BackgroundScope {
 public:
  BackgroundScope();
  BackgroundScope(const BackgroundScope&) = delete;
  BackgroundScope& operator=(const BackgroundScope&) = delete;
  ~BackgroundScope();

 private:
  bool was_in_background_ = false;
};

// How others lend their priority to one task, because they are waiting for it. Any thread may call it, also
// after the task has ended.
class InheritedPriority {
 public:
  // Null on an ordinary thread.
  static std::shared_ptr<InheritedPriority> of_this_task();

  void lend_until(Instant end);
  void give_back() { end_.store(Instant(), std::memory_order_relaxed); }
  bool is_lent() const;

 private:
  std::atomic<Instant> end_{};
};

}  // namespace spillway::io
