// Aggregation serves aggregates, GROUP BY and DISTINCT. If a scan in its input takes helpers, each of those
// aggregates the rows that it reads, and the results are merged.
#pragma once

#include <vector>

#include "sql/executor/operator.h"
#include "sql/expression/binding/aggregate.h"

namespace spillway::sql {

struct Aggregate {
  AggregateCall call;
  Slot slot;
};

struct Aggregation final : Operator {
  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1 + input->depth(); }

  OperatorPointer input;
  std::vector<Assignment> keys;
  std::vector<Aggregate> aggregates;
  bool is_grouped = false;  // Otherwise there is one result, even for no rows.
};

}  // namespace spillway::sql
