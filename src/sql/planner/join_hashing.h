// Whether a relation of a join is read through a hash table, and for how long that is kept. The join order
// (join_order.h) sees one run of a query. This adds what pays only over the many runs of a correlated one.
#pragma once

#include <optional>

#include "sql/planner/join_order.h"

namespace spillway::sql {

struct Hashing {
  bool lasts_for_statement = true;
  std::optional<double> lookups_before = {};  // If the rows can be looked up as well.
};

std::optional<Hashing> choose_hashing(const JoinStep& step, const RowRequest& request, bool starts_once,
                                      const FromClause& from, Planner& planner);

}  // namespace spillway::sql
