// ArchiveNotes is what the keepers' newest notes say of the log that continues one backup.
//   AN1. Log that a note calls archived was in the archive. If it is not there now, it has been lost.
//   AN2. Every commit, and every change of the voters, takes a majority of the voters. So if most of them
//        named the same voters and held nothing beyond some position, each at some time or later, the log up
//        to there has every commit from before that time.
//   AN3. Log that a majority hold alike is durable, although their writer has not lived to tell them.
//   AN4. Notes that are missing or damaged say nothing, like those that earlier versions did not write.
//   AN5. A note counts for AN2 only if its keeper was admitted, or has held the same log since it was stopped
//        as such. Its time counts less what its clock was ahead, and not at all if that was unchecked.
//   AN6. A keeper whose last note is of its stop is taken to have stayed down. But one of any majority
//        has held the log up to that position. If none of these has, the log has gone on without their notes.
//        Likewise if a majority stopped short of it: one of them has run again.
#pragma once

#include <map>

#include "storage/backup/format/keeper_notes.h"
#include "storage/backup/repository/archive_files.h"

namespace spillway::storage {

class ArchiveNotes {
 public:
  static Result<ArchiveNotes> read(ClusterId cluster, const std::vector<ArchiveFile>& files,
                                   const log::Lineage& lineage);

  bool empty() const { return nodes_.empty(); }
  bool have_those_of(const std::string& node) const { return nodes_.contains(node); }
  // By the note that has come furthest.
  std::vector<io::Address> voters_without_notes() const;
  io::WallTime last_time() const;
  // How many keepers may be away while the rest commit.
  size_t minority() const { return minority_; }

  // Whether it was a keeper by the first time, and may have been started again before the second.
  bool may_have_restarted(const std::string& node, io::WallTime from, io::WallTime until) const;

  // AN1. By each node's own word or another's, and by that of any.
  std::map<std::string, Lsn> archived_by_node() const;
  Lsn archived() const;
  // Whether that is beyond `end` by more than the moment by which one keeper may be ahead when all die.
  bool tell_of_log_beyond(Lsn end) const;
  // AN2. There is no limit if they have been stopped since.
  io::WallTime complete_until(Lsn end) const;
  // AN3. What follows `end`, if they had it by `until`. It has a time.
  std::optional<UnconfirmedLog> durable_log_after(Lsn end, io::WallTime until) const;

  // Of the node's clock, when it saw the log that ends there. Nothing if it then had no other to compare it
  // with. This reads older notes.
  Result<std::optional<ClockError>> clock_error(const std::string& node, Lsn end, Punctuality seen) const;

 private:
  Result<KeeperNotes> read_file(const ArchiveFile& file) const;
  io::WallTime complete_until(Lsn end, const std::vector<io::Address>& voters) const;

  ClusterId cluster_{};
  log::Lineage lineage_;
  std::map<std::string, std::vector<ArchiveFile>> series_;  // By directory, so of one node on one server.
  std::map<std::string, KeeperNotes> nodes_;                // Each has at least one note.
  size_t minority_ = 0;
};

}  // namespace spillway::storage
