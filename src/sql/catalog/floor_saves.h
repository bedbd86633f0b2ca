// FloorSaves lets whoever has changed a user or an order wait until the new floor would outlast this process.
// Any thread may call it.
//   FS1. The wait is short and cannot fail, since a leaked password must be revoked even while etcd and this
//        node's disk hang.
//   FS2. Saves are spaced, since any user can change its own password as often as it likes.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <mutex>

#include "io/tasks/wait_queue.h"

namespace spillway::sql {

class FloorSaves {
 public:
  void note_raise();
  // For all raises so far. It returns at once unless somebody serves. A cancelled task waits too, since a
  // session that is being ended still sends its answer.
  void wait();
  // Calls `save` after raises, until the task is cancelled.
  void serve(absl::FunctionRef<void()> save);

 private:
  std::mutex mutex_;
  io::WaitQueue waiters_;
  uint64_t raises_ = 0;
  uint64_t saved_raises_ = 0;
  bool is_served_ = false;
};

}  // namespace spillway::sql
