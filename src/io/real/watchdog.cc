#include "io/real/watchdog.h"

#include <pthread.h>

#include <algorithm>

#include "base/check.h"
#include "io/tasks/worker.h"

namespace spillway::io {
namespace {

constexpr Duration watch_period = std::chrono::milliseconds(10);
constexpr Duration most_for_one_look = std::chrono::milliseconds(100);

Duration read_cpu_clock(clockid_t clock) {
  timespec time{};
  CHECK(clock_gettime(clock, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Watchdog::Watchdog(const std::vector<Subject>& subjects, Duration limit, Alarm alarm)
    : limit_(limit), alarm_(std::move(alarm)) {
  for (const Subject& subject : subjects) watches_.push_back({subject});
  thread_ = std::thread([this] { run(); });
  pthread_setname_np(thread_.native_handle(), "watchdog");
}

Watchdog::~Watchdog() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  stop_requested_.notify_one();
  thread_.join();
}

void Watchdog::run() {
  std::unique_lock lock(mutex_);
  while (!stop_requested_.wait_for(lock, watch_period, [this] { return is_stopping_; })) {
    for (Watch& watch : watches_) look_at(watch);
  }
}

void Watchdog::look_at(Watch& watch) {
  Worker& worker = *watch.subject.worker;
  if (const uint64_t runs = worker.runs(); runs != watch.runs || worker.is_sleeping()) {
    watch.runs = runs;
    watch.cpu_time.reset();
    watch.stuck_for = {};
    return;
  }
  worker.prompt_look_at_clock();
  const Duration cpu_time = read_cpu_clock(watch.subject.cpu_clock);
  watch.stuck_for += std::min(cpu_time - watch.cpu_time.value_or(cpu_time), most_for_one_look);  // WD2.
  watch.cpu_time = cpu_time;
  if (watch.stuck_for < limit_) return;
  alarm_(error(Code::unavailable,
               "thread {} is stuck: it has used {:.1f} s of CPU time without yielding. This is a bug",
               watch.subject.name, to_seconds(watch.stuck_for)));
  watch.stuck_for = {};
}

}  // namespace spillway::io
