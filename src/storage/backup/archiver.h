// Archiver copies a keeper's durable log to an archive. It stands in front of the keeper's feed, and
// lets no checkpoint through that is ahead of the archive.
//   A1. So log is freed only when a majority of the nodes have archived it. One node's archive has gaps
//       where it was away; all of them together have none.
//   A2. If the archive cannot be written, the log fills, and writes are refused (P4).
#pragma once

#include <memory>

#include "io/environment.h"
#include "log/redo_feed.h"
#include "storage/backup/archive_format.h"
#include "storage/common/store_options.h"

namespace spillway::storage {

class Archiver final : public log::RedoFeed {
 public:
  static Result<std::unique_ptr<Archiver>> open(io::Environment& environment, const StoreOptions& options,
                                                const std::string& archive, log::RedoFeed& feed);

  Status read(Lsn from, std::string& groups, io::Deadline deadline) override {
    return feed_.read(from, groups, deadline);
  }
  Lsn oldest() const override { return feed_.oldest(); }
  void report(const log::StoreProgress& progress) override;
  bool admitted() const override { return feed_.admitted(); }
  std::vector<io::Address> peers() const override { return feed_.peers(); }

 private:
  Archiver(io::Environment& environment, const StoreOptions& options, std::string directory,
           log::RedoFeed& feed);

  Status find_end();
  void run();
  Status copy_next();
  Status begin_file();
  Status sync_if_due();
  void set_synced(Lsn position);
  void pass_on_progress();

  io::Disk& disk_;
  const ClusterId cluster_;
  const uint64_t most_unsynced_bytes_;
  const std::string directory_;
  log::RedoFeed& feed_;

  std::unique_ptr<io::File> file_;
  uint64_t file_bytes_ = 0;
  Lsn written_{};
  io::Instant synced_at_;
  std::string groups_;

  Latch latch_;
  Lsn synced_{};
  log::StoreProgress progress_;

  io::TaskGroup task_;
};

}  // namespace spillway::storage
