#include "io/real/ring.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

#include "base/check.h"
#include "io/real/epoll_ring.h"
#include "io/real/uring.h"
#include "io/tasks/task.h"

namespace spillway::io {
namespace {

constexpr Duration longest_sleep = std::chrono::hours(1);

constinit thread_local Ring* current_ring = nullptr;

}  // namespace

std::unique_ptr<Ring> Ring::open(int doorbell, const Cores& cores) {
  Result<std::unique_ptr<Ring>> uring = open_uring(doorbell);
  if (uring.ok()) return *std::move(uring);
  if (static constinit std::atomic<bool> is_logged = false; !is_logged.exchange(true))
    spdlog::info("using epoll and threads for I/O, since {}", uring.status().message());
  return open_epoll_ring(doorbell, cores);
}

Ring::Ring() { current_ring = this; }

Ring::~Ring() { current_ring = nullptr; }

Ring& Ring::of_this_task() {
  CHECK(in_task() && current_ring != nullptr && "only a task of a RealEnvironment may do real I/O");
  return *current_ring;
}

int Ring::perform(const BlockingOperation& operation) {
  Completion completion;
  start(operation, &completion);
  // Unbounded: U2. It is for memory, and for files that cannot be done without (D4 in io/disk.h).
  completion.arrived.wait_ignoring_cancellation();
  return completion.result;
}

int Ring::perform(const Descriptor& socket, const SocketOperation& operation, Deadline deadline,
                  Extension extend) {
  SocketRequest request{socket, operation};
  queue(request);
  while (!request.completion.arrived.wait(deadline).ok()) {
    if (const std::optional<Deadline> later = extend && !is_cancelled() ? (*extend)() : std::nullopt) {
      deadline = *later;
      continue;
    }
    // The kernel does not find a request that it is just retrying, as it does again and again with a send to
    // a peer that has shut its own direction and does not read.
    while (!request.completion.arrived.woken()) {
      cancel(request);
      yield();
    }
    break;
  }
  return request.completion.result;
}

timespec Ring::time_until(Instant wake_time) {
  const int64_t sleep_ns = std::clamp(wake_time - now(), Duration::zero(), longest_sleep).count();
  return {.tv_sec = sleep_ns / 1'000'000'000, .tv_nsec = sleep_ns % 1'000'000'000};
}

}  // namespace spillway::io
