#include "processes.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <fstream>

#include "base/check.h"
#include "io/real/environment.h"

namespace spillway::bench {
namespace {

// `start` returns a Result that holds the running node.
template <typename Start, typename AtEnd>
pid_t fork_node(const io::RealOptions& options, Start start, AtEnd at_end) {
  const pid_t child = fork();
  CHECK(child >= 0);
  if (child != 0) return child;

  sigset_t stop;
  sigemptyset(&stop);
  sigaddset(&stop, SIGTERM);
  sigprocmask(SIG_BLOCK, &stop, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGKILL);

  io::RealEnvironment environment(options);
  const auto node = environment.run([&] { return start(environment); });
  CHECK_OK(node.status());
  int signal = 0;
  sigwait(&stop, &signal);
  at_end(**node);
  _exit(0);
}

}  // namespace

void ChildNodes::add_memory_node(const memory::NodeOptions& options) {
  const auto start = [&](io::Environment& environment) { return memory::Node::start(environment, options); };
  ids_.push_back(fork_node({.thread_name = "memory"}, start, [](const memory::Node&) {}));
}

void ChildNodes::add_storage_node(const storage::NodeOptions& options,
                                  const std::vector<io::Address>& members,
                                  const std::function<void(const storage::Node&)>& at_end) {
  const auto start = [&](io::Environment& environment) {
    CHECK_OK(storage::Node::create(environment, options, members));
    return storage::Node::start(environment, options);
  };
  ids_.push_back(fork_node({.workers = storage::Node::recommended_workers, .thread_name = "storage"}, start,
                           [&](const storage::Node& node) {
                             if (at_end) at_end(node);
                           }));
}

void ChildNodes::stop() {
  for (const pid_t child : std::exchange(ids_, {})) {
    kill(child, SIGTERM);
    waitpid(child, nullptr, 0);
  }
}

double cpu_seconds(const std::vector<pid_t>& processes) {
  double seconds = 0;
  for (const pid_t process : processes) {
    clockid_t clock{};
    timespec used{};
    CHECK(clock_getcpuclockid(process, &clock) == 0 && clock_gettime(clock, &used) == 0);
    seconds += static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
  }
  return seconds;
}

uint64_t peak_resident_bytes(const std::vector<pid_t>& processes) {
  uint64_t peak_kib = 0;
  for (const pid_t process : processes) {
    peak_kib = std::max(peak_kib, proc_field(process, "status", "VmHWM:"));
  }
  return peak_kib * KiB;
}

uint64_t proc_field(pid_t process, std::string_view file, std::string_view label) {
  std::ifstream in(fmt::format("/proc/{}/{}", process, file));
  for (std::string word; in >> word && word != label;) {
  }
  uint64_t value = 0;
  in >> value;
  return value;
}

}  // namespace spillway::bench
