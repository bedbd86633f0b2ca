#include "storage/node_process.h"

#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <filesystem>
#include <fstream>

#include "base/check.h"
#include "io/real/environment.h"

namespace spillway::bench {
namespace {

// The number after `label` in a file under /proc.
double proc_field(pid_t pid, std::string_view file, std::string_view label) {
  std::ifstream in(fmt::format("/proc/{}/{}", pid, file));
  for (std::string word; in >> word && word != label;) {
  }
  double value = 0;
  in >> value;
  return value;
}

void print_summary(const storage::Node& node) {
  const Metrics metrics(node);
  fmt::print("node {}: {} flushes, of which {} folds; {:.2f} disk reads for each of {} pages built\n",
             node.address(), metrics["store_flushes_total"], metrics["store_folds_total"],
             metrics["store_rebuild_disk_reads_total"] / std::max(1.0, metrics["store_rebuilds_total"]),
             metrics["store_rebuilds_total"]);
  std::fflush(stdout);
}

[[noreturn]] void run_node(const storage::NodeOptions& options, const std::vector<io::Address>& nodes) {
  sigset_t stop;
  sigemptyset(&stop);
  sigaddset(&stop, SIGTERM);
  sigprocmask(SIG_BLOCK, &stop, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGKILL);

  io::RealEnvironment environment({.workers = storage::Node::recommended_workers});
  CHECK_OK(environment.run([&] { return storage::Node::create(environment, options, nodes); }));
  const auto node = environment.run([&] { return storage::Node::start(environment, options); });
  CHECK_OK(node.status());
  int signal = 0;
  sigwait(&stop, &signal);
  print_summary(**node);
  _exit(0);
}

}  // namespace

NodeProcess::NodeProcess(const storage::NodeOptions& options, const std::vector<io::Address>& nodes)
    : directory_(options.directory), pid_(fork()) {
  CHECK(pid_ >= 0);
  if (pid_ == 0) run_node(options, nodes);
}

NodeProcess::~NodeProcess() {
  kill(pid_, SIGTERM);
  waitpid(pid_, nullptr, 0);
}

NodeProcess::Usage NodeProcess::usage() const {
  clockid_t clock = 0;
  timespec cpu{};
  CHECK(clock_getcpuclockid(pid_, &clock) == 0 && clock_gettime(clock, &cpu) == 0);
  return {.cpu_seconds = static_cast<double>(cpu.tv_sec) + static_cast<double>(cpu.tv_nsec) / 1e9,
          .peak_memory_bytes = proc_field(pid_, "status", "VmHWM:") * KiB,
          .read_bytes = proc_field(pid_, "io", "read_bytes:"),
          .written_bytes = proc_field(pid_, "io", "write_bytes:")};
}

uint64_t NodeProcess::disk_bytes() const {
  uint64_t bytes = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory_)) {
    struct stat file{};
    if (stat(entry.path().c_str(), &file) == 0) bytes += static_cast<uint64_t>(file.st_blocks) * S_BLKSIZE;
  }
  return bytes;
}

}  // namespace spillway::bench
