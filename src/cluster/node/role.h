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
#include "memory/segment.h"

namespace spillway::cluster {

// What a role has from the one that it replaces in the same process, which may be of another release.
struct Bequest {
  bool follows_a_switch = false;
  bool is_heir = false;  // That, or the last program has ended in its trial.
  std::string state;
  std::shared_ptr<memory::Segment> memory;  // Also after the last program has crashed in its trial.
};

// What every node is told.
struct NodeSettings {
  ClusterId cluster{};
  std::vector<io::Address> etcd;
  NodeRecord self;
  std::string monitor_token;  // Empty if the monitoring port asks for none.
  Bequest bequest;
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

  // ---- For a switch to another program, in this order (upgrader.h).
  // While it still serves, and although the order may never come.
  virtual void get_ready_to_switch(io::Deadline /*deadline*/) {}
  // It leads no more from now on. True if it did, and its successor is to.
  virtual bool step_aside() { return false; }
  virtual std::shared_ptr<memory::Segment> memory_to_bequeath() const { return nullptr; }
  // The last call. Nothing that the process does afterwards bears on the next program.
  virtual std::string bequeath() { return ""; }
  // Of the successor. It does not lead while other nodes are still switching, for a moment at most.
  virtual bool awaits_others() const { return false; }
  virtual void note_others_have_switched() {}

  // For drills: what a stalled disk does to a storage node.
  virtual void set_flusher_paused(bool /*paused*/) {}
};

}  // namespace spillway::cluster
