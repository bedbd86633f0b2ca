// RowPrefetcher reads the first entries of some ranges of secondary indexes, and fetches their rows together.
// The scans of those ranges would otherwise each wait for their own few rows. It is only a hint, so it
// ignores errors, and it does less and less while it finds that nothing was missing.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/executor/operators/lookahead.h"

namespace spillway::sql {

class RowPrefetcher {
 public:
  explicit RowPrefetcher(Execution& execution) : execution_(execution) {}

  // Forgets the ranges of the last batch of outer rows.
  void begin_batch();
  // For the outer row in the frame, which has that position in the batch.
  void add(const LookaheadTarget& target, size_t position, EvaluationContext& context);
  // Before that outer row is given. It fetches for only so many more that a small cache keeps their pages.
  void advance_to(size_t position) {
    if (next_ < ranges_.size() && ranges_[next_].position <= position) fetch_next();
  }

 private:
  struct Range {
    const LookaheadTarget* target;
    size_t position;
    std::string begin;
    std::optional<std::string> end;
  };

  void fetch_next();
  size_t add_rows_of(const Range& range, KeyBatch& keys);

  Execution& execution_;
  std::vector<Range> ranges_;
  size_t next_ = 0;
  bool is_active_ = false;
  bool has_missed_ = false;  // In this batch.
  size_t pause_batches_ = 0;
  size_t batches_until_active_ = 0;
};

}  // namespace spillway::sql
