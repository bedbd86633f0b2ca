#pragma once

#include <vector>

#include "sql/executor/key_search.h"
#include "sql/executor/operator.h"
#include "sql/executor/operators/streaming.h"

namespace spillway::sql {

struct Sort final : Operator {
  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1 + input->depth(); }

  OperatorPointer input;
  std::vector<KeyPart> key;
  std::vector<Slot> slots;  // What the operators above it need.
  RowWindow window;         // The rows after it will not be asked for,
  bool keeps_ties = false;  // unless they equal its last.
};

}  // namespace spillway::sql
