// Repairer gets from other page stores the small things that this one lacks: the placement, the list of the
// extents in its shards, and single pages that the disk has damaged. Whole extents are for the ExtentCopier.
// It runs on the store's worker.
#pragma once

#include "storage/common/redo_source.h"
#include "storage/common/store_options.h"
#include "storage/extents/page_reader.h"
#include "storage/repair/peers.h"

namespace spillway::storage {

class Repairer {
 public:
  Repairer(io::Environment& environment, const StoreOptions& options, ExtentTable& table, PageReader& reader,
           RedoSource& source);

  // Until the task is cancelled.
  void run();

  void report(MetricsVisitor& visitor) const;

 private:
  Status repair_all();
  bool has_work() const;
  Status learn_placement();
  Status learn_extents();
  Status repair_pages(Extent& extent);
  Status repair_page(Extent& extent, Slot slot);
  Status examine_suspect(Extent& extent, Slot slot);

  std::vector<io::Address> holders_of(const ShardSet& shards) const;

  const StoreOptions& options_;
  ExtentTable& table_;
  PageReader& reader_;
  const RedoSource& source_;

  Peers peers_;

  Counter repaired_pages_;
};

}  // namespace spillway::storage
