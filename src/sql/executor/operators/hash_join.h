// HashJoin serves FULL JOIN, and the joins of many rows that a HashLookup cannot do.
//   HJ1. It hashes the right side. If that does not fit into memory, it writes both sides to a temporary
//        file, partitioned by the hashes of their keys, and joins each pair of partitions in the same way.
//   HJ2. So its rows come in no order.
//   HJ3. If the right rows of one key do not fit, it hashes a piece of them at a time, and reads the left
//        partition once for each piece.
#pragma once

#include <vector>

#include "sql/executor/operators/join.h"

namespace spillway::sql {

struct HashJoin final : Operator {
  struct Side {
    OperatorPointer rows;
    std::vector<Slot> slots;
    std::vector<KeyPart> key = {};  // Rows can match only if their keys are equal. It may be empty.
  };

  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1 + std::max(left.rows->depth(), right.rows->depth()); }

  Side left;
  Side right;
  JoinKind kind = JoinKind::inner;
  bool keeps_right_rows =
      false;  // Those without a match. That makes an inner join a right one, and a left a full.
  const Expression* condition = nullptr;
};

}  // namespace spillway::sql
