// Archiver copies a keeper's durable log to an archive in a directory, or on backup servers. It lets no
// checkpoint through to the keeper's feed that is ahead of the archive.
//   AV1. So log is freed only when a majority of the nodes have archived it. One node's archive has gaps
//        where it was away; all of them together have none.
//   AV2. If the archive cannot be written, the log fills, and writes are refused (P4) for that reason.
//   AV3. Given several backup servers, it deals its files out to them, and passes over one that fails.
//   AV4. A file has log of one timeline, and says which. Files of another history count for nothing.
//   AV5. Of three servers or more, log is let go only when two have it. Each keeper has its own server for a
//        stretch of the log, so a majority make two. What a keeper has put on any other, it writes twice.
//        No setting has a say in the stretches, since the keepers do not hear of a change at the same moment.
//        It also writes twice what it had yet to archive when it was opened: the others may have had other
//        ranks or servers when they archived that.
//   AV6. A client learns before the keepers that its commit is durable. So a keeper that has no writer also
//        archives the log that it holds beyond what it knows to be durable, in a file of its own.
//   AV7. Before it is destroyed, it archives all that the node has, or says that it could not. Only in an upgrade
//        does it leave that to the next program.
//   AV8. It makes again the files that have been lost or damaged (archiving/archive_repair.h).
//   AV9. It also archives each signed head that the node witnesses. So a keeper that forges its copy of the log
//        cannot hide a change of users from a restore.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>

#include "backup/archiving/archive_writer.h"
#include "backup/archiving/log_archiver.h"
#include "backup/repository/archive_files.h"
#include "backup/server/local_repository.h"

namespace spillway::backup {

class Archiver final : public LogArchiver {
 public:
  // See Location for the form of `archive`. For a bucket, it returns a BucketArchiver.
  static Result<std::unique_ptr<LogArchiver>> open(io::Environment& environment,
                                                   const storage::StoreOptions& options,
                                                   const std::string& archive, log::RedoFeed& feed,
                                                   const ArchivingNodeFacts& facts = {});
  ~Archiver() override { stop(tasks_); }

 private:
  // Log that needs a second copy (AV5).
  struct Stray {
    Lsn start;
    Lsn end;
    size_t server;
  };

  Archiver(io::Environment& environment, const storage::StoreOptions& options, Destination archive,
           log::RedoFeed& feed, const ArchivingNodeFacts& facts);

  Status make_directory(LocalRepository& disk);
  void run();
  Status archive_the_rest();
  Status follow_lineage();
  Lsn find_end(const log::Lineage& lineage, bool finds_strays);
  Status copy_next();
  Status write_gathered();
  // Runs something that may wait for the archive, and says so if its disk hangs.
  void watching_disk(absl::FunctionRef<void()> wait);

  void run_repairs();

  void run_second_copies();
  Status copy_stray();

  LogPacker empty_log_at(Lsn position) const { return {cluster_, layout_, position}; }
  Status gather_for_file(LogPacker& log, Lsn limit, std::string& groups, io::Deadline deadline);
  Lsn next_file_boundary(Lsn position) const;
  bool ends_file(const LogPacker& log) const;
  // `notice` goes before it.
  Result<size_t> write(ArchiveWriter& writer, const LogPacker& log, std::string notice,
                       std::vector<size_t> servers);
  std::vector<size_t> servers_for(Lsn position) const;
  bool keeps_two_copies() const { return archive_.repositories.size() >= 3; }
  bool has_own_server_at(Lsn position);

  void publish();

  const uint64_t stretch_bytes_;  // After so much log, each keeper moves on to its next server.
  const uint64_t file_bytes_;
  const uint64_t most_gathered_bytes_;
  uint64_t burst_bytes_;  // The same, while it keeps up with the log.
  bool is_local_ = false;

  // All tasks run on one worker, and these are theirs.
  ArchiveWriter writer_;
  LogPacker gathered_;              // All before it is archived.
  Lsn passed_over_from_ = max_lsn;  // Until the archive has been told of that gap.
  Lsn written_{};                   // The end of its last file.
  bool must_end_file_ = false;
  io::Instant synced_at_;
  std::string groups_;
  ArchiveWriter second_writer_;
  std::deque<Stray> strays_;
  std::vector<io::Address> peers_;
  io::Instant peers_settled_at_;
  Lsn own_servers_from_{};
  bool has_ended_ = false;

  io::TaskGroup making_directory_;
  io::TaskGroup repairing_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::backup
