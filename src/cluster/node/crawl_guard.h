// CrawlGuard replaces a primary that is slow but not dead (N2). Such a one keeps its lease, so no standby
// would ever take over by itself. It runs on every database node. Any thread may call it.
//   CG1. No step waits behind a client's work, so the time does not depend on the load. It decides on the
//        reserved worker, and the primary does not step down first: the successor fences it, as in a
//        failover.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/latch.h"
#include "cluster/election/crawl_policy.h"
#include "cluster/election/processor_watch.h"
#include "cluster/node/control.h"
#include "cluster/registry/node_record.h"

namespace spillway::cluster {

class CrawlGuard {
 public:
  CrawlGuard(io::Environment& environment, ClusterId cluster, std::function<double()> simulated_share);

  // In order of preference. None unless this node leads.
  void set_standbys(std::vector<NodeRecord> standbys);
  // A standby's answer to ControlKind::trial.
  Result<std::string> stand_trial();
  std::string trouble() const { return processor_.trouble(); }

 private:
  void watch();
  std::vector<NodeRecord> standbys() const;
  double find_challenger(double own_share);
  Status appoint_challenger();
  Result<std::string> ask(const NodeRecord& standby, ControlKind kind, io::Duration limit);

  io::Environment& environment_;
  const ClusterId cluster_;
  ProcessorWatch processor_;
  NodeRecord challenger_;  // The standby that last outdid this node.
  mutable Latch latch_;    // For the next two.
  CrawlPolicy policy_;
  std::vector<NodeRecord> standbys_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::cluster
