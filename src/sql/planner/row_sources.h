// Planning the sources of rows that are not tables.
#pragma once

#include "sql/planner/select.h"

namespace spillway::sql {

PlannedQuery plan_values(ast::List<ast::Exprs> rows, Planner& planner);
// The rows of both sides, duplicates included.
PlannedQuery plan_union(const ast::SetOperation& operation, Planner& planner);
// generate_series or unnest. Its columns have the function's name.
PlannedQuery plan_table_function(const ast::FunctionRef& function, Planner& planner);

}  // namespace spillway::sql
