#pragma once

#include <vector>

#include "base/ids.h"
#include "io/environment.h"
#include "log/protocol/lineage.h"

namespace spillway::storage {

struct LogEnd {
  Lsn durable{};
  // After every commit that has been acknowledged. It becomes durable too, unless the writer fails.
  Lsn synced{};
  log::Lineage lineage;
  std::vector<io::Address> keepers;  // Those of the members that answered.
  std::vector<io::Address> members;  // All that vote.
};

// For tools. It needs a majority of the keepers, and changes nothing. Some of `keepers` may have been
// replaced while a backup ran, so it also asks those that the others name.
Result<LogEnd> find_end_of_log(io::Environment& environment, ClusterId cluster,
                               const std::vector<io::Address>& keepers);

// The true time lies between these, unless two clocks are wrong. They differ only if two were all there was.
struct TimeBounds {
  io::WallTime earliest;  // Two clocks have reached it.
  io::WallTime latest;
};

// Our clock counts only beside a lone keeper's, as it may be the same as one of theirs. It fails as
// unavailable unless two answer or there is only one.
Result<TimeBounds> read_keepers_clocks(io::Environment& environment, ClusterId cluster,
                                       const std::vector<io::Address>& keepers);

}  // namespace spillway::storage
