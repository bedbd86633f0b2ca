// RangeMerge runs one ordered scan for each value of a list, and merges their rows. So
// `account IN (1, 2) ORDER BY booked LIMIT 10` reads about ten entries of an index on (account, booked).
#pragma once

#include <vector>

#include "sql/executor/key_search.h"
#include "sql/executor/operator.h"

namespace spillway::sql {

struct RangeMerge final : Operator {
  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1 + scan->depth(); }

  OperatorPointer scan;
  const Expression* list = nullptr;
  Slot element = 0;         // Where the scan finds its value.
  std::vector<Slot> slots;  // Where it leaves its rows.
  std::vector<KeyPart> key;
};

}  // namespace spillway::sql
