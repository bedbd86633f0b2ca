#pragma once

#include <vector>

#include "base/ids.h"
#include "io/environment.h"

namespace spillway::log {

// Whether a majority of the storage nodes have heard from no writer or candidate for a lease's time.
// It changes nothing, and safety never depends on it: it only tells a standby when taking over would
// depose nobody who is still at work. Fails as unavailable if too few nodes answer to tell.
Result<bool> is_vacant(io::Environment& environment, ClusterId cluster, const std::vector<io::Address>& nodes,
                       io::Deadline deadline);

}  // namespace spillway::log
