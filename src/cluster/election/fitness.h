// Fitness is the one test of whether a database node could lead: the keepers that it reaches could elect it,
// and it reaches a copy of every page. `status`, a switchover and a failover all go by it. Only tasks of one
// worker may call it.
#pragma once

#include <string>

#include "cluster/election/election.h"
#include "storage/placement/placement.h"

namespace spillway::cluster {

class Fitness {
 public:
  Fitness(io::Environment& environment, ClusterId cluster, Election& election,
          const storage::SharedPlacement& latest_placement)
      : environment_(environment), cluster_(cluster), election_(election), placement_(latest_placement) {}

  // Asks the storage nodes now.
  Status check();
  // The half that applies to a primary. Until the pages are spread it passes, since every keeper has them
  // all.
  Status check_reaches_pages(const storage::SharedPlacement& placement, io::Deadline deadline) const;
  // For a standby. It repeats the test until it is cancelled.
  void watch();
  // Empty unless that has failed twice in a row.
  std::string trouble() const;

 private:
  Status check_within(io::Duration limit);

  io::Environment& environment_;
  const ClusterId cluster_;
  Election& election_;
  const storage::SharedPlacement& placement_;  // Null until a primary has told it.
  Status last_outcome_;
  size_t failures_in_a_row_ = 0;
};

}  // namespace spillway::cluster
