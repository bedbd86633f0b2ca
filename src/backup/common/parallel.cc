#include "backup/common/parallel.h"

#include <algorithm>
#include <mutex>
#include <optional>

namespace spillway::backup {

Status for_each_in_parallel(io::Environment& environment, size_t count, size_t width,
                            absl::FunctionRef<Status(size_t index)> work) {
  Latch latch;
  size_t next = 0;
  Status failure;
  const auto take_next = [&](Status last) -> std::optional<size_t> {
    const std::lock_guard lock(latch);
    if (failure.ok()) failure = std::move(last);
    return failure.ok() && next < count ? std::optional(next++) : std::nullopt;
  };

  io::TaskGroup tasks(environment);
  for (size_t task = 0; task < std::min(count, width); ++task) {
    tasks.spawn_on(io::worker_index() + task, [&] {
      for (std::optional<size_t> index = take_next({}); index;) {
        index = take_next(io::is_cancelled() ? Status(Code::cancelled, "it was cancelled") : work(*index));
      }
    });
  }
  tasks.join();
  return failure;
}

}  // namespace spillway::backup
