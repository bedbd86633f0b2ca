// ReusedKeys remembers the keys that a transaction has erased and then written again. Its commit logs that as
// a plain change of the value, so only this can tell a statement that has waited for the row that it now has
// another row before it. Any task may call it.
//   RU1. A commit notes its keys before it releases their locks.
//   RU2. Only the latest keys are kept. About a position before them it says `unknown`, and never `no`,
//        unless the tree has had no key reused since.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <utility>

#include "base/latch.h"
#include "base/units.h"
#include "spillway/cursor.h"
#include "txn/trees/tree.h"

namespace spillway::txn {

class ReusedKeys {
 public:
  // It holds up to twice as much.
  static constexpr size_t generation_bytes = 1 * MiB;
  static size_t bytes_for(Bytes stored_key) { return 2 * sizeof(Positions::value_type) + stored_key.size(); }

  void add(Tree& tree, Bytes stored_key, Lsn position);
  // For a commit that cannot say which of the tree's keys it has reused.
  void add_unnamed(Tree& tree, Lsn position);

  // The caller has locked the key.
  Erased since(const Tree& tree, Bytes stored_key, Lsn position) const;

 private:
  using Positions = absl::flat_hash_map<std::pair<TreeId, std::string>, Lsn>;
  struct Generation {
    Positions positions;
    size_t bytes = 0;
    Lsn last = no_lsn;
  };

  mutable Latch latch_;
  Generation newer_;
  Generation older_;
  Lsn forgotten_until_ = no_lsn;
};

}  // namespace spillway::txn
