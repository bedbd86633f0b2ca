// ArchivedLog is the files of an archive that continue one backup: every node's copies of that log.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "backup/common/progress_meter.h"
#include "backup/rebuild/archived_lineage.h"
#include "backup/repository/archive_files.h"

namespace spillway::backup {

struct ArchivedLog {
  ClusterId cluster{};
  std::string name;                // For people.
  std::vector<ArchiveFile> files;  // Never empty, and in the order of their names.
  ArchivedLineage continuation;
  std::map<std::string, Status> unreadable_directories;  // By node.
  Status lost_server;                                    // Of several, it does without one.
  const Destination* archive = nullptr;
  const Repository* lost_repository = nullptr;
  log::TimelinePoint backup;
  io::WallTime until = io::WallTime::max();
  std::optional<log::TimelineId> wanted_timeline;
  std::vector<ArchiveFile> tails;
  io::WallTime listed_at;

  // A copy that was put back after `until` does not count: the log is the one that there was at that time.
  // It fails if the log has gone on in two ways, unless `wanted_timeline` lies on only one of them (R23).
  static Result<ArchivedLog> open(const Destination& archive, ClusterId cluster,
                                  const log::TimelinePoint& backup, const ShowProgress& show,
                                  io::WallTime until = io::WallTime::max(),
                                  std::optional<log::TimelineId> wanted_timeline = std::nullopt);

  // Finds the files that have been added since. It fails if they abandon log before `read_until`.
  Status list_again(Lsn read_until, const ShowProgress& show);

  // Those that may have the byte at `position`, by their names.
  std::span<const ArchiveFile> files_around(Lsn position) const;
  // Without what the file has beyond the end of its timeline.
  Result<ArchiveExcerpt> read(const ArchiveFile& file, ArchiveQuery query) const;
  // How far the file goes, without its records. One that cannot be read goes nowhere.
  Result<ArchiveExcerpt> probe(const ArchiveFile& file, const ArchiveQuery& query) const;
  // The most that any keeper held beyond the end of the archive, where the query begins, when it had no
  // writer. Each commit in it was acknowledged or is of unknown fate, so it is right to restore if no writer
  // followed.
  Result<ArchiveExcerpt> read_unconfirmed_tail(const ArchiveQuery& query) const;
};

}  // namespace spillway::backup
