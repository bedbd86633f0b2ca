// Repairer gets from other page stores what this one lacks: single pages that the disk has damaged,
// and whole extents after a wipe, after a long absence, or when it is given a shard. The peers keep running,
// and hold nothing for us between requests. It runs on the store's worker.
//   E1. An extent's redo is buffered from before its copy is asked for, and the copy is at least that
//       recent. So copy and redo overlap, and never leave a gap.
#pragma once

#include "storage/common/redo_source.h"
#include "storage/common/store_options.h"
#include "storage/extents/page_reader.h"
#include "storage/files/pacer.h"
#include "storage/repair/copy_pace.h"
#include "storage/repair/peers.h"

namespace spillway::storage {

class Repairer {
 public:
  Repairer(io::Environment& environment, const StoreOptions& options, ExtentTable& table, BlockFile& file,
           PageReader& reader, const RedoSource& source);

  // Until the task is cancelled.
  void run();

  void report(MetricsVisitor& visitor) const;

 private:
  Status repair_all();
  bool has_work() const;
  Status learn_placement();
  Status learn_extents();
  Status copy_extent(Extent& extent);
  Result<Run::WithVersions> write_copy(PeerLink& link, ExtentId id, Lsn position);
  Status rest_after(io::Duration write);
  Status repair_pages(Extent& extent);
  Status repair_page(Extent& extent, Slot slot);
  Status examine_suspect(Extent& extent, Slot slot);

  Haste haste_for(ExtentId extent) const;
  std::vector<io::Address> holders_of(const ShardSet& shards) const;
  std::vector<io::Address> holders_of(const Extent& extent) const;

  io::Environment& environment_;
  const StoreOptions& options_;
  ExtentTable& table_;
  BlockFile& file_;
  PageReader& reader_;
  const RedoSource& source_;

  Pacer pacer_;
  CopyPace copy_pace_;
  Peers peers_;

  Counter copied_extents_;
  Counter repaired_pages_;
};

}  // namespace spillway::storage
