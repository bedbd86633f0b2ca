#pragma once

#include "storage/common/backup_hooks.h"

namespace spillway::backup {

// With these in its options, a storage node can archive its log, and start from a restore.
const storage::BackupHooks& node_hooks();

}  // namespace spillway::backup
