// A gateway as a node: it is shown like the others, and learns from etcd where the database nodes are.
// It shares all its ports, so that its successor can start at the same addresses before it stops.
#pragma once

#include <memory>
#include <vector>

#include "cluster/node/role.h"
#include "gateway/options.h"

namespace spillway::cluster {

struct GatewaySettings {
  gateway::Options options;            // The role fills in the cluster, the address and the database nodes.
  std::vector<io::Address> databases;  // Beside those that etcd lists.
};

Result<std::unique_ptr<Role>> start_gateway_role(io::Environment& environment, const NodeSettings& node,
                                                 const GatewaySettings& settings);

}  // namespace spillway::cluster
