#pragma once

#include "storage/common/backup_hooks.h"

namespace spillway::backup {

// With these in its options, a storage node can archive its log, and start from a restore.
const storage::BackupHooks& node_hooks();

// The same, for a directory that an earlier version may have written. Call it before the node is opened.
// `signed_head` gives what the node's witness holds.
std::unique_ptr<storage::BackupHooks> make_node_hooks(io::Environment& environment,
                                                      const std::string& node_directory, ClusterId cluster,
                                                      std::function<std::string()> signed_head);

}  // namespace spillway::backup
