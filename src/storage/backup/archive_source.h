// ArchiveSource feeds a page store from a log archive, up to a chosen time. It takes each stretch of
// the log from whichever node archived it.
//   V1. It yields nothing that was not yet durable at that time, by some node's clock.
//   V2. A gap or damage before that time is an error, never taken for the end of the archive, unless
//       no node has anything intact after it.
//   V3. Damage costs only the chunks that it touches, and any node's copy of those will do.
#pragma once

#include "io/tasks/sync.h"
#include "storage/backup/archive_format.h"
#include "storage/common/redo_source.h"

namespace spillway::storage {

class ArchiveSource final : public RedoSource {
 public:
  struct End {
    Lsn position{};
    std::optional<io::WallTime> time;  // Of the last redo, if there was any.
  };

  // `directory` is that of one cluster.
  ArchiveSource(io::Disk& disk, std::string directory, ClusterId cluster, io::WallTime until)
      : disk_(disk), directory_(std::move(directory)), cluster_(cluster), until_(until) {}

  // Any task may wait for the store to have read it all.
  Result<End> wait_for_end();

  Status read(Lsn from, const ShardSet& wanted, RedoBatch& batch, io::Deadline deadline) override;
  Lsn oldest() const override { return {}; }
  void report(const StoreReport&, const SharedPlacement&) override {}
  bool admitted() const override { return false; }
  std::vector<io::Address> keepers() const override { return {}; }

 private:
  std::optional<ArchiveChunk> next_chunk_past(Lsn position);
  Result<std::optional<ArchiveChunk>> search_files(Lsn position);
  Status report_gap(Lsn position) const;
  Status load(const std::string& path);

  io::Disk& disk_;
  const std::string directory_;
  const ClusterId cluster_;
  const io::WallTime until_;

  std::string file_;
  Bytes unread_;
  End end_;
  Status failure_;
  io::Event ended_;
};

}  // namespace spillway::storage
