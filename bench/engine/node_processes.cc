#include "node_processes.h"

#include <filesystem>

#include "base/check.h"

namespace spillway::bench {
namespace {

constexpr ClusterId cluster{1};
constexpr size_t storage_nodes = 3;
constexpr uint64_t slow_pages_per_second = 30'000;

}  // namespace

NodeProcesses::NodeProcesses(const ClusterShape& shape)
    : directory_(shape.directory), options_{.cluster = cluster} {
  CHECK(std::filesystem::create_directories(directory_));
  uint16_t port = shape.first_port;
  for (size_t index = 0; index < storage_nodes; ++index) {
    options_.storage_nodes.push_back({"127.0.0.1", port++});
  }
  for (const io::Address& address : options_.storage_nodes) {
    const storage::NodeOptions options{
        .cluster = cluster,
        .listen = address,
        .directory = fmt::format("{}/{}", directory_, address.port),
        .log_limit_bytes = shape.log_limit_bytes,
        .slow_pages_per_second = shape.slow_storage ? slow_pages_per_second : 0};
    storage_.add_storage_node(options, options_.storage_nodes);
  }
  for (size_t index = 0; index < shape.memory_nodes; ++index) {
    const memory::NodeOptions options{
        {"127.0.0.1", port++}, cluster, shape.remote_bytes / shape.memory_nodes};
    options_.memory_nodes.push_back(
        {fmt::format("memory-{}", index), options.listen, options.capacity_bytes});
    memory_.add_memory_node(options);
  }
}

NodeProcesses::~NodeProcesses() {
  storage_.stop();
  std::filesystem::remove_all(directory_);
}

}  // namespace spillway::bench
