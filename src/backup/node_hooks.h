#pragma once

#include "storage/common/backup_hooks.h"

namespace spillway::backup {

// With these in its options, a storage node can archive its log, and start from a restore.
const storage::BackupHooks& node_hooks();

// The same, for a directory that an earlier version may have written. Call it before the node is opened.
std::unique_ptr<storage::BackupHooks> make_node_hooks(io::Environment& environment,
                                                      const std::string& node_directory, ClusterId cluster);

}  // namespace spillway::backup
