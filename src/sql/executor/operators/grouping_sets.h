// GroupingSets repeats each row once for each grouping set, with NULL for the keys that the set lacks. One
// Aggregation above it, which also groups by the number of the set, then serves all sets in one pass.
#pragma once

#include <vector>

#include "sql/executor/operator.h"

namespace spillway::sql {

struct GroupingSets final : Operator {
  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1 + input->depth(); }

  OperatorPointer input;
  std::vector<Assignment> keys;
  std::vector<std::vector<size_t>> sets;  // Positions in `keys`.
  Slot set_number = 0;
  // An empty set has its group even without rows. So it ends with one for which this is false, and which no
  // aggregate may read.
  Slot is_real_row = 0;
};

}  // namespace spillway::sql
