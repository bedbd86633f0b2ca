// The window functions that look at other rows than the current one.
//   WN1. It keeps one partition at a time, which spills like any stored result. It reads that only as far as
//        the present row's functions look.
//   WN2. Both ends of a frame only move forward, so an aggregate takes constant time for each row on average,
//        however wide its frame is. Only one whose start moves keeps a state for each row of its frame.
#pragma once

#include "sql/executor/key_search.h"
#include "sql/executor/operator.h"
#include "sql/expression/binding/window_call.h"

namespace spillway::sql {

// Its input is sorted by the partition and then by the order.
struct WindowAggregation final : Operator {
  // The expressions of the call are columns among `slots`, but for the offsets of its frame.
  struct Output {
    WindowCall call;
    Slot slot;
  };

  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1 + input->depth(); }

  OperatorPointer input;
  std::vector<KeyPart> partition;
  std::vector<KeyPart> order;
  std::vector<Slot> slots;  // Those of the input that come through.
  std::vector<Output> outputs;
};

}  // namespace spillway::sql
