#include "io/real/blocking_calls.h"

#include <pthread.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/check.h"
#include "base/memory_account.h"
#include "io/real/cores.h"
#include "io/tasks/preemption.h"
#include "io/tasks/wakeup.h"

namespace spillway::io {
namespace {

constexpr Duration time_between_looks = std::chrono::milliseconds(20);

}  // namespace

struct BlockingCalls::Job {
  Call call;
  Deadline overdue_at = no_deadline;  // Set when it is given up.
  Wakeup finished;  // Woken under the mutex. So a waiter that then takes it may destroy its worker.
};

struct BlockingCalls::Queue {
  void serve() {
    pthread_setname_np(pthread_self(), "disk-calls");
    confine_this_thread(cores).ignore();  // Otherwise it shares the core of the worker that has started it.
    std::unique_lock lock(mutex);
    while (true) {
      // Unbounded: an idle thread holds up nobody.
      has_news.wait(lock, [this] { return is_closed || !waiting.empty(); });
      if (waiting.empty()) return;
      const std::shared_ptr<Job> job = running.emplace_back(std::move(waiting.front()));
      waiting.pop_front();
      lock.unlock();
      job->call();
      job->call = nullptr;  // That may close a file.
      lock.lock();
      std::erase(running, job);
      job->finished.wake();
    }
  }

  bool has_overdue_call() {
    const std::lock_guard lock(mutex);
    return std::ranges::any_of(running, [time = now()](const auto& job) { return job->overdue_at <= time; });
  }

  const size_t most_threads;
  const Cores cores;
  std::mutex mutex;
  std::condition_variable has_news;
  std::deque<std::shared_ptr<Job>> waiting;
  std::vector<std::shared_ptr<Job>> running;
  size_t threads = 0;
  bool is_closed = false;
};

BlockingCalls::BlockingCalls(size_t most_threads, Cores cores)
    : queue_(std::make_shared<Queue>(most_threads, std::move(cores))) {}

BlockingCalls::~BlockingCalls() {
  const std::lock_guard lock(queue_->mutex);
  queue_->is_closed = true;
  queue_->has_news.notify_all();
}

std::shared_ptr<BlockingCalls::Job> BlockingCalls::submit(Call call) {
  const ChargedTo nobody(nullptr);  // The queue and the threads outlive the statement.
  auto job = std::make_shared<Job>(std::move(call));
  std::unique_lock lock(queue_->mutex);
  queue_->waiting.push_back(job);
  if (queue_->threads < std::min(queue_->waiting.size() + queue_->running.size(), queue_->most_threads)) {
    try {
      std::thread([queue = queue_] { queue->serve(); }).detach();
      ++queue_->threads;
    } catch (const std::system_error&) {
      if (queue_->threads == 0) {  // BC1.
        queue_->waiting.pop_back();
        lock.unlock();
        job->call();
        job->finished.wake();
        return job;
      }
    }
  }
  lock.unlock();
  queue_->has_news.notify_one();
  return job;
}

void BlockingCalls::run(absl::FunctionRef<void()> call) {
  const std::shared_ptr<Job> job = submit(call);
  job->finished.wait_ignoring_cancellation();  // Unbounded: as D4 in io/disk.h.
  const std::lock_guard lock(queue_->mutex);
}

Status BlockingCalls::run_or_give_up(Duration patience, Call call) {
  const auto overdue = [&] {
    return error(Code::io_error, "the disk has not answered for {:.0f} s", to_seconds(patience));
  };
  if (queue_->has_overdue_call()) return overdue();
  const Deadline overdue_at = after(patience);
  const std::shared_ptr<Job> job = submit(std::move(call));
  Status reason;
  // Looks are counted, so that a process which was frozen does not blame its disk.
  for (Duration waited{}; reason.ok(); waited += time_between_looks) {
    const Status woken = job->finished.wait(after(time_between_looks));
    if (woken.ok()) break;
    reason = woken.is(Code::cancelled) ? woken : check_for_interrupt();
    if (reason.ok() && waited >= patience) reason = overdue();
  }
  const std::lock_guard lock(queue_->mutex);
  if (job->finished.woken()) return {};
  job->overdue_at = overdue_at;
  std::erase(queue_->waiting, job);  // BC2.
  return reason;
}

void BlockingCalls::start(Call call) { submit(std::move(call)); }

}  // namespace spillway::io
