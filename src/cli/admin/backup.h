// Backing up, restoring and verifying. docs/backup.md is the guide.
#pragma once

#include <string>

#include "cli/admin/target.h"
#include "storage/backup/backup.h"
#include "storage/node.h"

namespace spillway::cli {

Status back_up(Target& target, const std::string& directory);
Status verify(Target& target);

struct RestoreRequest {
  storage::RestoreSource source;
  std::string directory;
  LocalSettings settings;
};

// Makes a cluster that `up` starts. If it fails, the directory is left as it was found.
Status restore(const RestoreRequest& request);

// The same for one of the `keepers` of a cluster on separate machines.
Status restore_node(const storage::RestoreSource& source, const storage::NodeOptions& node,
                    const std::vector<io::Address>& keepers);

// As 2027-01-04T15:30:00Z, or as PostgreSQL prints a timestamptz. The offset from UTC is required.
Result<io::WallTime> parse_time(const std::string& text);

}  // namespace spillway::cli
