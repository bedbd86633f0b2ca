#include "storage/testing/cluster.h"

#include "base/testing/status_matchers.h"
#include "log/protocol/membership.h"

namespace spillway::storage {
namespace {

// Below the range from which the kernel gives ports to outgoing connections, so that none takes the
// port of a node that has been stopped.
io::Address free_address(io::Environment& environment, const std::string& host, const log::Members& taken) {
  for (;;) {
    const io::Address address{host, static_cast<uint16_t>(12000 + environment.random() % 20000)};
    if (!log::includes(taken, address) && environment.network().listen(address).ok()) return address;
  }
}

}  // namespace

TestCluster::TestCluster(io::Environment& environment, std::string directory, TestClusterOptions options)
    : environment_(environment),
      directory_(std::move(directory)),
      options_(std::move(options)),
      id_(ClusterId{environment.random()}),
      nodes_(options_.nodes) {
  while (addresses_.size() < nodes_.size()) {
    addresses_.push_back(free_address(environment, options_.host, addresses_));
  }
  for (size_t index = 0; index < nodes_.size(); ++index) {
    CHECK_OK(Node::create(environment, node_options(index), addresses_));
    start(index);
  }
}

NodeOptions TestCluster::node_options(size_t index) const {
  return {.cluster = id_,
          .listen = addresses_[index],
          .directory = fmt::format("{}/storage-{}", directory_, index),
          .log_limit_bytes = options_.log_limit_bytes,
          .timing = options_.timing};
}

void TestCluster::start(size_t index) {
  nodes_[index] = must(Node::start(environment_, node_options(index)));
}

}  // namespace spillway::storage
