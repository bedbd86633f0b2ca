// Watchdog is a thread that looks at the workers a hundred times a second. It makes a task that has
// been running for long look at the clock at its next preemption point (Y1 in io/tasks/preemption.h),
// and it raises the alarm if a task never gets there. That is the last resort against a bug: the
// primary's lease lives on a thread of its own, so without it a stuck worker would keep its clients
// and their row locks for ever, and no standby would take over.
//   WD1. Only CPU time that a worker has used since it last began to run a task counts. So a stopped
//        process, a busy machine and a worker that waits for the kernel never raise the alarm.
//   WD2. No one look counts for more than a tenth of a second, since a virtual machine that was
//        paused may charge the whole pause to the thread that was running.
#pragma once

#include <condition_variable>
#include <ctime>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/status.h"
#include "io/tasks/clock.h"

namespace spillway::io {

class Worker;

class Watchdog {
 public:
  struct Subject {
    std::string name;
    Worker* worker;
    clockid_t cpu_clock;
  };
  using Alarm = std::function<void(const Status& reason)>;

  // The workers' threads must outlive it.
  Watchdog(const std::vector<Subject>& subjects, Duration limit, Alarm alarm);
  ~Watchdog();

 private:
  struct Watch {
    Subject subject;
    uint64_t runs = 0;
    std::optional<Duration> cpu_time = {};  // At the last look, if that found no progress.
    Duration stuck_for{};
  };

  void run();
  void look_at(Watch& watch);

  const Duration limit_;
  const Alarm alarm_;
  std::vector<Watch> watches_;
  std::mutex mutex_;
  std::condition_variable stop_requested_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace spillway::io
