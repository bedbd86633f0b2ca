#pragma once

#include <vector>

#include "io/environment.h"
#include "storage/placement/placement.h"
#include "storage/repair/peers.h"

namespace spillway::backup {

// Which page stores there are, and what each of them holds.
struct StoreSurvey {
  struct Store {
    io::Address address;
    storage::ShardSet assigned;  // The shards of which it counts as a holder.
    Status failure;              // Why it has given no list, if it has not.
    storage::ExtentList list;
  };

  std::vector<Store> stores;
  std::vector<io::Address> awaited;  // They are lost, and may have no shards left (L4).
};

// Only what the placement says, as of `position` or later. No store is asked for its list.
Result<StoreSurvey> find_holders(io::Environment& environment, ClusterId cluster,
                                 const std::vector<io::Address>& keepers, Lsn position, io::Deadline deadline,
                                 const storage::Peers::Vet& vet);

// Asks all stores at once, and each until `deadline`, but at least once. A store that answers has applied
// the log up to `position`.
Result<StoreSurvey> survey_stores(io::Environment& environment, ClusterId cluster,
                                  const std::vector<io::Address>& keepers, Lsn position,
                                  io::Deadline deadline, const storage::Peers::Vet& vet = nullptr);

}  // namespace spillway::backup
