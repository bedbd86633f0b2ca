// An archive records the directories that its cluster has been backed up to, so that expiry finds every
// backup that needs its log. Each keeper writes one small file for each:
// <archive>/<cluster>.backups-<checksum of the content>-<node>, which holds the directory's Location.
#pragma once

#include <set>

#include "backup/repository/repository.h"

namespace spillway::backup {

inline constexpr std::string_view backup_directory_infix = ".backups-";

// On every server. It fails if any has not taken it.
Status record_backup_directory(const Destination& archive, ClusterId cluster, const io::Address& node,
                               const std::string& location);

// It fails if all copies of a record are damaged.
Result<std::set<std::string>> read_backup_directories(const Destination& archive, ClusterId cluster);

// The Location of that directory on the same machines as `location`, in a form that holds for any process.
std::string absolute_location(const std::string& location, const std::string& directory);

}  // namespace spillway::backup
