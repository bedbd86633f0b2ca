// When a page may have been released, as far as the keepers remember.
//   RL1. A node outlives its tree only if a release has cut it off. Until then the tree leads to it, or has a
//        quarantined page above it, which keeps the tree from being destroyed and its root from being reused.
//   RL2. A release, in every version, has an epoch of its own and writes one group in it. So an epoch with no
//        group, or with several, was none. Where the keepers cannot tell, it counts as one.
#pragma once

#include <vector>

#include "io/environment.h"
#include "log/protocol/epoch_history.h"
#include "log/protocol/lineage.h"

namespace spillway::storage {

struct PastReleases {
  Lsn known_since = max_lsn;
  std::vector<Lsn> ends;  // Ascending.

  // For a node of that version: a position up to which its root cannot have gone to another tree (RL1).
  Lsn keeps_its_root_until(Lsn version) const;
};

PastReleases find_past_releases(io::Environment& environment, ClusterId cluster,
                                const std::vector<io::Address>& keepers, const log::EpochHistory& epochs,
                                const log::Lineage& lineage);

}  // namespace spillway::storage
