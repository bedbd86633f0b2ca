// DoubtWatch has the primary record what the stores find out about quarantined leaves (txn/trees/doubts.h), and
// tells the operator of the record, and of pending reports (pending_reports.h). Any task may call it.
#pragma once

#include <atomic>
#include <string>

#include "base/latch.h"
#include "sql/repair/rebuild.h"

namespace spillway::sql {

class DoubtWatch {
 public:
  explicit DoubtWatch(const RebuildTools& tools) : tools_(tools) {}

  // Until the task is cancelled.
  void run();

  // Asks all stores. Fails as corrupt, with a line for each table or index that is in doubt.
  Status check();
  // For `status`, as of the last look at the record. Empty if nothing is in doubt.
  std::string trouble() const;
  // After a repair. If it fails, run() tries again.
  void refresh();

 private:
  Result<std::vector<txn::RecordedDoubt>> read_record();
  void restate_skipped_updates(std::span<const txn::RecordedDoubt> doubts);
  std::string describe_pending_report();
  std::string describe(TreeId tree) const;

  const RebuildTools& tools_;
  io::Mutex reading_;  // So that no older look replaces the trouble of a newer one.
  std::atomic<bool> may_have_reports_ = true;
  mutable Latch latch_;
  std::string trouble_;
};

}  // namespace spillway::sql
