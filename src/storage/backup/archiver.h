// Archiver copies a keeper's durable log to an archive. It stands in front of the keeper's feed, and
// lets no checkpoint through that is ahead of the archive.
//   AV1. So log is freed only when a majority of the nodes have archived it. One node's archive has gaps
//        where it was away; all of them together have none.
//   AV2. If the archive cannot be written, the log fills, and writes are refused (P4) for that reason.
//   AV3. Given several backup servers, it deals its files out to them, and passes over one that fails.
//   AV4. A file has log of one timeline, and says which. Files of another history count for nothing.
#pragma once

#include <memory>

#include "io/environment.h"
#include "log/redo_feed.h"
#include "storage/backup/repository/repository.h"
#include "storage/common/store_options.h"

namespace spillway::storage {

class Archiver final : public log::RedoFeed {
 public:
  // See Location for the form of `archive`.
  static Result<std::unique_ptr<Archiver>> open(io::Environment& environment, const StoreOptions& options,
                                                const std::string& archive, log::RedoFeed& feed);

  Status read(Lsn from, std::string& groups, io::Deadline deadline) override {
    return feed_.read(from, groups, deadline);
  }
  Lsn oldest() const override { return feed_.oldest(); }
  Lsn durable() const override { return feed_.durable(); }
  void report(const log::StoreProgress& progress) override;
  bool admitted() const override { return feed_.admitted(); }
  log::Lineage lineage() const override { return feed_.lineage(); }
  bool is_led() const override { return feed_.is_led(); }
  Status check_control_file() override { return feed_.check_control_file(); }
  std::vector<io::Address> peers() const override { return feed_.peers(); }

  // Any thread may call these. The first says why the archive cannot be written, if it cannot.
  std::string trouble() const;
  Lsn archived() const;

 private:
  struct OpenFile {
    size_t server = 0;
    std::string path;
    uint64_t size = 0;
  };

  Archiver(io::Environment& environment, const StoreOptions& options, Destination archive,
           log::RedoFeed& feed);

  void run();
  Status follow_lineage();
  Lsn find_end(const log::Lineage& lineage) const;
  Lsn end_of_timeline_at(Lsn position) const;
  Status copy_next();
  bool ends_file() const;
  Status write_gathered();
  Status begin_file();
  Status begin_file_on(size_t server);
  Status append(size_t server, const std::string& path, uint64_t offset);
  void note_outcome(const Status& status);
  void set_synced(Lsn position);
  void pass_on_progress();

  const ClusterId cluster_;
  const io::Address self_;
  const uint64_t file_bytes_;
  const uint64_t most_gathered_bytes_;
  uint64_t burst_bytes_;  // The same, while it keeps up with the log.
  const Destination archive_;
  const std::string directory_;
  log::RedoFeed& feed_;

  std::vector<io::Instant> avoided_until_;  // For each repository.
  std::optional<OpenFile> file_;
  std::string chunks_;  // The log from synced_ to gathered_.
  Lsn gathered_{};
  io::Instant synced_at_;
  std::string groups_;

  mutable Latch latch_;
  log::Lineage lineage_;  // That of the log up to gathered_. Only the task changes it.
  Lsn synced_{};
  log::StoreProgress progress_;
  std::string trouble_;

  io::TaskGroup task_;
};

}  // namespace spillway::storage
