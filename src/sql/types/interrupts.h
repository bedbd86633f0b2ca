// How a statement lets other tasks run, and notices a timeout, a cancel request or a step-down: every
// loop whose length a client can choose calls check_for_interrupts(). Most get that for nothing, from
// evaluating an expression, comparing or converting a value, or visiting a tree. One pass over one value
// may go without if it takes a few nanoseconds for a byte, since no value is larger than 64 MiB.
#pragma once

#include <cstdint>

#include "base/status.h"
#include "io/tasks/preemption.h"

namespace spillway::sql {

// It is no SqlError, so that code which tries something and catches the failure cannot take an
// interrupt for an answer: to_regclass would return NULL. Only the Session catches it.
struct Interrupted {
  Status reason;
};

[[noreturn, gnu::cold]] void throw_interrupted(const Status& reason);

// It may suspend the task, and may throw Interrupted. See io/tasks/preemption.h for `steps`.
inline void check_for_interrupts(int32_t steps = 1) {
  if (const Status status = io::preemption_point(steps); !status.ok()) [[unlikely]] {
    throw_interrupted(status);
  }
}

// The same before a call that may take milliseconds and cannot be interrupted.
inline void give_way_before_long_step() {
  if (const Status status = io::preemption_point_before_long_step(); !status.ok()) throw_interrupted(status);
}

}  // namespace spillway::sql
