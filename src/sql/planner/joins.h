// Ordering a query's joins, and choosing how each relation is read.
//   J1. Each condition is tested as soon as the relations that it names have been joined, and never
//       below the nullable side of a left join unless it belongs to that join.
//   J2. The next relation is the one that is cheapest to reach from those joined so far: by an
//       index if possible, otherwise through a hash table.
//   J3. A LATERAL relation comes after those that it reads, and runs again for each of their rows.
#pragma once

#include <span>

#include "sql/planner/from_clause.h"

namespace spillway::sql {

struct Joined {
  OperatorPointer root;
  bool has_one_row = true;  // At most, for each start.
  bool is_ordered = true;   // As was asked for.
  KeyHint entry = {};       // If it begins with a lookup by the outer row.
};

// Call it once, after every expression of the query has been bound.
Joined plan_joins(const FromClause& from, std::span<const OrderKey> order, Planner& planner);

}  // namespace spillway::sql
