// What every archiver of a keeper's log does, wherever the archive lies: it lets no checkpoint through to the
// keeper's feed that is ahead of the archive (AV1, AV2), and writes the records of backups, the tails (AV6) and the heads (AV9).
// archiver.h has those rules. All its tasks run on one worker.
#pragma once

#include <atomic>
#include <map>

#include "backup/repository/repository.h"
#include "io/environment.h"
#include "log/redo_feed.h"
#include "storage/common/backup_hooks.h"

namespace spillway::backup {

// What an archiver needs of its node, beside the log.
struct ArchivingNodeFacts {
  Lsn unrecorded_until = no_lsn;  // See keeper_upgrade.h.
  // What the node's witness holds. It may suspend, and may be null.
  std::function<std::string()> signed_head;
};

class LogArchiver : public storage::LogArchive {
 public:
  void report(const log::StoreProgress& progress) override;
  void add_backup(const std::string& record, std::function<void()> on_recorded) override;
  void leave_the_rest() override { leaves_the_rest_ = true; }
  std::string trouble() const override;
  Lsn archived() const override;

 protected:
  static constexpr io::Duration rest_after_failure = std::chrono::seconds(1);

  // `node` names the directory to which it adds.
  LogArchiver(io::Environment& environment, const storage::StoreOptions& options, Destination archive,
              std::string_view node, log::RedoFeed& feed, ArchivingNodeFacts facts);

  // AV7. For the destructor of whoever owns the tasks.
  void stop(io::TaskGroup& tasks);
  void run_records();
  // RC2. Before any log from `start` on, if it found none in the archive.
  Status write_starting_mark_if_owed(Lsn start);
  // AV6. All before `archived` is in the archive. The `servers` are indexes of repositories, the best first.
  Status write_tail(Lsn archived, const std::vector<size_t>& servers);
  // Adds what one read of the feed yields, but nothing beyond `limit` or the end of the timeline. It ends with
  // the group that reaches `boundary`.
  Status gather(LogPacker& log, Lsn limit, Lsn boundary, std::string& groups, io::Deadline deadline);
  // Adds it to `out` as one chunk.
  Status pack(const LogPacker& log, std::string& out) const;
  Lsn end_of_timeline_at(Lsn position) const;

  // The archive has the log up to there, with all the copies that it needs.
  void set_archived(Lsn position);
  void set_lineage(log::Lineage lineage, Lsn archived_at_most);
  // `trouble` is one of the two below.
  void note_outcome(std::string& trouble, std::string_view failure, const Status& status);

  io::Environment& environment_;
  const ClusterId cluster_;
  const io::Address self_;
  const storage::Layout layout_;
  const Destination archive_;
  const std::string directory_;
  log::RedoFeed& feed_;

  std::atomic<bool> is_stopping_ = false;
  bool owes_starting_mark_ = false;
  log::Lineage lineage_;  // That of the log that has been gathered. Only set_lineage() changes it.
  std::string trouble_;
  std::string trouble_with_second_copies_;

 private:
  Status write_signed_head();
  void pass_on_progress();

  const ArchivingNodeFacts facts_;
  bool leaves_the_rest_ = false;
  std::string written_head_;
  std::pair<Lsn, Lsn> written_tail_;  // Its start and end.

  mutable Latch latch_;
  Lsn synced_{};
  log::StoreProgress progress_;
  std::map<std::string, std::function<void()>> unwritten_records_;
};

}  // namespace spillway::backup
