// A FULL JOIN as a BoundQuery, which is planned for what its reader asks.
//   FJ1. Under a condition that rejects the rows that lack one side, it is a left join of that side.
//   FJ2. A condition on a column of USING restricts both sides.
//   FJ3. Otherwise the smaller side is hashed.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "sql/planner/from_clause.h"

namespace spillway::sql {

struct FullJoinSide {
  std::unique_ptr<FromClause> from;
  std::vector<Assignment> outputs = {};
};

// The outputs of both sides go to consecutive slots from `first` on. `on` reads those, and may be null.
BoundPointer bind_full_join(std::array<FullJoinSide, 2> sides, Slot first, const Expression* on,
                            bool has_side_effects, Planner& planner);

}  // namespace spillway::sql
