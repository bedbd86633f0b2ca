// InvertedScan reads a table through an inverted index, in no promised order.
//   IV1. The terms only rule rows out. Each row that is left must pass the whole filter (TE1).
//   IV2. For every key of the table it reads either the row, or that a term which the row needs is absent. So
//        under SERIALIZABLE no row can come to pass the filter without a conflict.
//   IV3. If the operands give no term, as in @> '{}', it reads the whole table.
#pragma once

#include <memory>

#include "sql/executor/operators/scan.h"
#include "sql/executor/term_search.h"

namespace spillway::sql {

struct InvertedScan final : Operator {
  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 2; }

  std::unique_ptr<Scan> whole_table;  // It has the filter, and knows how to load a row.
  TermSearch search;
  const Expression* searched = nullptr;  // For EXPLAIN.
};

}  // namespace spillway::sql
