// TestCluster is a new cluster of real storage nodes inside the caller's process, for the tests of
// higher layers. It runs on a real or a simulated Environment, and is made and destroyed in a task.
//   TestCluster storage(environment, directory);
//   auto writer = must(log::Writer::take_over(environment, storage.writer_options(), io::after(10s)));
//   PageClient pages(environment, storage.id(), storage.addresses());
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "log/writer/writer.h"
#include "storage/node.h"

namespace spillway::storage {

struct TestClusterOptions {
  size_t nodes = 3;
  uint64_t log_limit_bytes = 64 * MiB;
  // In a simulation, the name of the machine.
  std::string host = "127.0.0.1";
  // A short lease, since a writer that follows a crashed one has to wait it out.
  log::Timing timing{.lease = std::chrono::milliseconds(300), .heartbeat = std::chrono::milliseconds(20)};
};

class TestCluster {
 public:
  TestCluster(io::Environment& environment, std::string directory, TestClusterOptions options = {});

  ClusterId id() const { return id_; }
  const std::vector<io::Address>& addresses() const { return addresses_; }
  log::WriterOptions writer_options() const {
    return {.cluster = id_, .nodes = addresses_, .timing = options_.timing};
  }

  Node& node(size_t index) { return *nodes_[index]; }
  void stop(size_t index) { nodes_[index].reset(); }
  void start(size_t index);

 private:
  NodeOptions node_options(size_t index) const;

  io::Environment& environment_;
  const std::string directory_;
  const TestClusterOptions options_;
  const ClusterId id_;
  std::vector<io::Address> addresses_;
  std::vector<std::unique_ptr<Node>> nodes_;
};

}  // namespace spillway::storage
