#include "io/real/worker_thread.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include "base/check.h"
#include "io/real/cores.h"
#include "io/real/ring.h"

namespace spillway::io {
namespace {

constexpr Duration longest_visit = std::chrono::microseconds(700);
constexpr int contested_per_absence = 50;  // So offers lose us a fiftieth of the time at most.
constexpr Duration longest_contest = std::chrono::milliseconds(500);

}  // namespace

WorkerThread::WorkerThread(const WorkerSet& set, size_t index, const std::string& name, Seat seat)
    : name_(name),
      own_seat_(std::move(seat)),
      doorbell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      worker_(set, index, [this] { ring_doorbell(); }),
      thread_([this, cores = available_cores()] { run(cores); }) {
  CHECK(doorbell_.is_valid());
  pthread_setname_np(thread_.native_handle(), name.c_str());
  if (own_seat_.cores != available_cores() || own_seat_.longest_spin > Duration::zero()) move_to(own_seat_);
}

void WorkerThread::move_to(const Seat& seat) {
  if (const Status moved = confine_thread(thread_.native_handle(), seat.cores); !moved.ok())
    spdlog::warn("{}", moved);
  longest_spin_ = seat.longest_spin;
}

clockid_t WorkerThread::cpu_clock() {
  clockid_t clock{};
  CHECK(pthread_getcpuclockid(thread_.native_handle(), &clock) == 0);
  return clock;
}

void WorkerThread::stop() {
  if (stopping_.exchange(true)) return;
  ring_doorbell();
  thread_.join();  // The thread sees the flag after its present turn, and no task waits within a turn.
}

void WorkerThread::run(const Cores& cores_of_process) {
  const std::unique_ptr<Ring> owned = Ring::open(doorbell_.number(), cores_of_process);
  Ring& ring = *owned;
  Worker::set_current(&worker_);
  while (!stopping_.load(std::memory_order_relaxed)) {
    worker_.run_turn();
    if (worker_.has_work()) {
      ring.poll();
    } else {
      wait_for_work(ring);
    }
    ring.deliver_completions();
    if (worker_.has_only_long_work()) offer_core();
  }
}

// The kernel often wakes a thread on the waker's core, such as a client that we have just answered. If we
// never sleep, it waits there for milliseconds, and we then wait while it catches up. So it may have the core
// at once, unless that has lately gone to a program that keeps it (journal/where-payments-wait.md).
bool WorkerThread::offer_core() {
  if (longest_spin_.load() == Duration::zero()) return false;  // The core is not ours.
  const Instant offered_at = now();
  if (offered_at < contested_until_) return false;
  std::this_thread::yield();
  const Duration absence = now() - offered_at;
  if (absence > longest_visit)
    contested_until_ = after(std::min(contested_per_absence * absence, longest_contest));
  return true;
}

// Waking a core that has halted is slow, and dear for the waker too. So while the waits are short, it
// spins through them. The first long one ends that, and an idle node burns nothing.
void WorkerThread::wait_for_work(Ring& ring) {
  const Instant start = now();
  const Duration longest_spin = longest_spin_;
  if (last_wait_ < longest_spin && spin(ring, start + longest_spin)) return;
  if (worker_.start_sleeping()) {
    ring.sleep_until(worker_.next_timer());
  } else {
    ring.poll();
  }
  worker_.stop_sleeping();
  last_wait_ = now() - start;
}

// False if nothing has come. It uses up the doorbell's ring, so it must look at all that one can mean.
bool WorkerThread::spin(Ring& ring, Instant until) {
  for (Instant time = now(); time < until; time = now()) {
    ring.poll();
    ring.deliver_completions();
    if (worker_.has_work() || time >= worker_.next_timer() || stopping_.load()) return true;
    if (!offer_core()) break;  // A sleeper gets a contested core back sooner than a spinner does.
  }
  return false;
}

void WorkerThread::ring_doorbell() { CHECK(eventfd_write(doorbell_.number(), 1) == 0); }

}  // namespace spillway::io
