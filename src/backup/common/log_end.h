#pragma once

#include <vector>

#include "base/ids.h"
#include "io/environment.h"
#include "log/protocol/lineage.h"
#include "page/tick.h"

namespace spillway::backup {

struct LogEnd {
  Lsn durable{};
  // After every commit that has been acknowledged. It becomes durable too, unless the writer fails.
  Lsn synced{};
  log::Lineage lineage;
  std::vector<io::Address> keepers;  // Those of the members that answered.
  std::vector<io::Address> members;  // All that vote.
  page::ClusterTime cluster_time;    // Of the latest tick.
  io::WallTime latest_time;          // The true time was no later, unless two clocks are wrong.

  log::TimelinePoint point() const { return lineage.point_at(synced); }
};

// For tools. It needs a majority of the keepers, and changes nothing. Some of `keepers` may have been
// replaced while a backup ran, so it also asks those that the others name.
Result<LogEnd> find_end_of_log(io::Environment& environment, ClusterId cluster,
                               const std::vector<io::Address>& keepers);

}  // namespace spillway::backup
