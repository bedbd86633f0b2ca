// RowLocker takes one transaction's row locks, wherever others may keep theirs: in the table of row locks,
// or in the layers of a write set that has spilled. Thus locks take no more memory than writes do, and no
// number of them locks a row that the transaction has not touched.
//   RL1. A transaction's first few locks stay in the table. Each later one has an entry in the write set,
//        with no savepoint between the two: the write itself, or else a note of the lock. So rolling back
//        undoes both or neither.
//   RL2. A spill lists its layers with their trees before it releases those locks in the table. So whoever
//        gets one of them there finds the version of the list changed, and looks again.
//   RL3. Nobody waits for a spilled lock while holding that row in the table. Its owner could come back to
//        the row, and the two would deadlock over a lock that the owner has all along.
//   RL4. Waiting for a spilled lock is waiting for its owner's token, an ordinary lock in the table. So it
//        times out, is cancelled, is reported and takes part in the search for deadlocks like any other wait.
#pragma once

#include <vector>

#include "txn/context/write_set.h"
#include "txn/engine/engine.h"

namespace spillway::txn {

struct RowWatch {
  RowName name;
  uint32_t releases;
  SpilledLocks::Version spilled;
};

class RowLocker {
 public:
  RowLocker(Engine& engine, Locker& locker, WriteSet& writes, Interrupt& interrupt)
      : engine_(engine), locker_(locker), writes_(writes), interrupt_(interrupt) {}

  // For these the transaction must hold the tree in mode `write` at least.
  RowWatch watch(Tree& tree, RowName name) {
    return {name, engine_.locks().releases(name), tree.spilled_locks().version()};
  }
  // On failure, the caller releases what the locker has gained.
  Status lock(Tree& tree, Bytes stored_key, const RowWatch& watch, LockWait wait, GetReady get_ready = [] {});
  // With the row locked: false if what was read of it since the watch began is still the latest.
  // Whoever changes a row releases its lock afterwards, and the watch would have seen that.
  bool may_have_changed(Tree& tree, const RowWatch& watch) {
    return engine_.locks().releases(watch.name) != watch.releases ||
           tree.spilled_locks().version() != watch.spilled;
  }
  void mark(RowName name);
  Result<Marked> is_marked(Tree& tree, Bytes stored_key, RowName name);
  // RL1: whether the lock that was taken last needs an entry in the write set.
  bool needs_entry() const { return locker_.rows.size() > engine_.limits().resident_row_locks; }

  // After a spill has succeeded. Earlier marks of the locker must then pass through clamp().
  void hand_over_to_layers();
  LockMark clamp(LockMark mark) const;
  // After the write set has lost layers to a rollback.
  void release_dropped_layers();
  // Before the write set is cleared.
  void release_all_layers();

 private:
  void list_layers();

  Engine& engine_;
  Locker& locker_;
  WriteSet& writes_;
  Interrupt& interrupt_;
  LockToken token_;
  std::vector<Tree*> listed_with_;
};

}  // namespace spillway::txn
