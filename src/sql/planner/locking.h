// Planning FOR UPDATE.
#pragma once

#include <vector>

#include "sql/executor/operators/row_lock.h"
#include "sql/planner/from_clause.h"

namespace spillway::sql {

// One for each table that the clauses name.
std::vector<RowLock> plan_row_locks(ast::List<ast::LockingClause> clauses, const FromClause& from,
                                    Planner& planner);

}  // namespace spillway::sql
