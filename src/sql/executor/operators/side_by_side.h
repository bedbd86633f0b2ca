// A statement that reads several short ranges would wait for the leaf of each, and then for its rows, one range
// after the other. These operators pass their input on, and have those pages fetched together first. That is
// only a hint. Both return the input itself unless there are several targets.
#pragma once

#include "sql/executor/operators/lookahead.h"

namespace spillway::sql {

// For ranges that follow from the parameters. The plan's hints have asked for their leaves, so this adds the rows.
OperatorPointer with_prefetch_at_start(OperatorPointer input, LookaheadTargets targets);
// For those that follow from the only row of the input.
OperatorPointer with_prefetch_for_row(OperatorPointer input, LookaheadTargets targets);

}  // namespace spillway::sql
