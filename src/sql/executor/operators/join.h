// Every join is a loop. Its inner side is started once for each outer row, and looks that row's
// values up in an index or a hash table, or reads everything again.
#pragma once

#include <vector>

#include "sql/executor/key_search.h"
#include "sql/executor/operator.h"

namespace spillway::sql {

struct NestedLoop final : Operator {
  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1 + std::max(outer->depth(), inner->depth()); }

  OperatorPointer outer;
  OperatorPointer inner;
  bool is_left_join = false;
  std::vector<Slot> inner_slots;  // Set to NULL for an outer row without a match.
};

// Reads its input once, and at each start gives the rows whose key equals the probe's.
struct HashLookup final : Operator {
  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1 + input->depth(); }

  OperatorPointer input;
  std::vector<Slot> slots;
  std::vector<KeyPart> key;
  std::vector<KeyPart> probe;
  // Then all runs of a correlated subquery share one table. The input must not depend on the outer query.
  bool lasts_for_statement = false;
  const Expression* condition = nullptr;  // What the two stand for, for EXPLAIN.
};

}  // namespace spillway::sql
