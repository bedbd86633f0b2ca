// CrawlGuard replaces a primary that is slow but not dead (N2). Such a one keeps its lease, so no standby
// would ever take over by itself. It runs on every database node. Only tasks of the worker that made it may
// call it.
// On a node that crawls under load, a handshake takes a second. So connections are opened side by side.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cluster/election/crawl_policy.h"
#include "cluster/election/processor_watch.h"
#include "cluster/registry/node_record.h"

namespace spillway::cluster {

class CrawlGuard {
 public:
  struct Node {
    std::function<std::vector<NodeRecord>()> standbys;  // None unless this node leads.
    std::function<Result<std::string>(const NodeRecord& successor)> hand_over;
  };

  CrawlGuard(io::Environment& environment, ClusterId cluster, Node node);

  // A standby's answer to ControlKind::trial.
  Result<std::string> stand_trial();
  std::string trouble() const { return processor_.trouble(); }

 private:
  void watch();

  io::Environment& environment_;
  const ClusterId cluster_;
  const Node node_;
  ProcessorWatch processor_;
  CrawlPolicy policy_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::cluster
