// Checkpointer makes the runs durable, records them in the manifest, and reports what the log may
// free. It runs on the store's worker.
//   C1. A manifest names only runs that were synced before it was written, and their space is not
//       used again while a restart might find that manifest.
//   C2. A shard with a page that is known to be missing or damaged is not reported as sound, and so
//       counts for nothing (R9). The position to replay from moves on, so seeding does not pin the log.
//   C3. Damage is recorded at once, so that a restart does not forget it, and so is the end of catching up.
#pragma once

#include <unordered_map>

#include "io/tasks/sync.h"
#include "storage/common/redo_source.h"
#include "storage/common/store_options.h"
#include "storage/extents/extent_table.h"

namespace spillway::storage {

class Checkpointer {
 public:
  // The table holds what the manifest files were found to say.
  Checkpointer(const StoreOptions& options, ExtentTable& table, BlockFile& file, ManifestFiles manifests,
               RedoSource& source);

  // Until the task is cancelled.
  void run();

  // Reads both manifests from the disk. If it fails for damage, they are about to be written anew.
  Status check_manifests();

  void send_report();
  // For the next report.
  void set_cannot_write(bool cannot_write) { report_.cannot_write = cannot_write; }

  // Whether the last checkpoint failed, or the present one has been under way for seconds.
  bool is_stalled() const;
  // Whether the last checkpoint has all that the store holds, and the log has been idle since.
  bool lacks_only_ticks() const;
  bool has_whole_manifests() const { return manifests_.are_whole(); }
  const StoreReport& last_report() const { return report_; }
  void report(MetricsVisitor& visitor) const;

 private:
  bool is_up_to_date() const;
  bool is_due() const;
  bool is_urgent() const;
  bool is_awaited() const;
  Status take_checkpoint();
  Manifest::Extent record(ExtentId id, bool in_full);

  const StoreOptions& options_;
  ExtentTable& table_;
  BlockFile& file_;
  ManifestFiles manifests_;
  RedoSource& source_;

  io::Mutex manifests_turn_;  // For a checkpoint, or a check.
  std::optional<io::Instant> under_way_since_;
  bool is_failing_ = false;
  StoreReport report_;
  uint64_t skipped_bytes_ = 0;                // The table's, as of that report.
  std::optional<uint64_t> written_revision_;  // None after a write that failed.
  log::TimelineId written_timeline_ = manifests_.found().point.timeline;
  io::Instant written_at_ = io::now();
  // The runs that the latest edit leaves in the manifest, and those that only earlier ones name (C1).
  std::unordered_map<ExtentId, Runs> recorded_;
  Runs replaced_;

  Counter written_bytes_;
};

}  // namespace spillway::storage
