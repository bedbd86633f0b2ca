// The locks that several transactions may hold on one row: those of FOR SHARE, of FOR KEY SHARE, and of a
// child on its parent (journal/foreign-keys.md). The engine's lock on a row is exclusive, so these lie beside
// it.
//   RS1. Sharers never wait for each other. A holder of the key does not hold up a change of other columns.
//   RS2. A writer has the engine's lock, and so need only wait for sharers. But a child takes no such lock,
//   so
//        whoever may remove a parent's key leaves a hold for children to find.
//   RS3. A waiter waits for a lock in the engine that the holder has until it ends. So the engine sees
//        deadlocks and timeouts, and reports the wait. A holder that rolls back to a savepoint changes to a
//        new lock, so that its waiters look again.
//   RS4. A transaction names at most max_named_rows. Each further hold covers all the rows of its table in
//   one shard.
#pragma once

#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "base/latch.h"
#include "io/tasks/intrusive_list.h"
#include "spillway/transaction.h"
#include "sql/catalog/table.h"
#include "sql/types/hash_table.h"

namespace spillway::sql {

// As FOR KEY SHARE, FOR SHARE, FOR NO KEY UPDATE and FOR UPDATE.
enum class RowLockMode : uint8_t { key_share, share, no_key_update, update };

class RowShares;

// The holds of all transactions. Any thread may use it.
class RowShareTable {
 private:
  friend class RowShares;

  struct Hold : io::ListLinks<Hold> {
    uint64_t row = 0;  // A hash of its key. Rows with the same one only wait for each other needlessly.
    ObjectId table{};
    RowLockMode mode = RowLockMode::key_share;
    bool covers_shard = false;  // RS4.
    const RowShares* owner = nullptr;
  };

  // A child looks only at those who may remove a key, however many others share its parent.
  struct alignas(64) Shard {
    Latch latch;
    io::IntrusiveList<Hold> sharers;
    io::IntrusiveList<Hold> removers;
  };

  Shard& shard_of(uint64_t row) { return shards_[row % shards_.size()]; }

  std::vector<Shard> shards_ = std::vector<Shard>(1024);
};

// The holds of one session's transaction.
class RowShares {
 public:
  using Holder = std::shared_ptr<const ExternalLock>;

  static constexpr size_t max_named_rows = 32'768;

  RowShares(RowShareTable& table, Transaction& transaction) : table_(table), transaction_(transaction) {}
  RowShares(const RowShares&) = delete;
  RowShares& operator=(const RowShares&) = delete;
  ~RowShares() { keep_first(0); }

  // Null if it has the lock now. Otherwise a transaction that is in the way.
  Holder try_acquire(const Table& table, Bytes key, RowLockMode mode);
  void await(Holder holder);
  void acquire(const Table& table, Bytes key, RowLockMode mode) {
    while (Holder holder = try_acquire(table, key, mode)) await(std::move(holder));
  }

  // For savepoints.
  size_t size() const { return holds_.size(); }
  void roll_back_to(size_t count);
  // After the engine's transaction has ended.
  void end();

 private:
  using Hold = RowShareTable::Hold;

  void keep_first(size_t count);
  Holder presence() const;
  uint64_t identity_of(const Hold& hold) const;
  Holder find_conflict(const io::IntrusiveList<Hold>& holds, const Hold& wanted) const;

  RowShareTable& table_;
  Transaction& transaction_;
  std::deque<Hold> holds_;
  HashSet<uint64_t> held_;
  Holder presence_;               // RS3. Others copy it only while they have the latch of one of our holds.
  mutable Latch presence_latch_;  // For changing it while there are holds.
  bool is_present_ = false;
  bool has_dropped_holds_ = false;  // For which somebody may still be waiting.
  std::vector<Holder> ended_;       // Their holds may outlast their locks for a moment.
};

}  // namespace spillway::sql
