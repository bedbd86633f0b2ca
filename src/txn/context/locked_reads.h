// What a serializable transaction has read, within savepoints, under locks that keep it true. Such a read
// needs no validation, so a child commits although its parent's balance has changed. But a rollback to a
// savepoint releases the locks, and the client still knows what it has learned.
//   LR1. Each read stays here until no older savepoint is left, or a rollback moves it into the read set.
//   LR2. Beyond a few nested savepoints, a rollback moves some earlier reads too. That bounds the memory.
#pragma once

#include <memory>
#include <vector>

#include "txn/context/read_set.h"

namespace spillway::txn {

class LockedReads {
 public:
  bool has_savepoint() const { return savepoints_ > 0; }
  // Where a read belongs that is made now. There must be a savepoint. It lasts until the next call.
  ReadSet& current(MemoryBudget& budget);

  void note_savepoint() { ++savepoints_; }
  // Both are told how many savepoints are left. The second says whether it has moved anything.
  void release(size_t left);
  bool roll_back(size_t left, ReadSet& validated);

 private:
  struct Level {
    size_t savepoints;  // That were there at its last read, and still are.
    std::unique_ptr<ReadSet> reads;
  };

  size_t savepoints_ = 0;
  std::vector<Level> levels_;  // The outermost first.
};

}  // namespace spillway::txn
