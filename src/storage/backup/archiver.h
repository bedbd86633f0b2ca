// Archiver copies a keeper's durable log to an archive. It stands in front of the keeper's feed, and
// lets no checkpoint through that is ahead of the archive.
//   AV1. So log is freed only when a majority of the nodes have archived it. One node's archive has gaps
//        where it was away; all of them together have none.
//   AV2. If the archive cannot be written, the log fills, and writes are refused (P4) for that reason.
//   AV3. Given several backup servers, it deals its files out to them, and passes over one that fails.
//   AV4. A file has log of one timeline, and says which. Files of another history count for nothing.
//   AV5. Of three servers or more, log is let go only when two have it. Each keeper has its own server for a
//        stretch of the log, so a majority make two. What a keeper has put on any other, it writes twice.
//   AV6. A chunk bears the time at which the node saw it become durable, however late it is written.
//   AV7. Before it is destroyed, it archives all that the node knows to be durable, or says that it could
//   not.
//   AV8. It keeps notes beside the log, which say how far the archive has come, and when (NT1).
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <memory>

#include "io/environment.h"
#include "log/redo_feed.h"
#include "storage/backup/archiving/archive_writer.h"
#include "storage/backup/archiving/durable_times.h"
#include "storage/backup/archiving/note_taker.h"
#include "storage/backup/repository/archive_files.h"
#include "storage/common/store_options.h"

namespace spillway::storage {

class Archiver final : public log::RedoFeed {
 public:
  // See Location for the form of `archive`.
  static Result<std::unique_ptr<Archiver>> open(io::Environment& environment, const StoreOptions& options,
                                                const std::string& archive, log::RedoFeed& feed);
  ~Archiver() override;

  Status read(Lsn from, std::string& groups, io::Deadline deadline) override {
    return feed_.read(from, groups, deadline);
  }
  Lsn oldest() const override { return feed_.oldest(); }
  Lsn durable() const override { return feed_.durable(); }
  Lsn held() const override { return feed_.held(); }
  std::string read_held(Lsn from, Lsn until) override { return feed_.read_held(from, until); }
  log::TimelinePoint end_of_archive() const override;
  void report(const log::StoreProgress& progress) override;
  bool admitted() const override { return feed_.admitted(); }
  log::Lineage lineage() const override { return feed_.lineage(); }
  bool is_led() const override { return feed_.is_led(); }
  bool is_up_to_date() const override { return feed_.is_up_to_date(); }
  std::optional<log::Silence> silence_at(Lsn position) const override;
  Status check_files() override { return feed_.check_files(); }
  std::vector<io::Address> peers() const override { return feed_.peers(); }
  std::vector<io::Address> voters() const override { return feed_.voters(); }
  io::Address self() const override { return feed_.self(); }

  // Any thread may call these. The first says why the archive cannot be written, if it cannot.
  std::string trouble() const;
  Lsn archived() const;

 private:
  // Log that needs a second copy (AV5).
  struct Stray {
    Lsn start;
    Lsn end;
    size_t server;
  };

  Archiver(io::Environment& environment, const StoreOptions& options, Destination archive,
           log::RedoFeed& feed);

  Status make_directory();
  void run();
  Status archive_the_rest();
  Status follow_lineage();
  Lsn find_end(const log::Lineage& lineage, bool finds_strays);
  Status copy_next();
  Status write_gathered();
  void note_written(Lsn end, const ArchivedTimeline& timeline);
  void note_time();
  void note_durable(Lsn end, Punctuality punctuality);
  Punctuality punctuality();
  // Runs something that may wait for the archive (AV6).
  void noting_times(absl::FunctionRef<void()> wait);
  void keep_times();

  void run_second_copies();
  Status copy_stray();

  Status gather(ArchiveBatch& batch, Lsn limit, std::string& groups, io::Deadline deadline);
  Lsn end_of_timeline_at(Lsn position) const;
  Lsn next_file_boundary(Lsn position) const;
  bool ends_file(const ArchiveBatch& batch) const;
  Result<size_t> write(ArchiveWriter& writer, const ArchiveBatch& batch, std::vector<size_t> servers);
  std::vector<size_t> servers_for(Lsn position) const;
  bool keeps_two_copies() const { return archive_.repositories.size() >= 3; }
  bool has_own_server_at(Lsn position);

  void note_outcome(std::string& trouble, std::string_view failure, const Status& status);
  void publish();
  void pass_on_progress();

  io::Environment& environment_;
  const ClusterId cluster_;
  const io::Address self_;
  const uint64_t file_bytes_;
  const uint64_t most_gathered_bytes_;
  uint64_t burst_bytes_;  // The same, while it keeps up with the log.
  bool is_local_ = false;
  const Destination archive_;
  const std::string directory_;
  log::RedoFeed& feed_;

  // All tasks run on one worker, and these are theirs.
  DurableTimes times_;
  std::optional<io::WallTime> silent_before_start_since_;
  bool is_rebuilding_ = false;  // It began with an empty disk, and has not been admitted yet.
  io::Instant next_look_by_ = io::Instant::min();
  io::Instant doubtful_until_;
  ArchiveWriter writer_;
  ArchiveBatch gathered_;           // All before it is archived.
  Lsn passed_over_from_ = max_lsn;  // Until the archive has been told of that gap.
  io::Instant synced_at_;
  std::string groups_;
  ArchiveWriter second_writer_;
  std::deque<Stray> strays_;
  std::vector<io::Address> peers_;
  io::Instant peers_settled_at_;
  Lsn own_servers_from_{};
  bool has_ended_ = false;

  std::atomic<bool> is_stopping_ = false;
  mutable Latch latch_;
  log::Lineage lineage_;        // That of the log that has been gathered. Only run() changes it.
  Lsn synced_{};                // With all the copies that it needs.
  log::TimelinePoint written_;  // The end of its newest file.
  log::StoreProgress progress_;
  std::string trouble_;
  std::string trouble_with_second_copies_;

  NoteTaker notes_;
  io::TaskGroup making_directory_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::storage
