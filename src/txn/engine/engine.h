// Engine is what the transactions of one database share. It is made and destroyed in a task.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/memory_budget.h"
#include "btree/forest.h"
#include "io/tasks/turn_batch.h"
#include "log/tail.h"
#include "pool/buffer_pool.h"
#include "txn/common/limits.h"
#include "txn/engine/batch_limiter.h"
#include "txn/engine/large_write_sets.h"
#include "txn/history/cache_file.h"
#include "txn/history/hot_leaf_copier.h"
#include "txn/history/snapshots.h"
#include "txn/history/spilled_history.h"
#include "txn/locks/lock_manager.h"
#include "txn/trees/catalog.h"
#include "txn/trees/doubts.h"
#include "txn/trees/overlay_folder.h"
#include "txn/trees/recent_erasures.h"
#include "txn/trees/tree_store.h"

namespace spillway::txn {

struct BatchedCommit;

struct EngineOptions {
  Epoch epoch{};
  std::string temporary_directory;
  Limits limits;
  // See DatabaseOptions, and journal/bugs/security-10-forged-users-and-orders.md.
  bool guards_first_tree = false;
};

class Engine {
 public:
  struct Counters {
    Counter commits;
    Counter commit_batches;
    Counter batched_commits;
    Counter conflicts;
    Counter spills;
    Counter spilled_lock_waits;
    Histogram commit_time;
  };

  // This is all of recovery. Uncommitted writes are only ever in private trees, so nothing is
  // undone; the catalog is read, and what the last primary left is tidied in the background.
  static Result<std::unique_ptr<Engine>> open(io::Environment& environment, log::Tail& tail,
                                              pool::BufferPool& pool, const EngineOptions& options,
                                              io::Deadline deadline);

  // For a standby. It starts nothing that writes, and its catalog stays empty until a CatalogMirror fills it.
  static Result<std::unique_ptr<Engine>> open_to_read(io::Environment& environment, log::Tail& tail,
                                                      pool::BufferPool& pool, const EngineOptions& options,
                                                      io::Deadline deadline);

  bool is_standby() const { return is_standby_; }
  const Limits& limits() const { return limits_; }
  log::Tail& tail() { return tail_; }
  pool::BufferPool& pool() { return pool_; }
  MemoryBudget& memory() { return memory_; }
  LargeWriteSets& large_write_sets() { return large_write_sets_; }
  BatchLimiter& batch_limiter() { return batch_limiter_; }
  LockManager& locks() { return locks_; }
  Snapshots& snapshots() { return snapshots_; }
  RecentErasures& recent_erasures() { return recent_erasures_; }
  SpilledHistory& history() { return history_; }
  CacheSpace& cache_space() { return cache_space_; }
  btree::Forest& forest() { return *forest_; }
  Catalog& catalog() { return *catalog_; }
  Doubts& doubts() { return *doubts_; }
  TreeStore& store() { return *store_; }
  OverlayFolder& folder() { return *folder_; }
  io::TurnBatch<BatchedCommit>& commit_batch() { return commit_batch_; }
  Counters& counters() { return counters_; }

  // The end of the last commit on which every transaction depends (Transaction::commit).
  Lsn published() const { return published_.load(std::memory_order_acquire); }
  void publish(Lsn position);
  // For a commit that can be seen only by way of one tree. Only those who use the
  // tree depend on it. last_tree_change() is the latest of these, so that others need not ask each tree.
  void publish(Lsn position, Tree& tree);
  Lsn last_tree_change() const { return last_tree_change_.load(); }
  // A tree's absence is seen without using it. So whoever looks for one in vain depends on the last drop.
  void note_drop(Lsn position) { raise_to(last_drop_, position); }
  Lsn last_drop() const { return last_drop_.load(); }

  // No new snapshot lies before it. Somebody may have been told that the commits up to there have ended,
  // though they need not be durable yet (G8 in gate.h).
  Lsn snapshot_floor() const { return snapshot_floor_.load(); }
  void raise_snapshot_floor(Lsn position);

  void report(MetricsVisitor& visitor) const;

 private:
  Engine(io::Environment& environment, log::Tail& tail, pool::BufferPool& pool, const EngineOptions& options);

  Status open_parts(io::Environment& environment, const EngineOptions& options, io::Deadline deadline);

  const Limits limits_;
  log::Tail& tail_;
  pool::BufferPool& pool_;
  bool is_standby_ = false;
  std::atomic<Lsn> published_ = no_lsn;
  std::atomic<Lsn> last_tree_change_ = no_lsn;
  std::atomic<Lsn> last_drop_ = no_lsn;
  alignas(cache_line_bytes) std::atomic<Lsn> snapshot_floor_ = no_lsn;
  alignas(cache_line_bytes) io::TurnBatch<BatchedCommit> commit_batch_;
  Counters counters_;
  MemoryBudget memory_;
  LargeWriteSets large_write_sets_{memory_};
  BatchLimiter batch_limiter_;
  LockManager locks_;
  Snapshots snapshots_;
  RecentErasures recent_erasures_;
  CacheSpace cache_space_;
  SpilledHistory history_;
  HotLeafCopier hot_leaf_copier_;
  std::unique_ptr<btree::Forest> forest_;
  std::unique_ptr<Catalog> catalog_;
  std::unique_ptr<Doubts> doubts_;
  std::unique_ptr<TreeStore> store_;
  std::unique_ptr<OverlayFolder> folder_;
};

}  // namespace spillway::txn
