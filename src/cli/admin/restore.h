// Making a new cluster from a backup. If either call fails, its directory is left as it was found.
#pragma once

#include <string>

#include "backup/restore.h"
#include "cli/local/manifest.h"
#include "storage/node.h"

namespace spillway::cli {

struct RestoreRequest {
  backup::RestoreSource source;
  std::string directory;
  LocalSettings settings;
  Access access;  // To backup servers.
};

// Makes a cluster that `up` starts.
Status restore(const RestoreRequest& request);

// The storage nodes of a new cluster on separate machines.
struct RestoredFleet {
  std::vector<io::Address> keepers;
  std::vector<io::Address> stores;  // Those that keep no log.
  std::vector<std::string> zones;   // None, or one for each keeper and then one for each store.
};

// Makes the directory of one of those nodes.
Status restore_node(const Access& access, const backup::RestoreSource& source,
                    const storage::NodeOptions& node, const RestoredFleet& fleet);

}  // namespace spillway::cli
