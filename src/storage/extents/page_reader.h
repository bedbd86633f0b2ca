// PageReader builds pages for whoever asks: the primary, a peer, or the store itself. It runs on the
// store's worker.
//   PR1. A page takes at most max_runs_per_extent disk reads, which are made at the same time.
//   PR2. It answers only from extents that are present, and reports the damage that it meets.
// A request for what has not been applied yet waits until the deadline, and fails as unavailable.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "storage/extents/extent_table.h"

namespace spillway::storage {

class PageReader {
 public:
  // A copy of the store must know that a page was freed, and when. To a primary or a backup there is no such
  // page.
  enum class FreePages : bool { listed, absent };

  PageReader(ExtentTable& table, BlockFile& file) : table_(table), file_(file) {}

  // These two fail as corrupt if the page is quarantined on all stores, so that it is of no use to ask
  // another. The first fails as conflict if an image of a later version has replaced that one.
  Status read_exactly(PageId id, Lsn version, page::Page& out, io::Deadline deadline);
  Status read_latest(PageId id, Lsn at_least, page::Page& out, io::Deadline deadline);
  // For those who copy the page rather than use it, and so take it even if it is quarantined.
  Status copy_latest(PageId id, Lsn at_least, page::Page& out, io::Deadline deadline);

  // These tell the state at `position`, or at any later time. The versions end early at an extent
  // that is not here, unless that is the first.
  Result<std::vector<Lsn>> read_versions(PageId first, size_t count, Lsn position, io::Deadline deadline,
                                         FreePages free_pages = FreePages::listed);
  Result<SharedPlacement> read_placement(Lsn position, io::Deadline deadline);
  Result<ExtentList> list_extents(Lsn position, io::Deadline deadline);
  // Passes on an image of each page whose version is `since` or later, in order.
  Status scan_extent(ExtentId id, Lsn position, Lsn since, io::Deadline deadline,
                     absl::FunctionRef<Status(Bytes image)> take);
  // Reads the extent's indexes from the disk, as a restart would. Fails if one is damaged.
  Status check_indexes(ExtentId id);

  DoubtList& doubts() { return table_.doubts; }

  void report(MetricsVisitor& visitor) const;

 private:
  Status read(PageId id, Lsn at_least, Lsn limit, page::Page& out, io::Deadline deadline);
  Status refuse_if_quarantined(const page::Page& page) const;
  Status build(Extent& extent, Slot slot, Lsn limit, page::Page& out);
  Result<std::shared_ptr<Extent>> wait_for_version(PageId id, Lsn version, io::Deadline deadline);
  Status wait_for_position(Lsn position, io::Deadline deadline);
  Status wait_for_more_log(Lsn wanted, io::Deadline deadline);

  ExtentTable& table_;
  BlockFile& file_;

  Counter rebuilds_;
  Counter rebuild_disk_reads_;
  Counter rebuild_bytes_;
  Histogram rebuild_time_;
};

}  // namespace spillway::storage
