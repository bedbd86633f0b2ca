// Making the operators of a query's joins, in the order that join_order.h chooses.
//   J1. Each condition is tested as soon as the relations that it names have been joined, and never
//       below the nullable side of a left join unless it belongs to that join.
//   J2. A subquery runs once, unless it takes a condition on the outer row. Then it is neither volatile nor
//       does it lock (BQ3).
//   J3. A LATERAL relation comes after those that it reads, and runs again for each of their rows.
#pragma once

#include "sql/planner/from_clause.h"

namespace spillway::sql {

// The table that an UPDATE or DELETE changes.
struct JoinTarget {
  const Table* table;
  bool takes_any_order;
};

// Call these after every expression of the query has been bound.
Joined plan_joins(const FromClause& from, const RowRequest& request, Planner& planner,
                  std::optional<JoinTarget> target = {});
Estimate estimate_joins(const FromClause& from, const RowRequest& request, Planner& planner);

}  // namespace spillway::sql
