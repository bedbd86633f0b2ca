// Reading at one moment: View and Cursor. Both belong to the task that runs their Transaction.
//   V1. What they show never changes: one snapshot of the committed data, plus what their own
//       transaction had written when they were made.
//   V2. They take no row locks, and neither wait for writers nor hold them up.
//   V3. They stay usable across later statements. Once their transaction has ended, or rolled back
//       to a savepoint older than they are, they fail (a cursor, after the rows that it has already read).
//       They must not outlive the Transaction object.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "spillway/keys.h"
#include "spillway/status.h"
#include "spillway/value_parts.h"

namespace spillway {

enum class LogPosition : uint64_t;

namespace txn {
class ReadView;
class Scan;
struct SharedSnapshot;
}  // namespace txn

class Cursor {
 public:
  struct Row {
    Bytes key;
    Bytes value;
  };

  // Steps to the next row, the first one included. False once the range is exhausted.
  Result<bool> next() {
    if (row_ + 1 < batch_end_) {
      ++row_;
      return true;
    }
    return next_batch();
  }

  void leave_out(PartSet parts);  // Of all rows. Call it before the first next().

  // After next() returned true. The bytes stay valid until the following next().
  Bytes key() const { return row_->key; }
  Bytes value() const { return row_->value; }
  // After next() failed as corrupt: the key of the row whose long value could not be read. Otherwise empty.
  Bytes torn_key() const;

 private:
  friend class View;
  struct Release {
    void operator()(txn::Scan* scan) const;
  };

  explicit Cursor(txn::Scan* scan);
  Result<bool> next_batch();

  std::unique_ptr<txn::Scan, Release> scan_;
  const Row* row_;
  const Row* batch_end_;
};

// The committed rows of one moment, for Transaction::import_snapshot(). Any task may copy it. It keeps those
// rows readable for as long as it lives, which must not be longer than the Database does.
using Snapshot = std::shared_ptr<const txn::SharedSnapshot>;

class View {
 public:
  // Another handle on the same rows, which may outlive this one.
  View share() const;
  // It does not include this transaction's writes.
  Result<Snapshot> export_snapshot() const;

  // False if the key is absent. Otherwise its value replaces the content of `value`.
  Result<bool> get(TreeId tree, Bytes key, std::string& value, PartSet unwanted = 0,
                   const ValueProjection* used = nullptr) const;

  // The cursor keeps its own copy of the bounds, and may outlive this view.
  Result<Cursor> scan(TreeId tree, const KeyRange& range = {},
                      Direction direction = Direction::forward) const;

  bool shows(LogPosition commit) const;
  bool is_older_than(TreeId tree) const;

  // These two are for whoever finds a row through the view and then locks it. What lies under its key by then
  // may be another row, or the result of the caller's own work.

  // Whether this transaction has written or erased the key since the view was made.
  Result<bool> was_written_since(TreeId tree, Bytes key) const;
  // Whether another one has erased it since the view's snapshot, even if it was written again. The caller has
  // locked the key.
  Result<bool> was_erased_since(TreeId tree, Bytes key) const;

 private:
  friend class ParallelScan;
  friend class Transaction;
  struct Release {
    void operator()(txn::ReadView* view) const;
  };

  explicit View(txn::ReadView* view) : view_(view) {}

  std::unique_ptr<txn::ReadView, Release> view_;
};

}  // namespace spillway
