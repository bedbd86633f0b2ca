// RowLocks holds the exclusive locks on keys. Any thread may call it.
//   Q1. Sleepers get a lock in the order in which they came.
//   Q2. A running transaction may take a free lock while the first sleeper is still waking up, but
//       only max_overtakes times; then the lock is handed to the sleeper. A lock is held for
//       microseconds and a wake-up takes a hundred, so strict order would leave a hot row idle
//       most of the time (journal/hot-rows.md).
//   Q3. A sleeper is told to get ready when it is among the first ready_sleepers or so. However long
//       the queue, only those need their pages in the cache, and none fetches them under the lock.
//   Q4. A commit keeps its locks while it waits for the others of its batch (txn/writes/commit_batch.h).
//       Whoever wants one of them cuts that wait short, and takes the row over without queueing for it.
//   Q5. A holder that is only passing turns nobody away. Whoever will not queue looks again until it has
//       decided.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/latch.h"
#include "base/lazy_memory.h"
#include "base/metrics.h"
#include "base/preload.h"
#include "io/tasks/intrusive_list.h"
#include "spillway/transaction.h"
#include "txn/common/interrupt.h"
#include "txn/locks/lock_waits.h"
#include "txn/locks/locker.h"

namespace spillway::txn {

class RowLocks {
 public:
  static constexpr uint32_t max_overtakes = 16;
  // Enough that a fetch ends before they have all had their turn.
  static constexpr uint32_t ready_sleepers = 64;

  // The seed keeps clients from choosing keys that collide.
  RowLocks(LockWaits& waits, size_t expected_locks, uint64_t seed);

  RowName name_of(TreeId tree, Bytes key) const;
  // The table is far larger than the processor's cache.
  void preload(RowName name) { preload_object(bucket_of(name)); }

  // Changes whenever this lock, or one of its few neighbours, is released.
  uint32_t releases(RowName name) { return bucket_of(name).releases.load(std::memory_order_acquire); }

  // A lock that the locker did not have yet becomes the last of its `rows`.
  Status acquire(Locker& locker, RowName name, LockWait wait, const Interrupt& interrupt, GetReady get_ready);
  // Releases all but the first `kept` of the locker's rows. It may suspend if they are very many.
  void release(Locker& locker, size_t kept);

  // Q4: whether somebody has asked for a lock of this worker's tasks since the last call.
  bool take_demand();

  // The locker is about to change the row. Its lock need not be in this table.
  void note_write(Locker& locker, RowName name);
  // Whether the row has a holder who has not changed it.
  bool is_merely_locked(RowName name);
  // See Transaction::mark_lock(). False if the lock is not in this table.
  bool mark(Locker& locker, RowName name);
  bool is_marked(RowName name);
  const Locker* holder_of(RowName name);
  // Whether many sleep for it. Only a hint.
  bool is_contended(RowName name);

  // For a hold that is none of its owner's `rows`.
  bool try_acquire(RowHold& hold) { return try_acquire(bucket_of(hold.name), hold) == nullptr; }
  void release(const RowHold& hold);

 private:
  struct Sleeper : io::ListLinks<Sleeper> {
    RowHold* hold = nullptr;
    uint32_t ticket = 0;  // One more than that of the sleeper ahead.
    uint32_t overtakes = 0;
    bool is_near = false;
    bool roused = false;
    bool granted = false;
  };

  struct alignas(32) Bucket {
    Latch latch;
    std::atomic<uint32_t> releases = 0;
    RowHold* holds = nullptr;
    io::IntrusiveList<Sleeper> sleepers;

    RowHold* hold_of(RowName name) const;
    Locker* holder_of(RowName name) const;
    Sleeper* first_sleeper(RowName name) const;
    void link(RowHold& hold);
    void unlink(const RowHold& hold);
    void enqueue(Sleeper& sleeper);
    void grant(Sleeper& sleeper);
    void tell_those_near();
    Locker* pass_on(RowName name);
  };

  struct alignas(cache_line_bytes) Demand {
    std::atomic<bool> is_noted = false;
  };

  Bucket& bucket_of(RowName name) { return buckets_[raw(name) & (buckets_.size() - 1)]; }
  static Locker* try_acquire(Bucket& bucket, RowHold& hold);
  Status acquire_without_queueing(Bucket& bucket, RowHold& hold, LockWait wait, const Interrupt& interrupt);
  void note_demand_on(const Locker& holder);
  bool take_over(Bucket& bucket, RowHold& hold, const Locker* holder);
  bool spin(Bucket& bucket, RowHold& hold);
  Status sleep(Bucket& bucket, RowHold& hold, const Interrupt& interrupt, GetReady get_ready);

  LockWaits& waits_;
  const uint64_t seed_;
  const LazyMemory memory_;  // For its huge pages: every lock lands on a random bucket.
  const std::span<Bucket> buckets_;
  std::array<Demand, stripe_count> demands_;  // By worker. Only hints.
};

}  // namespace spillway::txn
