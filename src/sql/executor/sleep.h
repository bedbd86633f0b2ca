#pragma once

#include <absl/cleanup/cleanup.h>

#include <chrono>

#include "io/tasks/task.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/execution.h"
#include "sql/executor/session_state.h"
#include "sql/expression/expression.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {

// pg_sleep. It wakes often, to notice a cancel request or the statement's timeout.
class Sleep final : public External {
 public:
  Value evaluate(const Expression& call, EvaluationContext& context) const override {
    const Value seconds = call.argument(0).evaluate(context);
    if (seconds.is_null()) return seconds;
    Activity& activity = Execution::of(context).session().activity;
    activity.show_wait(WaitEvent::sleep);
    const absl::Cleanup wake = [&] { activity.show_wait(WaitEvent::none); };
    const io::Instant start = io::now();
    while (io::to_seconds(io::now() - start) < seconds.floating()) {
      or_fail(io::sleep_for(std::chrono::milliseconds(seconds.floating() < 0.1 ? 1 : 10)));
      check_for_interrupts();
    }
    return Value::of_bytes("");
  }
};

}  // namespace spillway::sql
