// The query of a view with the option security_barrier.
//   SB1. What it tries of a reader's condition on the rows that it leaves out can neither fail nor have any
//        effect. Only a short list of steps counts as such, and any other condition is tested on its results.
//   SB2. That holds also for an operand that reads no row. In `balance < 100 OR 1 / $1 = 1`, only certain rows
//        reach the division, so its error would tell of them. Such an operand of a comparison is computed
//        before the query starts, whatever its rows are, so that a search by key can still use an index.
#pragma once

#include "sql/planner/bound_query.h"

namespace spillway::sql {

BoundPointer behind_barrier(BoundPointer query, Planner& planner);

}  // namespace spillway::sql
