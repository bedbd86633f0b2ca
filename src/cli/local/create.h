// Making a new cluster on this machine. Only tasks may call these.
#pragma once

#include "cli/local/manifest.h"
#include "io/environment.h"

namespace spillway::cli {

// Refuses a directory that holds anything, and ports that are taken.
Status check_room_for_cluster(io::Environment& environment, const Manifest& manifest);

// Writes the secrets and an empty database, and last of all the manifest, which makes it a cluster.
Status create_cluster(io::Environment& environment, const Manifest& manifest);

}  // namespace spillway::cli
