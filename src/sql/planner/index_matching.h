// Finding the ways in which a table's indexes can serve some conditions and an order.
#pragma once

#include <optional>
#include <vector>

#include "sql/planner/access_path.h"

namespace spillway::sql {

// One for each index that narrows the rows down or gives some of the order. If the conditions have been
// simplified, the predicate of a partial index may still be spelled like those `as_written`.
std::vector<AccessPath> paths_through_indexes(Planner& planner, const TableSlots& slots,
                                              const RowRequest& request, Expressions as_written = {});

// Whether a scan can compute it once, as it starts.
bool is_known_before_scan(const TableSlots& slots, const Expression& expression);

// For `ctid =` and `ctid IN`.
std::optional<AccessPath> path_by_ctid(const TableSlots& slots, Expressions conditions);

}  // namespace spillway::sql
