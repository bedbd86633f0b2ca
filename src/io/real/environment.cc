#include "io/real/environment.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <set>

#include "base/check.h"
#include "io/cluster_encryption.h"
#include "io/real/disk.h"
#include "io/real/network.h"
#include "io/real/private_network.h"
#include "io/real/ring.h"
#include "io/real/watchdog.h"
#include "io/real/worker_thread.h"

namespace spillway::io {
namespace {

// The usual soft limit, 1,024, is far below our 5,000 connections.
void allow_many_open_files() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // Whenever the kernel doubles its table of descriptors, the worker that opens a connection first waits out
  // a grace period of RCU, which can take tens of milliseconds. So the table grows now.
  constexpr rlim_t usual_descriptors = 16 * 1024;
  const int highest = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC,
                            static_cast<int>(std::min(limit.rlim_cur, usual_descriptors) - 1));
  if (highest >= 0) close(highest);
}

Seat seat_of(size_t thread, const RealOptions& options) {
  if (thread >= options.worker_cores.size()) {
    const bool has_other_cores = !options.worker_cores.empty() && !options.standby_cores.empty();
    return {.cores = has_other_cores ? options.standby_cores : available_cores()};
  }
  return {.cores = {options.worker_cores[thread]}, .longest_spin = options.longest_spin};
}

// They are seldom all busy, so they get no core of their own, and take whichever of the process's is idle.
Seat offload_seat(const RealOptions& options) {
  std::set<Cores::value_type> cores(options.standby_cores.begin(), options.standby_cores.end());
  for (const auto core : available_cores()) cores.insert(core);
  return {.cores = {cores.begin(), cores.end()}};
}

bool encrypts_next_temporary_file(const Environment& environment) {
  if (environment.credentials().encrypts_temporary_files) return true;
  ClusterEncryption* const encryption = cluster_encryption_of(environment);
  return encryption != nullptr && encryption->encrypts_next_temporary_file();
}

}  // namespace

RealEnvironment::RealEnvironment(const RealOptions& options)
    : credentials_(options.credentials),
      network_(options.has_private_network ? make_private_network()
                                           : make_tcp_network(*this, options.zone_distance)),
      disk_(make_file_system_disk(RealEnvironment::random(),
                                  [this] { return encrypts_next_temporary_file(*this); })),
      worker_count_(options.workers),
      has_reserved_worker_(options.has_reserved_worker),
      standby_cores_(options.standby_cores) {
  CHECK(options.workers > 0);
  CHECK(options.has_reserved_worker || !options.has_offload_workers);
  allow_many_open_files();
  for (size_t index = 0; index < worker_count_; ++index) {
    threads_.push_back(std::make_unique<WorkerThread>(
        *this, index, fmt::format("{:.11}-{}", options.thread_name, index), seat_of(index, options)));
  }
  if (options.has_reserved_worker) {
    threads_.push_back(std::make_unique<WorkerThread>(*this, reserved_worker_index, "reserved",
                                                      seat_of(worker_count_, options)));
  }
  for (size_t number = 0; options.has_offload_workers && number < offload_worker_count; ++number) {
    threads_.push_back(std::make_unique<WorkerThread>(
        *this, offload_worker_index(number), fmt::format("offload-{}", number), offload_seat(options)));
  }
  set_standing_by(true);
  if (options.watchdog_limit == Duration::zero()) return;
  std::vector<Watchdog::Subject> subjects;
  for (const auto& thread : threads_)
    subjects.push_back({thread->name(), &thread->worker(), thread->cpu_clock()});
  watchdog_ = std::make_unique<Watchdog>(subjects, options.watchdog_limit,
                                         [this](const Status& reason) { halt(reason); });
}

// All stop before any is destroyed, since one may still be ringing another's doorbell.
RealEnvironment::~RealEnvironment() {
  watchdog_.reset();
  network_.reset();
  for (const auto& thread : threads_) thread->stop();
}

void RealEnvironment::populate(std::span<char> memory) {
  Ring::of_this_task().perform(operation::Populate{memory});
}

void RealEnvironment::set_standing_by(bool stands_by) {
  if (standby_cores_.empty()) return;
  for (const auto& thread : threads_) thread->move_to(stands_by ? Seat{standby_cores_} : thread->own_seat());
}

uint64_t RealEnvironment::random() {
  uint64_t value = 0;
  CHECK(getentropy(&value, sizeof value) == 0);
  return value;
}

ProcessFigures RealEnvironment::process() const {
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  rlimit descriptors{.rlim_cur = RLIM_INFINITY};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  return {.id = getpid(),
          .resident_bytes = resident_pages * getpagesize(),
          .descriptor_limit = descriptors.rlim_cur};
}

Worker& RealEnvironment::worker(size_t index) { return threads_[index]->worker(); }

Worker& RealEnvironment::reserved_worker() { return worker(has_reserved_worker_ ? worker_count_ : 0); }

Worker& RealEnvironment::offload_worker(size_t number) {
  const size_t thread = worker_count_ + 1 + number;
  return thread < threads_.size() ? worker(thread) : reserved_worker();
}

void RealEnvironment::halt(const Status& reason) {
  spdlog::critical("stopping at once: {}", reason);
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);
}

}  // namespace spillway::io
