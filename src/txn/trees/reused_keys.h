// ReusedKeys knows the keys of one tree that large commits have erased and then written again. A small commit
// marks those in its redo. A large one leaves only new values, so only this can tell a statement that has
// waited for the row that it now has another row before it. Any task may call it.
//   RU1. A commit adds its keys before it releases their locks.
//   RU2. They lie in a private tree, which is kept for as long as any snapshot is older than the commit (D1).
//        So there may be any number of them.
#pragma once

#include <vector>

#include "base/latch.h"
#include "txn/trees/tree_store.h"

namespace spillway::txn {

class ReusedKeys {
 public:
  // It takes over the tree `keys`. No snapshot is older than `horizon`.
  void add(TreeStore& store, RootId keys, Lsn commit, Lsn horizon);

  // Whether a commit after the snapshot has reused the key. The caller keeps that snapshot, and has locked
  // the key.
  Result<bool> contains(btree::Forest& forest, Bytes stored_key, Lsn snapshot, io::Deadline deadline) const;

 private:
  struct Commit {
    Lsn position;
    RootId keys;
  };

  mutable Latch latch_;
  std::vector<Commit> commits_;
};

}  // namespace spillway::txn
