// FULL JOIN. It keeps the right side in memory, and gives those of its rows that found no match last.
#pragma once

#include "sql/executor/key_search.h"
#include "sql/executor/operator.h"

namespace spillway::sql {

struct FullJoin final : Operator {
  struct Side {
    OperatorPointer rows;
    std::vector<Slot> slots;
    std::vector<KeyPart> key;  // Rows can match only if their keys are equal. It may be empty.
  };

  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1 + std::max(left.rows->depth(), right.rows->depth()); }

  Side left;
  Side right;
  const Expression* condition = nullptr;
};

// The rows of each pass in turn. Only one is open at a time, so that their hash tables do not add up.
OperatorPointer one_at_a_time(std::vector<OperatorPointer> passes);

}  // namespace spillway::sql
