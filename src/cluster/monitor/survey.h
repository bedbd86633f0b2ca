// Asks all nodes at once how they are. It takes no longer than its deadline, whatever is frozen.
#pragma once

#include <string>
#include <vector>

#include "cluster/monitor/node_status.h"
#include "cluster/registry/node_record.h"

namespace spillway::cluster {

struct Finding {
  NodeRecord record;
  NodeStatus status;
  bool is_primary = false;

  std::string role() const;
  bool is_well() const { return status.state == NodeState::up && status.trouble.empty(); }
};

struct Survey {
  std::vector<Finding> nodes;  // Databases, storage nodes, memory nodes, etcd.

  // Null if nobody leads.
  const Finding* primary() const;
  // There is a primary, and a majority of the storage nodes are up and vote.
  bool is_serving() const;
};

Survey take_survey(io::Environment& environment, const std::vector<NodeRecord>& nodes, io::Deadline deadline);

// As `spillway status --json` prints it, except for what only that command knows.
Json describe(const Survey& survey);

}  // namespace spillway::cluster
