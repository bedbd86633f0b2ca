// Operators that make rows without reading a table.
#pragma once

#include <optional>
#include <vector>

#include "sql/executor/operator.h"
#include "sql/executor/system_catalog.h"
#include "sql/expression/set_call.h"

namespace spillway::sql {

// VALUES. A SELECT without FROM has one row of no columns.
struct Values final : Operator {
  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1; }

  std::vector<std::vector<Assignment>> rows;
};

OperatorPointer one_empty_row();

// The results of functions that return sets, side by side. The shorter ones end in NULLs.
struct FunctionScan final : Operator {
  struct Output {
    SetCall set;
    Slot slot;
  };

  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1; }

  std::vector<Output> outputs;
  std::optional<Slot> ordinality;  // Gets the number of each row.
};

// A relation of the catalog, in consecutive slots. Its rows are computed once for a statement, so all scans
// in that statement agree even if they show what other sessions are doing.
struct SystemScan final : Operator {
  SystemScan(const SystemRelation& scanned, Slot first_slot) : relation(scanned), first(first_slot) {}

  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1; }

  const SystemRelation& relation;
  Slot first;
};

}  // namespace spillway::sql
