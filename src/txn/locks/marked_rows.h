// MarkedRows keeps the marks (Transaction::mark_lock) of one transaction's locks that may leave the table of
// row locks. Only that transaction changes it, and any thread may call contains().
//   MR1. It never denies a row that was added and not taken back.
//   MR2. Memory is bounded. Only at millions of rows, or without room, does it say `perhaps` of the rest.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <memory>

#include "base/latch.h"
#include "txn/locks/row_holds.h"

namespace spillway::txn {

enum class Marked : uint8_t { no, perhaps, yes };

class MarkedRows {
 public:
  void add(RowName name);
  Marked contains(RowName name) const;

  // For savepoints.
  size_t changes() const { return changes_; }
  // It may suspend if the rows are very many.
  void roll_back_to(size_t changes) {
    if (changes < changes_) [[unlikely]] {
      undo_all_but(changes);
    }
  }

 private:
  struct Names {
    std::deque<RowName> in_order;
    absl::btree_set<RowName> set;  // A hash table would stall the worker when it grows.
    bool has_overflowed = false;   // MR2. That is then the last change.
  };

  bool has_room() const;
  void undo_all_but(size_t kept);

  size_t changes_ = 0;
  mutable Latch latch_;
  std::unique_ptr<Names> names_;  // Null without changes.
};

}  // namespace spillway::txn
