// Before 0.4.0 a keeper kept no list of backups, so it cannot tell a new archive of those from then.
#pragma once

#include "base/ids.h"
#include "io/environment.h"

namespace spillway::backup {

// No backup that an earlier version took ends after this position. Call it before the keeper first saves its
// control file. The answer is kept for later starts.
Lsn end_of_unrecorded_backups(io::Environment& environment, const std::string& node_directory,
                              ClusterId cluster);

}  // namespace spillway::backup
