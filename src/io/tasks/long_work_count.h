// How much long work is ready to run on this worker, for a task that decides whether to start more of it.
#pragma once

#include <cstddef>

namespace spillway::io {

class TaskGroup;

struct LongWorkCount {
  size_t of_group = 0;  // Tasks of the group that are in a BackgroundScope.
  size_t others = 0;
};

// Only a task may call it. It visits each task that has been put aside (K8 in io/tasks/worker.h).
LongWorkCount count_ready_long_work(const TaskGroup& group);

}  // namespace spillway::io
