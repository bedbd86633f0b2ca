// Finding the ways in which a table's inverted indexes can serve some conditions.
#pragma once

#include <vector>

#include "sql/planner/access_path.h"

namespace spillway::sql {

// As paths_through_indexes().
std::vector<AccessPath> paths_through_inverted_indexes(Planner& planner, const TableSlots& slots,
                                                       Expressions conditions, Expressions as_written);

}  // namespace spillway::sql
