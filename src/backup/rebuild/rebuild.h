// Builds pages from a backup, and perhaps an archive, in two passes. The first sorts all redo by extent. The
// second builds the extents side by side, each from its piece and its own redo. So every page is read once
// and written once, whatever happened to it in between.
//   RB1. If a shard is in several parts, the redo of any of them serves for the pieces of all, as far back as
//        it goes without a gap. So what is damaged or out of reach in one is taken from another.
#pragma once

#include "backup/rebuild/archive_reader.h"
#include "backup/repository/catalog.h"

namespace spillway::backup {

struct RebuildOptions {
  storage::ShardSet shards;
  const Destination* archive = nullptr;  // If there is one, its log is applied as well, up to `target`.
  RecoveryTarget target;
  std::string temporary_directory;
  uint64_t redo_memory_bytes = 256 * MiB;
  size_t extents_at_once = 1;
};

// The state of the database that the pages show.
struct RestorePoint {
  Lsn position{};
  io::WallTime as_of;
  log::TimelineId timeline{};
  std::string signed_head;               // That of the label. Later ones are in the pages.
  bool is_of_separate_machines = false;  // Likewise.
};

// Is given the image of each page by its slot, or an empty one. Tasks on several workers call it at once.
using TakeExtent =
    absl::FunctionRef<Status(storage::ExtentId extent, const std::vector<std::string>& images)>;

// The `parts` are those that have the wanted shards, or all of them.
Result<RestorePoint> rebuild_pages(io::Environment& environment, const std::vector<BackupPart>& parts,
                                   const RebuildOptions& options, TakeExtent take, const ShowProgress& show);

}  // namespace spillway::backup
