#pragma once

#include <optional>
#include <type_traits>
#include <utility>

#include "io/tasks/task.h"

namespace spillway::io {

// Runs `function` as a task on the given worker, waits for it, and returns its result. The caller
// is an ordinary thread, or a task on any worker or simulated machine.
template <typename Function>
auto run_task(WorkerSet& workers, size_t worker, Function&& function) {
  using Value = std::invoke_result_t<Function>;
  if constexpr (std::is_void_v<Value>) {
    TaskGroup group(workers);
    group.spawn_on(worker, [&] { function(); }, StackSize::large);
    group.join();
  } else {
    std::optional<Value> value;
    run_task(workers, worker, [&] { value.emplace(function()); });
    return std::move(*value);  // NOLINT(bugprone-unchecked-optional-access): the task has ended.
  }
}

}  // namespace spillway::io
