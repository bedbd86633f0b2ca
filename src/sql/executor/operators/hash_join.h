// HashJoin serves FULL JOIN, and the joins whose sides are both too large for a HashLookup.
//   HJ1. It hashes the right side. If that does not fit into memory, it writes both sides to a temporary
//   file,
//        partitioned by the hashes of their keys, and joins each pair of partitions in the same way.
//   HJ2. So its rows come in no order.
//   HJ3. It fails with 53200 only if the right rows of a few keys do not fit.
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
  bool is_full = false;  // A left join that also gives the right rows that found no match.
  const Expression* condition = nullptr;
};

}  // namespace spillway::sql
