// Planning the sources of rows that are not tables.
#pragma once

#include "sql/planner/select.h"

namespace spillway::sql {

PlannedQuery plan_values(NodeList rows, Planner& planner);
// generate_series or unnest. Its one column has the function's name.
// The rows of both sides, duplicates included.
PlannedQuery plan_union(const PgQuery__SelectStmt& select, Planner& planner);
PlannedQuery plan_table_function(const PgQuery__RangeFunction& function, Planner& planner);

}  // namespace spillway::sql
