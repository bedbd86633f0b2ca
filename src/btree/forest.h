// Forest is all the B+trees of a database, in one space of pages. Any task may call it. It knows
// nothing of locks or transactions: it offers reads as of a log position, and atomic batches.
//   F1. A read at position P, with P <= tail.end(), sees exactly the batches that end at or before P.
//       max_lsn reads the latest state, which may not be durable yet.
//   F2. apply() changes all of its keys in one redo group, or fails and changes none of them.
//   F3. Splits and merges are groups of their own that change no key, so recovery undoes nothing.
//   F4. Nobody may read or change a tree once destroy_tree() has begun on it.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "btree/access/history.h"
#include "btree/access/mutation.h"
#include "btree/access/range_reader.h"
#include "btree/tree_size.h"
#include "io/environment.h"
#include "log/tail.h"

namespace spillway::pool {
class BufferPool;
struct UncachedRow;
}  // namespace spillway::pool

namespace spillway::btree {

class Prefetcher;
struct Workshop;

// The tree that every database has from its first moment.
inline constexpr RootId first_root{2};

struct Lookup {
  bool found = false;
  PageId leaf = no_hint;
  Lsn leaf_version = no_lsn;  // The answer depends on no later record.
  size_t leaf_free_bytes = 0;
  size_t edits_passed = 0;  // What it took to go back to the position.
};

// Has the last word on a batch. It is given the end of the log, which stands still meanwhile, and
// runs under latches: it must be brief and must not suspend.
using Validator = absl::FunctionRef<Status(Lsn end)>;

// One of several batches that are applied together, each as a group of its own.
struct ShortBatch {
  // Enough for a row with many indexes. A longer batch would hold its first latches for too long.
  static constexpr size_t max_mutations = 24;
  static constexpr size_t max_together = 8;

  std::span<const Mutation> mutations;
  Lsn end = no_lsn;  // The position after it, once it has been applied.
};

enum class Changes : uint8_t { all, erasures };

inline bool is_among(const page::Edit& edit, Changes changes) {
  return changes == Changes::all || !page::shape_of(edit.kind).key_remains || edit.marks_reuse();
}

struct TreeSummary {
  uint64_t entries = 0;
  uint64_t leaves = 0;
  uint64_t inner_nodes = 0;
  uint64_t leaf_bytes_used = 0;
};

class Forest {
 public:
  // Writes the first pages if the log has never had them. Call it, and destroy the result, in a task.
  static Result<std::unique_ptr<Forest>> open(io::Environment& environment, pool::BufferPool& pool,
                                              log::Tail& tail, History& history, io::Deadline deadline);
  ~Forest();

  Result<Lookup> get(RootId root, Bytes key, Lsn position, std::string& value, io::Deadline deadline,
                     PageId leaf_hint = no_hint, EditGaps* gaps = nullptr);
  // The same from a row that came past the cache. Nothing if only the leaf can tell, as when the key has
  // changed since.
  std::optional<Lookup> get(pool::UncachedRow& row, Lsn position, std::string& value);
  Result<bool> has_changed_since(RootId root, Bytes key, Lsn position, io::Deadline deadline);
  // The record of the latest such change, or no_lsn. `walk` is given the leaf and the edits passed.
  Result<Lsn> last_change_since(RootId root, Bytes key, Lsn position, io::Deadline deadline,
                                PageId leaf_hint = no_hint, Lookup* walk = nullptr,
                                Changes changes = Changes::all, EditGaps* gaps = nullptr);
  // Narrows the bounds, which lie around `key`, to its leaf, and visits the edits between them since
  // `position`. Any edit of theirs that it has not visited comes after the version that it returns.
  Result<Lsn> for_each_edit_near(RootId root, Bytes key, std::string& lower, std::string& upper, Lsn position,
                                 absl::FunctionRef<void(const page::Edit&)> visit, io::Deadline deadline,
                                 EditGaps* gaps);
  bool is_history_on_disk(Lsn position) const;
  // True if the versions of a few leaves show that none of `keys` has changed between `position` and
  // the start of this call. False says nothing. It fetches no page and never suspends.
  bool is_plainly_unchanged(RootId root, page::KeySpan keys, Lsn position);
  // Ascending keys inside `keys` that cut them into about so many ranges of similar size. It reads no leaf.
  Result<std::vector<std::string>> split_keys(RootId root, page::KeySpan keys, size_t ranges,
                                              io::Deadline deadline);
  // See btree/access/split_keys.h.
  Result<std::string> for_each_sibling_leaf(RootId root, page::KeySpan keys, io::Deadline deadline,
                                            absl::FunctionRef<void(Bytes, PageId)> visit);
  RangeReader range_reader();
  Prefetcher& prefetcher();

  // A tree's mutations stand together, in strictly ascending order of keys, within the sizes of
  // page/page.h. Returns the position after the batch. Fails as too_large if the batch needs more
  // leaves or redo than one group may have (BW5), or so many leaves that others keep getting in between. A
  // single mutation never does.
  Result<Lsn> apply(std::span<const Mutation> mutations, io::Deadline deadline);
  Result<Lsn> apply(std::span<const Mutation> mutations, io::Deadline deadline, Validator validator);
  // Applies those that need not wait, in their order, with one append to the log. It never suspends, and
  // leaves the others for apply().
  void try_to_apply(std::span<ShortBatch* const> batches);

  // Does now the splits that applying these would need, and fetches their leaves.
  Status make_room(std::span<const Mutation> mutations, io::Deadline deadline);

  // A tree exists, across crashes too, from create_tree() to the end of destroy_tree(). An
  // interrupted destroy_tree() can be repeated. list_trees() reads a page for each 512 MiB of data.
  Result<RootId> create_tree(io::Deadline deadline, page::Confidential confidential = page::Confidential::no);
  Status destroy_tree(RootId root, io::Deadline deadline);
  // Of a tree that this object has created.
  page::Generation generation_of(RootId root) const;
  // As BufferPool::guard_tree(), until the tree is destroyed. Call it before any page of the tree is fetched.
  void guard_tree(RootId root);
  void stop_guarding_tree(RootId root);
  // No memory node sees the tree's present or later pages (BufferPool::withhold). Nobody may be changing it.
  Status withhold_tree(RootId root, io::Deadline deadline);
  bool is_withheld(RootId root) const;
  Result<std::vector<RootId>> list_trees(io::Deadline deadline);

  // Walks every tree, checking its order and its fences, and that each allocated page is in exactly
  // one place. Nothing waits for it, so the counts are exact only if nothing changes meanwhile.
  Result<TreeSummary> verify(io::Deadline deadline);

  Workshop& workshop();  // For repairs (btree/salvage.h).

  // As btree/tree_size.h says.
  Result<uint64_t> count_pages(RootId root, io::Deadline deadline, size_t sample_nodes = usual_sample_nodes);
  uint64_t allocated_pages() const;
  // For a standby, where that is as of open(). It may wait for a page, and gives the old number if it must.
  uint64_t read_allocated_pages();
  void report(MetricsVisitor& visitor) const;

 private:
  struct Parts;
  explicit Forest(std::unique_ptr<Parts> parts);

  const std::unique_ptr<Parts> parts_;
};

}  // namespace spillway::btree
