// Finding the ways in which a table's indexes can serve some conditions and an order.
#pragma once

#include <vector>

#include "sql/planner/access_path.h"

namespace spillway::sql {

// One for each index that narrows the rows down or gives some of the order.
std::vector<AccessPath> paths_through_indexes(Planner& planner, const TableSlots& slots,
                                              const RowRequest& request);

}  // namespace spillway::sql
