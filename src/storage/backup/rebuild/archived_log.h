// ArchivedLog is the files of an archive that continue one backup: every node's copies of that log.
#pragma once

#include <map>
#include <span>

#include "storage/backup/common/progress_meter.h"
#include "storage/backup/rebuild/archive_notes.h"
#include "storage/backup/rebuild/archived_lineage.h"
#include "storage/backup/repository/archive_files.h"

namespace spillway::storage {

struct ArchivedLog {
  ClusterId cluster{};
  std::string name;                // For people.
  std::vector<ArchiveFile> files;  // Never empty, and in the order of their names.
  ArchivedLineage continuation;
  std::map<std::string, Status> unreadable_directories;  // By node.
  Status lost_server;                                    // Of three or more, it does without one.
  const Destination* archive = nullptr;
  ArchiveNotes
      notes;  // They were read before the files were listed, so they tell of no file that came later.

  // A copy that was put back after `until` does not count: the log is the one that there was at that time.
  // If that was only a moment ago, this gives a running cluster some seconds to archive it.
  static Result<ArchivedLog> open(const Destination& archive, ClusterId cluster,
                                  const log::TimelinePoint& backup, const ShowProgress& show,
                                  io::WallTime until = io::WallTime::max());

  // Those that may have the byte at `position`, by their names.
  std::span<const ArchiveFile> files_around(Lsn position) const;
  // Without what the file has beyond the end of its timeline.
  Result<ArchiveExcerpt> read(const ArchiveFile& file, ArchiveQuery query) const;
  // How far the file goes, without its records. One that cannot be read goes nowhere.
  Result<ArchiveExcerpt> probe(const ArchiveFile& file, Lsn from, io::WallTime until) const;
};

}  // namespace spillway::storage
