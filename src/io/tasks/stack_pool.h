// StackPool lends stacks to tasks that wait most of the time, such as connections. A stack that has once run
// a statement keeps those pages, and 10,000 of them neither fit the memory nor stay in the processor's
// caches. So such a task only waits on its own stack, and works on one of a few that are warm. It belongs to
// one worker.
//   SP1. Borrowing never waits. When all stacks are lent, as while thousands wait for one lock, a task works
//        on its own. A further stack for each would cost them more memory than having no pool.
//   SP2. The process pays for the pool's stacks.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "base/latch.h"

namespace spillway::io {

class alignas(cache_line_bytes) StackPool {
 public:
  explicit StackPool(size_t most_stacks);
  ~StackPool();

  size_t size() const { return size_; }
  bool has_spare() const { return !spare_.empty(); }
  // Adds a spare one.
  [[nodiscard]] bool try_to_grow();
  // On a spare one. The function may wait, but neither throw nor borrow again.
  void run(absl::FunctionRef<void()> function);
  // Frees as many as have been spare all the time since the last call, as long as so many remain.
  void free_unused(size_t kept_stacks);

 private:
  struct Entry;

  std::vector<std::unique_ptr<Entry>> spare_;  // The warmest last.
  const size_t most_stacks_;
  size_t size_ = 0;
  size_t fewest_spare_ = 0;
};

// For a task that will go no deeper than a wait takes, unless it borrows. It gives the rest of its stack back
// to the system, and returns how much it keeps.
size_t shrink_own_stack();
// Undoes that, and returns how much the task should now pay for.
size_t widen_own_stack();

}  // namespace spillway::io
