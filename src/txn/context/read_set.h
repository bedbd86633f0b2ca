// The ranges of keys that a serializable transaction has read, absent keys included.
//   S1. It may grow to cover keys that were not read, which costs a needless conflict. It never
//       loses one. That is how its memory stays bounded.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/memory_budget.h"
#include "btree/forest.h"
#include "page/key_span.h"

namespace spillway::txn {

class ReadSet {
 public:
  explicit ReadSet(MemoryBudget& budget) : share_(budget) {}

  // `keys` must have an upper bound.
  void add(RootId root, page::KeySpan keys);
  void add_key(RootId root, Bytes key);
  void add_all(const ReadSet& other);
  bool empty() const { return ranges_.empty(); }
  bool covers(RootId root, Bytes key) const;
  void clear();

  // Then no moment explains all that the transaction has seen, and it cannot commit.
  void note_read_past_snapshot() { has_read_past_snapshot_ = true; }
  bool has_read_past_snapshot() const { return has_read_past_snapshot_; }

  // Some of it was read not in the snapshot, but as late as this. no_lsn if none was.
  Lsn latest_position() const { return latest_position_; }
  void note_position(Lsn position) { latest_position_ = position; }

  // Call it after the last add(), and before validate().
  void prepare() { normalise(false); }
  // A shortcut for a small set: see Forest::is_plainly_unchanged().
  bool is_plainly_unchanged(btree::Forest& forest, Lsn position) const;
  // Fails as a conflict if the log between the two positions changes one of the keys.
  // `is_no_change` may excuse the edits of a key.
  using IsNoChange = absl::FunctionRef<Result<bool>(RootId, Bytes)>;
  Status validate(btree::History& history, Lsn from, Lsn to,
                  std::optional<IsNoChange> is_no_change = {}) const;

 private:
  struct Range {
    RootId root;
    std::string lower;
    std::string upper;

    size_t memory_bytes() const { return sizeof(Range) + lower.size() + upper.size(); }
  };

  void push(Range range);
  void normalise(bool coarsen);
  bool covers_when_prepared(RootId root, Bytes key) const;

  MemoryShare share_;
  std::vector<Range> ranges_;
  size_t normal_count_ = 0;  // How many there were when they were last sorted.
  size_t memory_bytes_ = 0;
  Lsn latest_position_ = no_lsn;
  bool has_read_past_snapshot_ = false;
};

}  // namespace spillway::txn
