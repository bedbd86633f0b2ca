// A Locker is the holder of one transaction's locks. One task uses it at a time.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <set>

#include "base/check.h"
#include "base/latch.h"
#include "base/memory_budget.h"
#include "io/tasks/priority.h"
#include "io/tasks/task.h"
#include "io/tasks/wakeup.h"
#include "spillway/locks.h"
#include "txn/locks/blockers.h"
#include "txn/locks/marked_rows.h"
#include "txn/locks/row_holds.h"

namespace spillway::txn {

class TreeLock;

// Each mode allows all that the ones before it do, except that `no_writers` allows only reading.
enum class TreeMode : uint8_t {
  none,
  read,        // Keeps the tree from being dropped or truncated.
  write,       // May lock rows.
  alter,       // Keeps others from the stronger modes, and from this one. Readers and writers go on.
  no_writers,  // Keeps out all but readers and other holders of this mode.
  all_rows,    // As if it had locked every row. Readers go on.
  exclusive,   // Nobody else uses the tree.
};

inline LockKind kind_of(TreeMode mode) {
  switch (mode) {
    case TreeMode::none:
    case TreeMode::read:
      return LockKind::tree_read;
    case TreeMode::write:
      return LockKind::tree_write;
    case TreeMode::alter:
      return LockKind::tree_alter;
    case TreeMode::no_writers:
      return LockKind::tree_no_writers;
    case TreeMode::all_rows:
      return LockKind::tree_all_rows;
    case TreeMode::exclusive:
      return LockKind::tree_exclusive;
  }
  UNREACHABLE();
}

struct TreeHold {
  TreeLock* lock;
  TreeMode mode;
  uint32_t serial;       // Tells it from the locker's earlier and later holds.
  bool is_kept = false;  // Past savepoints, in mode `read`. Only the locker's first hold on a lock can be.
};

// Called once on a locker that has to sleep for a row, when its turn draws near. It must not suspend.
using GetReady = absl::FunctionRef<void()>;

struct alignas(cache_line_bytes) Locker {
  static constexpr size_t asleep = SIZE_MAX;

  bool may_be_running() const {
    const size_t where = worker.load(std::memory_order_relaxed);
    return where != asleep && where != io::worker_index();
  }

  // Its own task says whether it is at work, or waits for its client.
  void set_idle(bool is_idle) {
    const uint32_t count = idle_changes.load(std::memory_order_relaxed);
    if (means_idle(count) != is_idle) idle_changes.store(count + 1, std::memory_order_relaxed);
  }
  bool is_idle() const { return means_idle(idle_changes.load(std::memory_order_relaxed)); }
  static bool means_idle(uint32_t changes) { return changes % 2 == 1; }

  // Those who have queued for its rows wait through each of its round trips (journal/short-statements.md).
  // Without a bound, a few endless transactions could keep a worker from all its other clients.
  bool take_hurried_round_trip() {
    constexpr uint32_t most_round_trips = 64;
    if (!is_in_demand.load(std::memory_order_relaxed) || hurried_round_trips == most_round_trips)
      return false;
    ++hurried_round_trips;
    return true;
  }

  // Both in the order in which they were taken, so that a savepoint is a pair of sizes.
  RowHolds rows;
  absl::InlinedVector<TreeHold, 4> trees;  // Changed, or read by others, only under `latch`.
  io::Instant holds_trees_since;           // Likewise.
  uint32_t tree_holds_taken = 0;
  uint32_t hurried_round_trips = 0;  // In this transaction.
  Latch latch;
  // These belong to TreeLocks (TL4).
  std::atomic<const TreeLock*> banned_from = nullptr;
  std::atomic<Locker*> banned_by = nullptr;
  std::atomic<Locker*> kept_out_by = nullptr;  // While it waits under the ban.
  std::atomic<uint32_t> idle_changes = 0;
  // It is queued for a tree, holds nothing, and has nobody behind it who does. So it is part of no cycle, and
  // those ahead of it look after whoever is in the way (TL6).
  std::atomic<bool> is_bystander = false;

  std::shared_ptr<io::InheritedPriority> priority;  // Of the task that borrowed it. Guarded by `latch`.

  std::atomic<size_t> worker = 0;  // Or `asleep`, while it waits for a lock. Only a hint for spinners.
  std::atomic<bool> is_in_commit_batch = false;  // Likewise.
  std::atomic<bool> is_in_demand = false;  // Somebody has queued for a row of its transaction. Also a hint.
  io::Wakeup wakeup;                       // Only says "look again".

  // For reports. Whoever may call LockWaits::wait() sets `wanted` first. Others read it only during a long
  // wait.
  std::atomic<TransactionTag> tag{};
  LockTarget wanted;

  // These belong to LockWaits.
  const ListBlockers* long_wait = nullptr;
  std::atomic<bool> passes_queue = false;  // W8, until its wait ends.
  io::Instant waiting_since;
  uint64_t member_number = 0;  // Whoever joined the graph later has a higher one.
  struct Waited {
    io::Duration in_all{};
    io::Duration throttled{};
  };
  Waited waited;  // For locks, in this transaction (W5).
  std::atomic<io::Instant> starves_readers_until = io::Instant::min();  // W6.
  std::atomic<bool> has_turned_away = false;  // Somebody has given up on a lock of its transaction.

  MarkedRows marked_rows;
  std::atomic<RowName> passing_row{};  // Q5 in row_locks.h.

  // These belong to AdvisoryLocks. They are changed, or read by others, only under `latch`.
  std::set<AdvisoryLock> advisory;
  AdvisoryLock wanted_advisory;
};

}  // namespace spillway::txn
