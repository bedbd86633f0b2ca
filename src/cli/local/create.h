// Making a new cluster on this machine. Only tasks may call these.
#pragma once

#include "cli/local/manifest.h"
#include "io/environment.h"

namespace spillway::cli {

// Refuses a directory that holds anything but the mark of a restore, and ports that are taken.
Status check_room_for_cluster(io::Environment& environment, const Manifest& manifest);

// Writes the secrets and an empty database, and last of all the manifest, which makes it a cluster.
// With a `start`, the storage nodes' directories already hold the pages up to there.
Status create_cluster(io::Environment& environment, const Manifest& manifest, Lsn start = {});

}  // namespace spillway::cli
