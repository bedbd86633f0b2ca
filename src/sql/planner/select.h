// Planning SELECT. Its steps are, in this order: joins, grouping, HAVING, window functions, functions that
// return sets, the select list, DISTINCT, ORDER BY, FOR UPDATE and LIMIT.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "sql/executor/operator.h"
#include "sql/planner/bound_query.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

class BoundSelect : public BoundQuery {
 public:
  using BoundQuery::BoundQuery;

  // Makes the subquery of an EXISTS or an IN independent of its outer query, and returns the conditions that
  // tied the two. They are over that query's values and its own new outputs, of which an IN keeps its own.
  // It may drop DISTINCT and ORDER BY.
  // Nothing, and no change, if that cannot be done or no condition could be pushed into it.
  virtual std::optional<Conditions> decorrelate(const EnclosingQuery& passed, size_t kept_outputs) = 0;
  // For one that only computes a row: its outputs, over the values of its outer query. Nothing for any other,
  // or if computing them wherever they are named could be noticed.
  virtual std::optional<Conditions> outputs_over_arguments(const EnclosingQuery& passed) const = 0;
};

std::shared_ptr<BoundSelect> bind_query(const ast::SelectStmt& select, Planner& planner,
                                        std::span<const Type> destinations = {});
// For a side of a UNION, where the other side has a say in the types.
BoundPointer bind_operand(const ast::SelectStmt& select, Planner& planner);

// An output of unknown type, such as a bare string, gets its type from `destinations`, or is text.
PlannedQuery plan_query(const ast::SelectStmt& select, Planner& planner,
                        std::span<const Type> destinations = {});

// The same rows without duplicates.
PlannedQuery without_duplicates(PlannedQuery query, Planner& planner);

std::unique_ptr<Command> plan_select(const ast::SelectStmt& select, Planner& planner);
// These columns of every row, for COPY.
std::unique_ptr<Command> plan_table_scan(Planner& planner, const Table& table,
                                         std::span<const size_t> columns);

}  // namespace spillway::sql
