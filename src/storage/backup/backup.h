// Taking a backup is seeding one more page store: it copies the extents from the running stores while
// it follows the log, and then stops at one position. docs/backup.md explains it. Only tasks may call these.
//   B1. A backup has every transaction that was acknowledged before it began, and all or none of each other.
//   B2. A restore checks every byte, and gives the pages to a new cluster, whose log begins where they end.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "storage/backup/backup_files.h"

namespace spillway::storage {

struct BackupOptions {
  ClusterId cluster{};
  std::vector<io::Address> keepers;
  std::string directory;  // Missing or empty.
  Layout layout;
};

Result<BackupLabel> take_backup(io::Environment& environment, const BackupOptions& options,
                                const ShowProgress& show);

struct RestoreSource {
  std::string backup;
  // If not empty, the log in this archive is applied as well, up to `until`.
  std::string archive;
  io::WallTime until = io::WallTime::max();
};

struct RestoreOptions {
  RestoreSource source;
  ClusterId new_cluster{};
  std::vector<std::string> store_directories;  // Each gets all the pages.
};

struct Restored {
  Lsn position{};
  io::WallTime as_of;
};

// After a failure, the directories hold nothing of use.
Result<Restored> restore_pages(io::Environment& environment, const RestoreOptions& options,
                               const ShowProgress& show);

// As 2027-01-04T15:30:00.250Z.
std::string format_time(io::WallTime time);

}  // namespace spillway::storage
