// Operators that handle one row at a time and keep none.
#pragma once

#include <optional>
#include <vector>

#include "sql/executor/key_search.h"
#include "sql/executor/operator.h"

namespace spillway::sql {

// These return `input` itself if there is nothing to do.
OperatorPointer with_filter(OperatorPointer input, const Expression* condition);
// The rows before the first for which the condition does not hold.
OperatorPointer with_end_unless(OperatorPointer input, const Expression* condition);
OperatorPointer with_projection(OperatorPointer input, std::vector<Assignment> assignments);
// For LATERAL: at each start it sets the slots in which its input finds the values of the rows to its left.
OperatorPointer with_arguments(OperatorPointer input, std::vector<Assignment> arguments);
// The same for an input that reads those rows itself.
OperatorPointer opened_at_each_start(OperatorPointer input);

// The rows of each input in turn.
OperatorPointer concatenate(std::vector<OperatorPointer> inputs);

// LIMIT and OFFSET, either of which may be absent.
struct RowWindow {
  struct Bounds {
    uint64_t skipped = 0;
    uint64_t end = UINT64_MAX;  // Counts the skipped rows too.
  };

  Bounds evaluate(Execution& execution) const;

  const Expression* count = nullptr;
  const Expression* offset = nullptr;
};

// With `ties`, it goes on while the rows equal the last one of the window in those.
OperatorPointer with_limit(OperatorPointer input, RowWindow window, std::vector<KeyPart> ties = {});

}  // namespace spillway::sql
