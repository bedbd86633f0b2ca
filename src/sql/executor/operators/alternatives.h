// Alternatives reads a table for a condition of the form a OR b OR c, with one index scan for each part.
//   A1. A row that meets several parts is given by the first of them alone, so nothing is remembered.
#pragma once

#include <vector>

#include "sql/executor/operator.h"

namespace spillway::sql {

struct Alternatives final : Operator {
  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1 + deepest_of(scans); }

  Expressions parts;  // None is volatile.
  std::vector<OperatorPointer> scans;
};

}  // namespace spillway::sql
