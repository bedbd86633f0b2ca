// Planning the sources of rows that are not tables.
#pragma once

#include "sql/planner/select.h"

namespace spillway::sql {

PlannedQuery plan_values(NodeList rows, Planner& planner);
// The rows of both sides, duplicates included.
PlannedQuery plan_union(const PgQuery__SelectStmt& select, Planner& planner);
// generate_series or unnest. Its columns have the function's name.
PlannedQuery plan_table_function(const PgQuery__RangeFunction& function, Planner& planner);

}  // namespace spillway::sql
