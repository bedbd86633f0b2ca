// Deciding whether a correlated subquery or a LATERAL item may remember its results.
#pragma once

#include "sql/executor/operators/lookahead.h"
#include "sql/executor/operators/memoize.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

// For the rows of the innermost subquery, and the places where it begins to read. It changes nothing unless
// the arguments alone decide those rows.
void memoize(OperatorPointer& root, LookaheadTargets& entries, Memoize::Results results, Planner& planner);

}  // namespace spillway::sql
