// A lookahead passes its input on, but reads a batch ahead, and starts to fetch the page that
// each row will lead a join, a subquery or an upsert to. Those misses then overlap instead of following one
// another. An error in the input is raised only when its row's turn has come.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "sql/executor/key_search.h"
#include "sql/executor/operator.h"

namespace spillway::sql {

// The size of each batch of lookups, given that of the last. The first is small for the sake of a LIMIT.
constexpr size_t next_batch_size(size_t last) { return std::clamp<size_t>(4 * last, 4, lookahead); }

// What the consumer does with the rows. If it takes all, there is no point in beginning with a small batch.
// If any order will do, they are sorted by their keys, up to a megabyte at a time. Two such statements then
// lock rows in the same order and cannot deadlock, and keys that share a leaf come together. The order is
// kept after all if a function or a trigger could tell it.
enum class Demand : uint8_t { some_rows, all_rows, all_rows_in_any_order };

struct LookaheadTarget {
  KeyHint hint;
  // For a range of a secondary index: the rows of so many of its first entries are fetched too.
  const Table* table = nullptr;
  const Index* index = nullptr;
  size_t rows = 0;
  // Of a HashLookup, which takes the place of the hint once it has built its table.
  std::optional<Slot> hash_handle = {};
  // The key to prefetch in that table. Empty unless the lookup is opened together with the lookahead, since
  // the handle could otherwise be that of a table which is gone.
  std::span<const KeyPart> probe = {};
  std::optional<Slot> hit_flag = {};  // Of a Memoize above the lookup.
};

using LookaheadTargets = std::vector<LookaheadTarget>;

// `slots` are those of the input that are used.
OperatorPointer with_lookahead(OperatorPointer input, std::vector<Slot> slots, LookaheadTargets targets,
                               Demand demand = Demand::some_rows);
// The same without any fetch, for the input of a statement that locks its rows (LR6 in row_lock.h).
OperatorPointer with_read_ahead(OperatorPointer input, std::vector<Slot> slots);

}  // namespace spillway::sql
