// Operators that make use of the order in which their inputs come, so that a LIMIT can stop them early.
#pragma once

#include <array>
#include <vector>

#include "sql/executor/key_search.h"
#include "sql/executor/operator.h"
#include "sql/expression/order_key.h"

namespace spillway::sql {

// Cuts its source into batches, only where the key changes, and starts `body` once for each. That makes an
// incremental sort of a sort, and a streaming aggregation of a hashed one.
struct PresortedBatches final : Operator {
  PresortedBatches(OperatorPointer rows, std::span<const OrderKey> order, std::vector<Slot> used, Slot spare);

  // The operator through which `body` reads the present batch.
  OperatorPointer make_reader() const;

  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1 + body->depth(); }

  OperatorPointer source;  // Rows with equal keys follow one another.
  std::vector<KeyPart> key;
  std::vector<Slot> slots;  // Those of the source that are used.
  Slot handle = 0;
  OperatorPointer body;
};

// The rows of two sorted inputs, in their common order.
struct MergeAppend final : Operator {
  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1 + deepest_of(inputs); }

  std::array<OperatorPointer, 2> inputs;
  std::vector<Slot> slots;  // Both leave their rows in these.
  std::vector<KeyPart> key;
};

}  // namespace spillway::sql
