// The locks that several transactions may hold on one row: those of FOR SHARE, of FOR KEY SHARE, and of a
// child on its parent (journal/foreign-keys.md). The engine's lock on a row is exclusive, so these lie beside
// it.
//   RS1. Sharers never wait for each other. A holder of the key does not hold up a change of other columns.
//   RS2. A writer has the engine's lock, and so need only wait for sharers. But a child takes no such lock,
//        so whoever may remove a parent's key leaves a hold for children to find.
//   RS3. A waiter waits for a lock in the engine that the holder has until it ends. So the engine sees
//        deadlocks and timeouts, and reports the wait. A holder that rolls back to a savepoint changes to a
//        new lock, so that its waiters look again.
//   RS4. Beyond max_single_holds, one hold stands for all further rows of its table in one shard, and lists
//        them in a few bytes each. Only at millions of rows, or without memory, does the list end. The
//        hold is then perhaps in the way of any other row there.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "base/latch.h"
#include "io/tasks/intrusive_list.h"
#include "spillway/transaction.h"
#include "sql/catalog/table.h"
#include "sql/types/hash_table.h"
#include "sql/types/transaction_end.h"

namespace spillway::sql {

// As FOR KEY SHARE, FOR SHARE, FOR NO KEY UPDATE and FOR UPDATE.
enum class RowLockMode : uint8_t { key_share, share, no_key_update, update };

class MemoryGrant;
class RowShares;
class Workspace;

// The holds of all transactions. Any thread may use it.
class RowShareTable {
 private:
  friend class RowShares;

  // The highest bytes of a row's hash. With the shard's number, they are the whole of it.
  using ListedRow = std::array<char, 7>;
  enum class Cover : uint8_t { no, perhaps, yes };

  struct Hold : io::ListLinks<Hold> {
    Cover covers(uint64_t other) const;

    uint64_t row = 0;  // A hash of its key. Rows with the same one only wait for each other needlessly.
    ObjectId table{};
    RowLockMode mode = RowLockMode::key_share;
    bool is_for_many = false;     // RS4.
    bool has_overflowed = false;  // It has rows that are not listed.
    uint32_t place = 0;           // Among its owner's.
    const RowShares* owner = nullptr;
    std::unique_ptr<HashSet<ListedRow>> rows = {};  // Of one for many.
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

  struct Conflict {
    explicit operator bool() const { return holder != nullptr; }

    Holder holder;
    bool is_certain = true;  // RS4.
  };

  static constexpr size_t max_single_holds = 32'768;

  RowShares(Workspace& workspace, Transaction& transaction);
  RowShares(const RowShares&) = delete;
  RowShares& operator=(const RowShares&) = delete;
  ~RowShares();

  // None if it has the lock now. Otherwise a transaction that is in the way, or else one that may be.
  Conflict try_acquire(const Table& table, Bytes key, RowLockMode mode);
  void await(Holder holder);
  void acquire(const Table& table, Bytes key, RowLockMode mode) {
    while (Conflict conflict = try_acquire(table, key, mode)) await(std::move(conflict.holder));
  }

  using Mark = size_t;
  Mark mark() const { return std::min(holds_.size(), max_single_holds) + listings_.size(); }
  void roll_back_to(Mark count);
  void end(TransactionEnd how);

 private:
  using Hold = RowShareTable::Hold;

  // A row that was added to a hold for many, so that a rollback can take it out.
  struct [[gnu::packed]] Listing {
    RowShareTable::ListedRow row;
    uint32_t hold : 22;  // Its place in holds_.
    uint32_t is_first : 1;
    uint32_t overflows : 1;  // The row is the first that the hold has had no room for.
  };
  static_assert(sizeof(Listing) == 10);

  void add(io::IntrusiveList<Hold>& holds, Hold wanted, bool has_room);
  bool make_room_for_row();
  void keep_first(size_t count);
  Holder presence() const;
  uint64_t identity_of(const Hold& hold) const;
  Conflict find_conflict(const io::IntrusiveList<Hold>& holds, const Hold& wanted) const;

  Workspace& workspace_;
  RowShareTable& table_;
  Transaction& transaction_;
  std::deque<Hold> holds_;
  std::deque<Listing> listings_;
  HashMap<uint64_t, Hold*> held_;
  std::unique_ptr<MemoryGrant> memory_;  // For the lists of RS4.
  Holder presence_;               // RS3. Others copy it only while they have the latch of one of our holds.
  mutable Latch presence_latch_;  // For changing it while there are holds.
  bool is_present_ = false;
  bool has_dropped_holds_ = false;  // For which somebody may still be waiting.
  std::vector<Holder> ended_;       // Their holds may outlast their locks for a moment.
};

}  // namespace spillway::sql
