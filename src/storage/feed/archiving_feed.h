// ArchivingFeed stands in front of a keeper's feed, and passes the stores' progress through a LogArchive, if
// the node has an archive. That may change while the node runs.
//   AF1. From the moment that it is given an archive, no log is let go until it is there. A new archive
//        begins with the oldest log that the keeper has, so it overlaps the one before.
//   AF2. Nor is any let go while it is not known whether there is an archive.
// It is made and destroyed in a task of the keeper's worker.
#pragma once

#include "base/latch.h"
#include "io/tasks/signal.h"
#include "storage/common/backup_hooks.h"
#include "storage/feed/backup_list.h"

namespace spillway::storage {

class ArchivingFeed final : public log::RedoFeed {
 public:
  ArchivingFeed(io::Environment& environment, const std::string& node_directory, StoreOptions options,
                log::RedoFeed& feed, const BackupHooks& hooks)
      : environment_(environment),
        options_(std::move(options)),
        feed_(feed),
        hooks_(hooks),
        backups_(environment.disk(), node_directory),
        task_(environment) {}

  // Both are for the keeper's worker. `archive` is a Location, or empty. One that cannot be opened is tried
  // again and again, also after start() has failed. None means that it is not known until change() (AF2).
  Status start(const std::optional<std::string>& archive);
  void change(const std::string& archive, uint64_t log_limit_bytes);
  // The last call. See LogArchive.
  void leave_the_rest();

  Status read(Lsn from, std::string& groups, io::Deadline deadline) override {
    return feed_.read(from, groups, deadline);
  }
  Lsn oldest() const override { return feed_.oldest(); }
  Lsn durable() const override { return feed_.durable(); }
  Lsn held() const override { return feed_.held(); }
  std::string read_held(Lsn from, Lsn until) override { return feed_.read_held(from, until); }
  void report(const log::StoreProgress& progress) override;
  bool admitted() const override { return feed_.admitted(); }
  log::Lineage lineage() const override { return feed_.lineage(); }
  bool is_led() const override { return feed_.is_led(); }
  Status check_files() override { return feed_.check_files(); }
  std::vector<io::Address> peers() const override { return feed_.peers(); }

  // Any task may call it.
  void add_backup(const std::string& record, Lsn end);
  // Any thread may call these. See LogArchive.
  std::string trouble() const;
  std::optional<Lsn> archived() const;  // None without an archive.

 private:
  Status reopen();
  void record_backups();
  void pass_on_progress();

  io::Environment& environment_;
  StoreOptions options_;
  log::RedoFeed& feed_;
  const BackupHooks& hooks_;
  BackupList backups_;
  bool must_reopen_ = false;
  io::Signal changed_;

  mutable Latch latch_;
  std::string archive_;
  bool is_archive_known_ = false;
  std::string trouble_;         // While there is no archiver.
  std::string opened_archive_;  // That of the archiver.
  log::StoreProgress progress_;
  std::unique_ptr<LogArchive> archiver_;

  io::TaskGroup task_;
};

}  // namespace spillway::storage
