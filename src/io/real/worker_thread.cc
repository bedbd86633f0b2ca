#include "io/real/worker_thread.h"

#include <fmt/core.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include "base/check.h"
#include "io/real/ring.h"

namespace spillway::io {

WorkerThread::WorkerThread(const WorkerSet& set, size_t index, const std::string& name)
    : doorbell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      worker_(set, index, [this] { ring_doorbell(); }),
      thread_([this] { run(); }) {
  CHECK(doorbell_.is_valid());
  pthread_setname_np(thread_.native_handle(), fmt::format("{:.11}-{}", name, index).c_str());
}

void WorkerThread::stop() {
  if (stopping_.exchange(true)) return;
  ring_doorbell();
  thread_.join();
}

void WorkerThread::run() {
  Ring ring(doorbell_.number());
  Worker::set_current(&worker_);
  while (!stopping_.load(std::memory_order_relaxed)) {
    worker_.run_turn();
    if (worker_.start_sleeping()) {
      ring.sleep_until(worker_.next_timer());
    } else {
      ring.poll();
    }
    worker_.stop_sleeping();
    ring.deliver_completions();
  }
}

void WorkerThread::ring_doorbell() { CHECK(eventfd_write(doorbell_.number(), 1) == 0); }

}  // namespace spillway::io
