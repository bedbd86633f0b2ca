// ChangedKeys answers whether a key has been changed since a snapshot, which a transaction asks for each row
// that it writes. The answer takes a walk over all that the leaf has seen since. An old transaction that
// writes many rows would walk each leaf once for each row, so this remembers what the walks have found.
//   CK1. Of the keys of a span, exactly those in `changed` were edited between the snapshot and
//        `known_until`.
//   CK2. It is only a cache. When it is full it begins again, since most large writes go through their keys
//        in order.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <string>

#include "base/memory_budget.h"
#include "btree/forest.h"
#include "txn/reads/repeated_walks.h"

namespace spillway::txn {

class ChangedKeys {
 public:
  ChangedKeys(btree::Forest& forest, MemoryBudget& budget, btree::Changes changes)
      : forest_(forest), changes_(changes), share_(budget) {}

  // As Forest::has_changed_since(). It begins again when the snapshot is another.
  Result<bool> contains(RootId root, Bytes key, Lsn snapshot, io::Deadline deadline, PageId leaf_hint);
  // As Forest::last_change_since().
  Result<Lsn> last_change(RootId root, Bytes key, Lsn snapshot, io::Deadline deadline,
                          PageId leaf_hint = btree::no_hint);
  void clear();

 private:
  struct Span {
    void note_edit(const page::Edit& edit, Bytes centre);
    size_t memory_bytes() const;

    std::string lower;
    std::string upper;
    Lsn known_until = no_lsn;
    absl::btree_map<std::string, Lsn, std::less<>> changed;  // With the latest edit of each.
  };
  using Spans = std::map<std::pair<RootId, std::string>, Span>;  // By their lower bounds.

  btree::EditGaps* gaps_since(Lsn position) { return position == snapshot_ ? &gaps_ : nullptr; }
  bool is_worth_learning(const btree::Lookup& walk, Lsn since);
  Spans::iterator find(RootId root, Bytes key);
  Span take_span_around(RootId root, Bytes key, Lsn snapshot);
  Status learn_around(RootId root, Bytes key, Lsn snapshot, io::Deadline deadline);

  btree::Forest& forest_;
  const btree::Changes changes_;
  Lsn snapshot_ = no_lsn;
  size_t dear_walks_ = 0;
  RepeatedWalks walks_on_disk_;
  btree::EditGaps gaps_;
  Spans spans_;
  size_t memory_bytes_ = 0;
  MemoryShare share_;
};

}  // namespace spillway::txn
