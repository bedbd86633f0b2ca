// Takes out of a condition what is settled before any row is read, and moves NOT inward. Search forms send
// `$1 IS NULL OR account = $1`, which no index serves as it stands.
//   SC1. The result holds for the same rows, but may be false where the original is NULL.
//   SC2. What it has taken from parameters becomes an assumption of the plan's variant (PV2).
#pragma once

#include "sql/executor/operators/scan.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

// The condition itself if nothing is settled. Give a `table` only if it is tested on that table's own rows.
const Expression* simplified_condition(const Expression& condition, Planner& planner,
                                       const TableSlots* table = nullptr);
// Likewise for ORDER BY CASE WHEN $1 = 'date' THEN booked END.
const Expression* simplified_key(const Expression& key, Planner& planner);
// `data ->> $1` as `data ->> 'key'`, if that is the parameter's value and an index of the table has that
// literal.
const Expression* with_literals_of_indexes(const Expression& value, const Table& table, Planner& planner);
// `a = 1 OR a = 2` as `a IN (1, 2)`. Any other condition stays as it is.
const Expression* as_list_test(const Expression& condition, Arena& arena);

}  // namespace spillway::sql
