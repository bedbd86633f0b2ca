// Lookahead passes its input on unchanged, but reads a batch ahead, and starts to fetch the page that
// each row will lead a join to. The join's misses then overlap instead of following one another.
#pragma once

#include <algorithm>
#include <vector>

#include "sql/executor/key_search.h"
#include "sql/executor/operator.h"

namespace spillway::sql {

// How many lookups are started before the first is waited for.
inline constexpr size_t lookahead = 64;

// The size of each batch of lookups, given that of the last. The first is small for the sake of a LIMIT.
constexpr size_t next_batch_size(size_t last) { return std::clamp<size_t>(4 * last, 4, lookahead); }

struct Lookahead final : Operator {
  std::unique_ptr<Rows> open(Execution& execution) const override;
  void explain(Explanation& explanation) const override { input->explain(explanation); }

  OperatorPointer input;
  std::vector<Slot> slots;
  KeyHint hint;
};

}  // namespace spillway::sql
