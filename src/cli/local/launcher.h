// Starts and stops the processes of a local cluster. Only tasks may call it.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "cli/local/manifest.h"
#include "cluster/monitor/survey.h"

namespace spillway::cli {

class Launcher {
 public:
  Launcher(io::Environment& environment, const Manifest& manifest, bool trusts_disks = false)
      : environment_(environment), manifest_(manifest), trusts_disks_(trusts_disks) {}

  // Starts those that are not running, and waits until they answer. It does not wait for the
  // others, which may be frozen. If one exits instead, it says why, once the rest are up.
  Status start(const std::vector<cluster::NodeRecord>& nodes);
  // Until there is a primary with a majority of the storage nodes.
  Status wait_for_service(io::Duration time_limit);
  // A moment at most, so that a benchmark does not begin with nodes still missing.
  void let_settle();

 private:
  Status start_missing(const std::vector<cluster::NodeRecord>& nodes);
  Status check_started(const cluster::NodeRecord& node) const;
  Status poll(const std::vector<cluster::NodeRecord>& nodes, io::Duration time_limit,
              const std::function<Status(const cluster::Survey&)>& check);

  io::Environment& environment_;
  const Manifest& manifest_;
  const bool trusts_disks_;
  std::set<std::string> started_;
};

// Two clusters made with one --port have the same addresses and names, so one that is down would take
// the other's answers for its own.
Status check_no_other_cluster_answers(io::Environment& environment, const Manifest& manifest);

// Cleanly if they will, by force after a while. Kept pages go too.
Status stop_nodes(const Manifest& manifest, const std::vector<cluster::NodeRecord>& nodes);
// After all nodes have been stopped, since one that has lost its pid file is passed over.
Status check_nothing_runs(const Manifest& manifest);

}  // namespace spillway::cli
