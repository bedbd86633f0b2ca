#include "node_processes.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <filesystem>
#include <fstream>

#include "base/check.h"
#include "io/real/environment.h"
#include "memory/node.h"
#include "storage/node.h"

namespace spillway::bench {
namespace {

constexpr ClusterId cluster{1};
constexpr size_t storage_nodes = 3;
constexpr uint64_t slow_pages_per_second = 30'000;

// `start` returns a Result that holds the running node.
template <typename Start>
pid_t fork_node(const io::RealOptions& options, Start start) {
  const pid_t child = fork();
  CHECK(child >= 0);
  if (child != 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  io::RealEnvironment environment(options);
  environment.run([&] {
    const auto node = start(environment);
    CHECK_OK(node.status());
    io::sleep_until(io::no_deadline).ignore();
  });
  _exit(1);
}

}  // namespace

NodeProcesses::NodeProcesses(const ClusterShape& shape)
    : directory_(shape.directory), options_{.cluster = cluster} {
  CHECK(std::filesystem::create_directories(directory_));
  uint16_t port = shape.first_port;
  for (size_t index = 0; index < storage_nodes; ++index)
    options_.storage_nodes.push_back({"127.0.0.1", port++});
  for (const io::Address& address : options_.storage_nodes) {
    const storage::NodeOptions options{
        .cluster = cluster,
        .listen = address,
        .directory = fmt::format("{}/{}", directory_, address.port),
        .log_limit_bytes = shape.log_limit_bytes,
        .slow_pages_per_second = shape.slow_storage ? slow_pages_per_second : 0};
    storage_.push_back(
        fork_node({storage::Node::recommended_workers, "storage"}, [&](io::Environment& environment) {
          CHECK_OK(storage::Node::create(environment, options, options_.storage_nodes));
          return storage::Node::start(environment, options);
        }));
  }
  for (size_t index = 0; index < shape.memory_nodes; ++index) {
    const memory::NodeOptions options{
        {"127.0.0.1", port++}, cluster, shape.remote_bytes / shape.memory_nodes};
    options_.memory_nodes.push_back(
        {fmt::format("memory-{}", index), options.listen, options.capacity_bytes});
    memory_.push_back(fork_node({1, "memory"}, [&](io::Environment& environment) {
      return memory::Node::start(environment, options);
    }));
  }
}

NodeProcesses::~NodeProcesses() {
  for (const std::vector<pid_t>* children : {&storage_, &memory_}) {
    for (const pid_t child : *children) {
      kill(child, SIGKILL);
      waitpid(child, nullptr, 0);
    }
  }
  std::filesystem::remove_all(directory_);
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
  uint64_t most_kib = 0;
  for (const pid_t process : processes) {
    std::ifstream status(fmt::format("/proc/{}/status", process));
    std::string word;
    uint64_t kib = 0;
    while (status >> word && word != "VmHWM:") {
    }
    if (status >> kib) most_kib = std::max(most_kib, kib);
  }
  return most_kib * KiB;
}

}  // namespace spillway::bench
