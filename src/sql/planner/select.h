// Planning SELECT. Its steps are, in this order: joins, grouping, HAVING, window functions, functions that
// return sets, the select list, DISTINCT, ORDER BY, FOR UPDATE and LIMIT.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "sql/executor/operator.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

// It leaves each result in consecutive slots.
struct PlannedQuery {
  OperatorPointer root;
  Slot first = 0;
  std::vector<ResultColumn> columns;
  // From plan_operand(): for each column that is a literal or a parameter of unknown type, that value.
  std::vector<const Expression*> untyped = {};
};

// An output of unknown type, such as a bare string, gets its type from `destinations`, or is text.
PlannedQuery plan_query(const ast::SelectStmt& select, Planner& planner,
                        std::span<const Type> destinations = {});

// For a side of a UNION, where the other side has a say in the types.
PlannedQuery plan_operand(const ast::SelectStmt& select, Planner& planner);

// The same rows without duplicates.
PlannedQuery without_duplicates(PlannedQuery query, Planner& planner);

std::unique_ptr<Command> plan_select(const ast::SelectStmt& select, Planner& planner);
// These columns of every row, for COPY.
std::unique_ptr<Command> plan_table_scan(Planner& planner, const Table& table,
                                         std::span<const size_t> columns);

}  // namespace spillway::sql
