// ExtentCopier gets the extents that a page store is missing from the other holders: after a wipe, after an
// absence that outlasted the log, or when it is given a shard. It works on several at once, each with the
// least busy of its holders. The peers keep running, and hold nothing for us between requests. It runs on the
// store's worker.
//   XC1. An extent's redo is buffered from before its copy is asked for, and the copy is at least that
//        recent. So copy and redo overlap, and never leave a gap.
//   XC2. It compares the versions of the pages first, and copies only those that are newer at the peer. They
//        become one more run. Freed and quarantined pages have versions and images like any other.
//   XC3. An extent is present only once every such page is written. Until then its old pages are neither
//        served nor counted (X1, C2), and a crash loses only the extents that were under way.
#pragma once

#include <deque>

#include "storage/common/redo_source.h"
#include "storage/common/store_options.h"
#include "storage/extents/extent_table.h"
#include "storage/files/pacer.h"
#include "storage/repair/copy_pace.h"
#include "storage/repair/peers.h"

namespace spillway::storage {

class ExtentCopier {
 public:
  // Since there was last nothing to copy.
  struct Progress {
    uint64_t copied_extents = 0;
    io::Duration elapsed{};
  };

  ExtentCopier(io::Environment& environment, const StoreOptions& options, ExtentTable& table, BlockFile& file,
               RedoSource& source);

  // Until the task is cancelled.
  void run();

  Progress progress() const;
  // Any thread may call it.
  void report(MetricsVisitor& visitor) const;

 private:
  // The pages that are newer at the peer.
  struct Difference {
    size_t pages = 0;
    Lsn oldest_version = max_lsn;
    bool is_worth_patching = true;
  };

  std::deque<ExtentId> missing_extents() const;
  Status copy_all(std::deque<ExtentId> waiting);
  Status copy(PeerLink& link, ExtentId id);
  Status try_copy(PeerLink& link, Extent& extent);
  static Difference compare(const VersionTable& ours, std::span<const Lsn> theirs, Lsn position);
  Result<Run::WithVersions> write_run(PeerLink& link, const Extent& extent, const ExtentRequest& request);
  Status rest_after(io::Duration write);
  Haste haste_for(ExtentId extent) const;

  io::Environment& environment_;
  const StoreOptions& options_;
  ExtentTable& table_;
  BlockFile& file_;
  const RedoSource& source_;

  Peers peers_;
  Pacer pacer_;
  CopyPace copy_pace_;
  io::Instant resting_until_;

  std::optional<io::Instant> began_at_;
  uint64_t copied_before_ = 0;

  Counter copied_extents_;
  Counter copied_bytes_;
  Counter kept_pages_;
  Counter rests_;
};

}  // namespace spillway::storage
