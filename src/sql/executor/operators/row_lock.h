// Locking the rows that a scan has found. Under READ COMMITTED a row may have changed since the
// statement's snapshot. It is then judged again in its latest version, as PostgreSQL does.
//
//   LR1. Only the scanned row is ever taken for it. If another has taken its key, that is a 40001. Say Bob's
//        row leaves key 1 and Carol's takes it: his credit must not go to her. Nor may it be dropped in
//        silence, as in PostgreSQL, since the new row may be Bob's own, deleted and inserted again.
//   LR2. A row whose primary key has changed cannot be followed to its new place: it looks deleted. So that
//        no update is lost silently, a row that is gone is a 40001 in a table whose keys have ever changed.
//   LR3. A row that the transaction itself has written since the statement began is passed over. So no
//        statement changes a row twice, or computes from its own results.
//   LR4. The scanned version is back in the frame before the input is asked for its next row. A join may
//        be in the middle of that row, and must go on with the values that it began with.
//   LR5. SKIP LOCKED need not visit the rows that have left its index since the snapshot, since each of them
//        was locked meanwhile. A worker of a queue that had fallen behind would never catch up otherwise: the
//        others delete rows faster than it can find them gone.
//   LR6. A batch reads its next hundred rows before it locks the first. After a wait in the queue of a hot
//        row, each read would have to undo the changes of all who were ahead, under that very lock.
//   LR7. Whoever may remove a key leaves a hold (RS2 in row_shares.h). So FOR KEY SHARE needs no lock of the
//        engine, and passes a change of other columns. A table that has had no sharer, and that no foreign
//        key refers to, is spared the holds: its removers only mark their locks, and a sharer waits for
//        those.
//   LR8. NOWAIT and SKIP LOCKED call a row locked only if that is known. Where a holder has too many locks to
//        tell, they get a 40001, and all others wait.
#pragma once

#include <string>
#include <vector>

#include "sql/executor/operators/recheck.h"
#include "sql/executor/operators/scan.h"
#include "sql/executor/row_shares.h"

namespace spillway::sql {

class PartitionMap;

enum class WhenLocked : uint8_t { wait, fail, skip };

class RowLock {
 public:
  enum class Outcome : uint8_t { unchanged, changed, gone };

  // `is_referenced` says whether any foreign key refers to the table.
  explicit RowLock(TableSlots slots, WhenLocked policy = WhenLocked::wait,
                   RowLockMode mode = RowLockMode::no_key_update, bool is_referenced = false)
      : slots_(slots),
        policy_(policy),
        mode_(mode),
        always_meets_sharers_(mode < RowLockMode::no_key_update ||
                              (mode == RowLockMode::update && is_referenced)),
        is_referenced_(is_referenced),
        reader_(*slots.table) {}

  const TableSlots& slots() const { return slots_; }
  bool skips() const { return policy_ == WhenLocked::skip; }
  void leave_out(PartSet parts) { unwanted_parts_ = parts; }  // Their columns may then read as empty.
  const RowReader& reader() const { return reader_; }

  RowLock in_mode(RowLockMode mode) const {
    RowLock other(slots_, policy_, mode, is_referenced_);
    other.leave_out(unwanted_parts_);
    return other;
  }

  // An UPDATE's new value for a column that a foreign key refers to. Computing it twice does no harm.
  struct NewKey {
    uint16_t column;
    const Expression* value;  // Null if it is taken to differ.
  };
  // A row in which that changes the column is then locked in mode `update`, and so not kept during a wait for
  // its children.
  void expect(NewKey key) {
    new_keys_.push_back(key);
    always_meets_sharers_ = true;
  }

  // For a partitioned table, while it is planned. Only acquire_scanned() finds a row's partition by itself.
  void extend_to(const PartitionMap& map, const Schema& schema);
  RowLock& of_partition(size_t place) { return partitions_[place]; }
  const RowLock& of_partition(size_t place) const { return partitions_[place]; }

  // Locks the row at `key`, and reads all its latest columns into the frame, by way of `buffer`.
  // False if there is no such row, or it is skipped.
  bool acquire(Execution& execution, Bytes key, std::string& buffer) const {
    return lock(execution, key, buffer) == Found::yes;
  }
  // The same, but not for a row that takes the key during the wait (LR1). It always waits.
  bool acquire_same(Execution& execution, Bytes key, std::string& buffer) const;
  // As acquire(), for one who holds the row in mode `add`, and applies that addition.
  bool acquire_beside_adders(Execution& execution, Bytes key, std::string& buffer) const;
  // As acquire(), for the row that a scan left in the frame.
  Outcome acquire_scanned(Execution& execution, std::string& buffer) const;

 private:
  // `overtaken`: it has the engine's lock, but the table's first adder has come before it.
  enum class Found : uint8_t { yes, no, skipped, overtaken };

  Found lock(Execution& execution, Bytes key, std::string& buffer) const;
  bool meets_sharers() const { return always_meets_sharers_ || *slots_.table->has_shared_rows; }
  // `lock_row` takes the engine's lock, and gives what it has found.
  template <typename LockRow>
  Found lock_before_any_sharer(Execution& execution, Bytes key, LockRow lock_row) const;
  Found lock_after_sharers(Execution& execution, Bytes key, std::string& buffer,
                           absl::FunctionRef<Found()> lock_row) const;
  Found lock_again(Execution& execution, Bytes key, std::string& buffer,
                   absl::FunctionRef<Found()> lock_row) const;
  RowLockMode mode_for(Execution& execution, Bytes key, const std::string& row) const;
  Found hold_key(Execution& execution, Bytes key, std::string& buffer) const;
  Found await(Execution& execution, RowShares::Conflict conflict) const;
  LockWait engine_wait() const;
  bool was_erased_by_another(Execution& execution, Bytes key) const;

  TableSlots slots_;
  WhenLocked policy_;
  RowLockMode mode_;
  bool always_meets_sharers_;
  bool is_referenced_;
  RowReader reader_;
  PartSet unwanted_parts_ = 0;
  std::vector<NewKey> new_keys_;
  const PartitionMap* partition_map_ = nullptr;
  std::vector<RowLock> partitions_;
};

// LR7, for one who has locked the row and may remove its key. If this says no, the lock has its mark.
bool removal_needs_hold(Transaction& transaction, const Table& table, Bytes key);

// FOR UPDATE and its kin.
struct LockRows final : Operator {
  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  bool flatten(OperationList& list) const override;
  size_t depth() const override { return 1 + input->depth(); }

  OperatorPointer input;
  std::vector<RowLock> locks;
  Recheck recheck;
  std::vector<Assignment> outputs;  // They are evaluated again for a changed row.
};

}  // namespace spillway::sql
