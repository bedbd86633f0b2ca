// Conditions on a bare column, which an index can serve, that follow from one that hides the column.
//   IC1. They hold for every row for which the original does, and perhaps for more. So it must still be
//        tested.
#pragma once

#include "sql/planner/cost.h"

namespace spillway::sql {

// `NOT sent` gives `sent = false`, and `made::timestamptz > now()` a bound on `made`. Most give nothing.
Conditions conditions_implied_by(const Expression& condition, Arena& arena);

// Whether the value is plainly the same in all rows that pass the conditions.
bool is_fixed_by(Expressions conditions, const Expression& value);

}  // namespace spillway::sql
