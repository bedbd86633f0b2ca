// Three storage nodes and a memory node inside the example's own process, so that it needs nothing
// set up. A real program is given the addresses of `spillway storage` and `spillway memory` instead.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "memory/node.h"
#include "spillway/database.h"
#include "storage/node.h"

struct LocalCluster {
  spillway::Status start(spillway::io::Environment& environment, const std::string& directory) {
    using namespace spillway;
    const io::Address any_port{"127.0.0.1", 0};
    options.cluster = ClusterId{environment.random()};
    options.temporary_directory = directory;

    ASSIGN_OR_RETURN(memory_node, memory::Node::start(environment, {any_port, options.cluster, 64 * MiB}));
    options.memory_nodes = {{"memory", memory_node->address(), 64 * MiB}};

    // Storage nodes must know each other's addresses beforehand, so their ports are held until then.
    std::vector<std::unique_ptr<io::Listener>> ports(3);
    for (std::unique_ptr<io::Listener>& port : ports) {
      ASSIGN_OR_RETURN(port, environment.network().listen(any_port));
      options.storage_nodes.push_back(port->address());
    }
    for (std::unique_ptr<io::Listener>& port : ports) {
      const storage::NodeOptions node{.cluster = options.cluster,
                                      .listen = port->address(),
                                      .directory = fmt::format("{}/{}", directory, port->address().port),
                                      .log_limit_bytes = 64 * MiB};
      RETURN_IF_ERROR(storage::Node::create(environment, node, options.storage_nodes));
      port.reset();
      ASSIGN_OR_RETURN(storage_nodes.emplace_back(), storage::Node::start(environment, node));
    }
    return {};
  }

  spillway::DatabaseOptions options;
  std::unique_ptr<spillway::memory::Node> memory_node;
  std::vector<std::unique_ptr<spillway::storage::Node>> storage_nodes;
};
