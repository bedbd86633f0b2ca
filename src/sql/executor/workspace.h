// Workspace is the memory and the temporary files that sorts, groupings and hash tables share, so
// that no number of queries takes the primary over its limit (R7). Any thread may call it.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/memory_budget.h"
#include "io/environment.h"
#include "io/tasks/task.h"
#include "sql/executor/plan_variants.h"
#include "sql/executor/row_shares.h"
#include "sql/executor/scan_queue.h"
#include "sql/executor/scratch.h"
#include "sql/executor/table_statistics.h"
#include "sql/executor/temporary_space.h"
#include "sql/feed/replication_slots.h"
#include "sql/feed/subscription_progress.h"
#include "sql/state/exported_snapshots.h"
#include "sql/state/notifications.h"
#include "sql/state/transaction_ids.h"

namespace spillway::sql {

class Workspace {
 public:
  Workspace(io::Environment& environment, std::string directory, uint64_t file_bytes, size_t total_bytes)
      : workers_(environment),
        temporary_space_(environment.disk(), std::move(directory), file_bytes,
                         environment.process().descriptor_limit / descriptors_per_file),
        memory_(total_bytes),
        scratch_pools_(environment.worker_count()) {}

  io::WorkerSet& workers() { return workers_; }  // For a statement that works in parallel.
  TemporarySpace& temporary_space() { return temporary_space_; }
  // The running worker's.
  ScratchPool& scratch_pool() { return scratch_pools_[io::worker_index() % scratch_pools_.size()]; }
  ScanQueue& scan_queue() { return scan_queue_; }
  std::atomic<size_t>& scan_helper_count() { return scan_helper_count_; }  // Of all statements.
  ExportedSnapshots& exported_snapshots() { return exported_snapshots_; }
  ReplicationSlots& replication_slots() { return replication_slots_; }
  SubscriptionBoard& subscriptions() { return subscriptions_; }
  TransactionIds& transaction_ids() { return transaction_ids_; }
  NotificationQueue& notifications() { return notifications_; }
  RowShareTable& row_shares() { return row_shares_; }
  StatisticsCache& statistics() { return statistics_; }
  // Some plans may outlive this.
  const std::shared_ptr<VariantBudget>& variant_budget() const { return variant_budget_; }

 private:
  friend class MemoryGrant;

  static constexpr uint64_t descriptors_per_file = 8;  // The rest are for connections.

  io::WorkerSet& workers_;
  TemporarySpace temporary_space_;
  ScanQueue scan_queue_;
  std::atomic<size_t> scan_helper_count_ = 0;
  RowShareTable row_shares_;
  NotificationQueue notifications_;
  ExportedSnapshots exported_snapshots_;
  ReplicationSlots replication_slots_;
  SubscriptionBoard subscriptions_;
  TransactionIds transaction_ids_;
  StatisticsCache statistics_;
  const std::shared_ptr<VariantBudget> variant_budget_ = std::make_shared<VariantBudget>();
  MemoryBudget memory_;
  std::vector<ScratchPool> scratch_pools_;
};

// One operator's share. Its first few kilobytes are free, so small queries touch nothing shared.
class MemoryGrant {
 public:
  explicit MemoryGrant(Workspace& workspace) : workspace_(workspace), share_(workspace.memory_, step_bytes) {}

  // For an operator that can spill: false once it should. That is at its limit, or when it has half of what
  // the others leave it, so that one which comes late soon gets its share.
  bool try_use(size_t bytes, size_t limit_bytes) {
    return is_within_step(bytes) || grow_within(std::min(limit_bytes, fair_share()), MemoryNeed::spillable);
  }
  // For one that cannot: it may have half of everything, and then fails with 53200.
  void use(size_t bytes, std::string_view purpose);
  void release();
  size_t fair_share() const;

 private:
  static constexpr size_t step_bytes = 64 * KiB;

  bool is_within_step(size_t bytes) { return (used_bytes_ += bytes) < share_.bytes() + step_bytes; }
  bool grow_within(size_t limit_bytes, MemoryNeed need) {
    if (used_bytes_ > limit_bytes || !share_.try_resize(used_bytes_, need)) return false;
    if (need == MemoryNeed::spillable) spillable_.resize(share_.bytes());
    return true;
  }

  Workspace& workspace_;
  MemoryShare share_;
  SpillableBytes spillable_;
  size_t used_bytes_ = 0;
};

}  // namespace spillway::sql
