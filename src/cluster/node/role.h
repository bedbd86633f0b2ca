// What one process does in a cluster: it is a storage node, a memory node, a database node or a gateway.
// A role is made, called and destroyed by tasks of one worker, so it needs no locks of its own.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "cluster/monitor/node_status.h"
#include "cluster/registry/roster.h"
#include "io/channel/channel_server.h"
#include "io/environment.h"

namespace spillway::cluster {

// What every node is told.
struct NodeSettings {
  ClusterId cluster{};
  std::vector<io::Address> etcd;
  NodeRecord self;
  std::string monitor_token;  // Empty if the monitoring port asks for none.
};

class Role {
 public:
  virtual ~Role() = default;

  // Neither suspends.
  virtual NodeStatus status() const = 0;
  virtual void report(MetricsVisitor& visitor) const = 0;

  // The port at which other nodes call it.
  virtual io::ChannelServer& server() const = 0;

  // Of a storage node.
  virtual NodeId id() const { return no_node; }
  // False if it is a storage node without a log, and does not know that it holds shards.
  virtual bool is_in_use() const { return true; }

  // The whole cluster, if this role knows it. Such a node serves the status page.
  virtual std::vector<NodeRecord> known_nodes() const { return {}; }

  // Before a planned stop: passes on whatever another node can do instead.
  virtual void retire() {}

  // For drills: what a stalled disk does to a storage node.
  virtual void set_flusher_paused(bool /*paused*/) {}
};

}  // namespace spillway::cluster
