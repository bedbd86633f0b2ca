// Checkpointer makes the runs durable, records them in the manifest, and tells the log what it may
// free. It runs on the store's worker.
//   C1. A manifest names only runs that were synced before it was written, and their blocks are not
//       used again while a restart might find that manifest.
//   C2. The checkpoint stands still while any page is known to be missing or damaged (R9). The
//       position to replay from moves on regardless, so that seeding does not pin the log.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "log/redo_feed.h"
#include "storage/extents/extent_table.h"
#include "storage/store_options.h"

namespace spillway::storage {

class Checkpointer {
 public:
  // The table holds what the manifest files were found to say.
  Checkpointer(const StoreOptions& options, ExtentTable& table, BlockFile& file, ManifestFiles manifests,
               log::RedoFeed& feed);

  // Until the task is cancelled.
  void run();

  void tell_log();
  // Whether more redo may be applied. It stays true up to what the log has been told.
  bool has_room_for_redo() const;

  Lsn checkpoint() const { return checkpoint_; }

 private:
  using RunSet = absl::flat_hash_set<std::shared_ptr<const Run>>;

  bool is_due() const;
  Status take_checkpoint();
  Manifest describe(RunSet& named) const;
  uint64_t promised_memory_bytes() const;

  const StoreOptions& options_;
  ExtentTable& table_;
  BlockFile& file_;
  ManifestFiles manifests_;
  log::RedoFeed& feed_;

  Lsn replay_from_;
  Lsn checkpoint_;
  uint64_t written_revision_;
  io::Instant written_at_ = io::now();
  RunSet named_;  // By any manifest that may be on disk (C1).
};

}  // namespace spillway::storage
