// Asks all nodes at once how they are. It takes no longer than its deadline, whatever is frozen.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/monitor/node_status.h"
#include "cluster/registry/node_record.h"
#include "io/rights.h"

namespace spillway::cluster {

struct Finding {
  NodeRecord record;
  NodeStatus status;
  bool is_primary = false;

  std::string role() const;
  bool is_well() const { return status.state == NodeState::up && status.trouble.empty(); }
  bool tells_of_its_disk() const {
    return status.state != NodeState::down &&
           (record.kind == NodeKind::storage || record.kind == NodeKind::database);
  }
};

enum class ClusterHealth : uint8_t { not_serving, degraded, healthy };

NLOHMANN_JSON_SERIALIZE_ENUM(ClusterHealth, {{ClusterHealth::not_serving, "not-serving"},
                                             {ClusterHealth::degraded, "degraded"},
                                             {ClusterHealth::healthy, "healthy"}})

struct Survey {
  std::vector<Finding> nodes;      // Databases, gateways, storage, memory, etcd. None that was removed.
  bool is_listed_by_etcd = false;  // Then it should have all nodes that the primary knows.

  // Null if nobody leads.
  const Finding* primary() const;
  // There is a primary, and a majority of the storage nodes are up and vote.
  bool is_serving() const;
  // Null if there is none.
  const Finding* find(const std::string& name) const;
  std::vector<Order> orders() const;
  // What is outstanding in the cluster as a whole, each as a sentence without its full stop (R14).
  std::vector<std::string> outstanding_work() const;
  // A sentence for each session that keeps others waiting.
  std::vector<std::string> blockages() const;
  ClusterHealth health() const;
};

// Weighs what the nodes say of themselves against what the primary sees of them.
Survey survey_of(std::vector<Finding> answers);
// Given their cluster, it takes no node of another for one of them. With a secret it then asks only over channels.
// Without one it does so where the monitoring port is slow, as under a flood, or demands a token.
Survey take_survey(io::Environment& environment, const std::vector<NodeRecord>& nodes, io::Deadline deadline,
                   std::optional<ClusterId> cluster = std::nullopt);
// Whether a node of that name runs there.
bool is_running(io::Environment& environment, ClusterId cluster, const NodeRecord& node,
                io::Deadline deadline);
// The answers that came in time. It never uses HTTP, where anybody may answer in a node's place.
std::vector<Finding> ask_over_channels(io::Environment& environment, ClusterId cluster,
                                       const std::vector<NodeRecord>& nodes, io::Deadline deadline);
// It answers each caller with one message, which is the text of a NodeStatus.
io::Service status_service_of(NodeKind kind);

// As `spillway status --json` prints it, except for what only that command knows.
Json describe(const Survey& survey);

}  // namespace spillway::cluster
