#include "io/real/environment.h"

#include <spdlog/spdlog.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>

#include "base/check.h"
#include "io/real/disk.h"
#include "io/real/network.h"
#include "io/real/worker_thread.h"

namespace spillway::io {
namespace {

// The usual soft limit, 1,024, is far below our 5,000 connections.
void allow_many_open_files() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

RealEnvironment::RealEnvironment(const RealOptions& options)
    : credentials_(options.credentials), network_(make_tcp_network()), disk_(make_file_system_disk()) {
  CHECK(options.workers > 0);
  allow_many_open_files();
  for (size_t index = 0; index < options.workers; ++index) {
    Seat seat{.longest_spin = options.longest_spin};
    if (index < options.worker_cores.size()) seat.core = options.worker_cores[index];
    threads_.push_back(std::make_unique<WorkerThread>(*this, index, options.thread_name, seat));
  }
}

// All stop before any is destroyed, since one may still be ringing another's doorbell.
RealEnvironment::~RealEnvironment() {
  for (const auto& thread : threads_) thread->stop();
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
  return {.id = getpid(), .resident_bytes = resident_pages * getpagesize()};
}

Worker& RealEnvironment::worker(size_t index) { return threads_[index]->worker(); }

void RealEnvironment::halt(const Status& reason) {
  spdlog::critical("stopping at once: {}", reason);
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);
}

}  // namespace spillway::io
