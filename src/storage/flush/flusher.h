// Flusher turns buffered redo into runs, and runs into fewer runs. It decides on the store's worker,
// and writes on another, so that a merge delays neither the log's redo nor a read.
//   F1. A flush that fails changes nothing, and is tried again: when the disk has room, or when the
//       damaged pages that it met have been repaired.
#pragma once

#include <atomic>

#include "storage/extents/extent_table.h"
#include "storage/files/pacer.h"
#include "storage/flush/flush_policy.h"
#include "storage/flush/merge_policy.h"

namespace spillway::storage {

class Flusher {
 public:
  Flusher(io::Environment& environment, const StoreOptions& options, ExtentTable& table, BlockFile& file);

  // Each until its task is cancelled.
  void run();
  void give_back_space();

  // Whether it has had work for seconds, and has finished none of it.
  bool is_stalled() const;
  // Whether the last flush that ended failed.
  bool is_failing() const { return is_failing_; }

  // Any thread may call these.
  void set_paused(bool paused) { paused_ = paused; }
  void report(MetricsVisitor& visitor) const;

 private:
  struct Damage {
    Slot slot;
    Status reason;
  };

  FlushPlan make_plan() const;
  std::vector<ExtentSurvey> survey() const;
  void start_flush(ExtentId id, const FlushPlan& plan, io::TaskGroup& flushes);
  Status flush(Extent& extent, const Extent::Frozen& frozen, const Merge& merge);
  Result<Run::WithVersions> write_run(const Extent::Frozen& frozen, const Merge& merge,
                                      std::vector<Damage>& damage);

  io::Environment& environment_;
  const StoreOptions& options_;
  ExtentTable& table_;
  BlockFile& file_;

  Pacer pacer_{FlushPlan().bytes_per_second()};
  std::atomic<bool> paused_ = false;
  size_t shares_under_way_ = 0;
  io::Signal flush_ended_;
  io::Instant resting_until_;
  io::Instant progressed_at_ = io::now();
  bool is_failing_ = false;

  Counter flushes_;
  Counter folds_;
  Counter failures_;
};

}  // namespace spillway::storage
