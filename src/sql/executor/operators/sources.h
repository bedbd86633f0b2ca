// Operators that make rows without reading a table.
#pragma once

#include <vector>

#include "sql/executor/operator.h"

namespace spillway::sql {

// VALUES. A SELECT without FROM has one row of no columns.
struct Values final : Operator {
  std::unique_ptr<Rows> open(Execution& execution) const override;
  void explain(Explanation& explanation) const override;

  std::vector<std::vector<Assignment>> rows;
};

// generate_series over integers.
struct Series final : Operator {
  std::unique_ptr<Rows> open(Execution& execution) const override;
  void explain(Explanation& explanation) const override;

  Slot slot = 0;
  const Expression* first = nullptr;
  const Expression* last = nullptr;
  const Expression* step = nullptr;
};

// The elements of some arrays, side by side. The shorter ones end in NULLs.
struct Unnest final : Operator {
  std::unique_ptr<Rows> open(Execution& execution) const override;
  void explain(Explanation& explanation) const override;

  std::vector<Assignment> arrays;
};

}  // namespace spillway::sql
