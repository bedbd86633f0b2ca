// A cluster that was created without a master key becomes encrypted when its last plain storage node has been
// replaced. The primary sees that moment, and tells every storage node, which remembers it.
#pragma once

#include "io/environment.h"
#include "spillway/database.h"

namespace spillway::cluster {

// Returns when the task is cancelled.
void watch_encryption(io::Environment& environment, ClusterId cluster, const Database& database);

}  // namespace spillway::cluster
