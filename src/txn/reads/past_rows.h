// PastRows remembers leaves as they were at one snapshot. Going back to a snapshot takes a walk over all
// that the leaf has seen since. A scan pays that once for each leaf. A report that comes to its rows by an
// index or a join would pay it for each row, slow down for as long as it ran, and might never end.
//   PR1. It is only a cache. Its first few megabytes are in memory and the rest in a file. When there is no
//        room in either, it stays as it is.
#pragma once

#include <map>
#include <string>

#include "base/memory_budget.h"
#include "btree/forest.h"
#include "txn/history/cache_file.h"

namespace spillway::txn {

class PastRows {
 public:
  PastRows(btree::Forest& forest, MemoryBudget& budget, CacheSpace& space)
      : forest_(forest), share_(budget), file_(space) {}

  // As Forest::get().
  Result<btree::Lookup> get(RootId root, Bytes key, Lsn position, std::string& value, io::Deadline deadline,
                            PageId leaf_hint = btree::no_hint);
  void clear();

 private:
  // All the rows of a span of keys, packed in ascending order.
  struct Block {
    std::string upper;
    btree::Lookup leaf;
    std::string rows;  // Empty if they are in the file.
    uint64_t file_offset = 0;
    size_t file_bytes = 0;
  };
  using Blocks = std::map<std::pair<RootId, std::string>, Block>;  // By their lower bounds.

  const Block* find(RootId root, Bytes key) const;
  Result<btree::Lookup> look_up(const Block& block, Bytes key, std::string& value);
  bool has_room() const;
  Status learn_leaf_of(RootId root, Bytes key, io::Deadline deadline);
  Status learn(RootId root, page::KeySpan keys, btree::Order order, io::Deadline deadline);
  void keep(RootId root, Bytes lower, Block block);

  btree::Forest& forest_;
  Lsn position_ = no_lsn;
  btree::EditGaps gaps_;
  std::optional<btree::RangeReader> reader_;
  Blocks blocks_;
  size_t memory_bytes_ = 0;
  MemoryShare share_;
  CacheFile file_;
  bool is_file_full_ = false;
  std::string buffer_;
};

}  // namespace spillway::txn
