// PastRows remembers stretches of hot leaves as they were at one snapshot. Going back to a snapshot
// takes a walk over all that the leaf has seen since, so a report that looks up hot rows again and
// again would slow down for as long as it ran, and might never end.
//   A1. It is only a cache, of bounded size. Without memory to spare it stays as it is.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/memory_budget.h"
#include "btree/forest.h"

namespace spillway::txn {

class PastRows {
 public:
  PastRows(btree::Forest& forest, MemoryBudget& budget) : forest_(forest), share_(budget) {}

  // As Forest::get().
  Result<btree::Lookup> get(RootId root, Bytes key, Lsn position, std::string& value, io::Deadline deadline);
  void clear();

 private:
  struct Stretch {
    std::string upper;
    btree::Lookup leaf;
    std::map<std::string, std::string, std::less<>> rows;
  };
  using Stretches = std::map<std::pair<RootId, std::string>, Stretch>;  // By their lower bounds.

  const Stretch* find(RootId root, Bytes key) const;
  Status learn(RootId root, Bytes key, io::Deadline deadline);

  btree::Forest& forest_;
  Lsn position_ = no_lsn;
  Stretches stretches_;
  size_t memory_bytes_ = 0;
  MemoryShare share_;
};

}  // namespace spillway::txn
