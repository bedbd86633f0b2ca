// RepeatedWalks notices a reader that keeps walking the history of the same leaves on disk. Such a walk is
// dear however short it is. Example: ten payments have changed a leaf of 300 rows, and an old transaction
// then writes them all. That is 3,000 reads of the disk, during which it holds its locks.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"

namespace spillway::txn {

class RepeatedWalks {
 public:
  // True if it is time to learn the leaf, which costs about as much as the walks so far.
  bool note_walk(PageId leaf) {
    if (walks_.size() == most_leaves) walks_.clear();
    if (++walks_[leaf] < walks_before_learning) return false;
    walks_.erase(leaf);
    return true;
  }

  void clear() { walks_.clear(); }

 private:
  static constexpr int walks_before_learning = 3;
  // Whoever comes back to a leaf more seldom would not find it in a small cache any more.
  static constexpr size_t most_leaves = 256;

  absl::flat_hash_map<PageId, int> walks_;
};

}  // namespace spillway::txn
