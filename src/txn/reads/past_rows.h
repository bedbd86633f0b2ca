// PastRows remembers leaves as they were at one snapshot. Going back to a snapshot takes a walk over all
// that the leaf has seen since. A scan pays that once for each leaf. A report that comes to its rows by an
// index or a join would pay it for each row, or for each short scan, slow down for as long as it ran, and
// might never end.
//   PR1. It is only a cache. Its first few megabytes are in memory and the rest in a file. When there is no
//        room in either, it stays as it is.
//   PR2. Whoever looks keys up in ascending order comes to each leaf once, for many keys in a row. So for
//        such a user the walks on one leaf count together, and what it has passed is forgotten.
//   PR3. A leaf with a short history is remembered too, if that is on disk and is walked again and again.
//        Such leaves have a small cache of their own, which begins again when it is full. They would crowd
//        out the dear ones, and to read them from the file would save little.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/memory_budget.h"
#include "btree/forest.h"
#include "txn/history/cache_file.h"
#include "txn/reads/repeated_walks.h"

namespace spillway::txn {

class PastRows {
 public:
  // Where next() puts what it remembers, since other scans may change the cache while that is in use.
  struct Copy {
    std::string rows;
    std::vector<page::Entry> entries;
  };
  struct Batch {
    std::span<const page::Entry> entries;
    Lsn leaf_version = no_lsn;  // The entries depend on no later record.
  };

  enum class Lookups : uint8_t { in_any_order, ascending };

  PastRows(btree::Forest& forest, MemoryBudget& budget, CacheSpace& space,
           Lookups lookups = Lookups::in_any_order)
      : forest_(forest), budget_(budget), space_(space), lookups_(lookups), share_(budget), file_(space) {}

  // For ascending lookups that will end there. After a mass erasure, the rest of a leaf may be megabytes.
  void learn_no_further_than(Bytes upper) { last_upper_ = upper; }

  // As Forest::get(), but it may leave out where the row is now.
  Result<btree::Lookup> get(RootId root, Bytes key, Lsn position, std::string& value, io::Deadline deadline,
                            PageId leaf_hint = btree::no_hint);
  // As RangeReader::next(). The range must have an upper bound.
  Result<Batch> next(btree::RangeReader& reader, size_t wanted, Copy& copy, io::Deadline deadline);
  void clear();

 private:
  // All the rows of a span of keys, packed in ascending order.
  struct Block {
    std::string upper;
    Lsn leaf_version = no_lsn;
    std::string rows;  // Empty if they are in the file.
    uint64_t file_offset = 0;
    size_t file_bytes = 0;
  };
  using Blocks = std::map<std::pair<RootId, std::string>, Block>;  // By their lower bounds.
  // Of the latest lookups among the rows of a tree, or among its chunks (PR2).
  struct Visit {
    PageId leaf = btree::no_hint;
    size_t edits_passed = 0;
  };

  std::optional<btree::Lookup> recall_row(RootId root, Bytes key, std::string& value);
  Status note_walk_on_disk(RootId root, Bytes key, Lsn position, PageId leaf, io::Deadline deadline);
  Status note_ascending_lookup(RootId root, Bytes key, Lsn position, const btree::Lookup& lookup,
                               io::Deadline deadline);
  Blocks::const_iterator find(RootId root, Bytes key) const;
  Blocks::const_iterator find_just_before(RootId root, Bytes key) const;
  Result<btree::Lookup> look_up(const Block& block, Bytes key, std::string& value);
  Result<Batch> recall(Blocks::const_reference block, btree::RangeReader& reader, size_t wanted, Copy& copy);
  bool move_to(Lsn position);
  bool has_room() const;
  Status learn_around(RootId root, Bytes key, io::Deadline deadline);
  Status learn(RootId root, page::KeySpan keys, btree::Order order, io::Deadline deadline);
  static size_t memory_bytes_of(Bytes lower, const Block& block);
  void keep(RootId root, Bytes lower, Block block);
  bool widen_a_neighbour(RootId root, Bytes lower, const Block& empty);

  btree::Forest& forest_;
  MemoryBudget& budget_;
  CacheSpace& space_;
  const Lookups lookups_;
  Bytes last_upper_;  // The caller keeps it alive.
  Lsn position_ = no_lsn;
  btree::EditGaps gaps_;
  std::optional<btree::RangeReader> reader_;
  std::map<RootId, size_t> dear_scans_;
  std::map<Blocks::key_type, Visit> visits_;  // By the first byte of the keys.
  Blocks blocks_;
  size_t memory_bytes_ = 0;
  MemoryShare share_;
  CacheFile file_;
  bool is_file_full_ = false;
  std::string buffer_;
  RepeatedWalks walks_on_disk_;
  std::unique_ptr<PastRows> recent_leaves_;  // PR3.
};

}  // namespace spillway::txn
