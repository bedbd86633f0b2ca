// A task's stack, with an unmapped guard below it so that an overflow crashes at once. Stacks are
// recycled, because mapping and unmapping one costs far more than a short task does.
#pragma once

#include <cstddef>

#include "io/tasks/task.h"

namespace spillway::io {

// The kernel limits the mappings of a process, and a task cannot do without a stack. So a server takes no more sockets
// than this. Each has a task, and a second one while its client does not read.
size_t most_clients_with_stacks();

class Stack {
 public:
  explicit Stack(StackSize size);
  Stack(const Stack&) = delete;
  Stack& operator=(const Stack&) = delete;
  ~Stack();

  char* bottom() const { return bottom_; }
  size_t bytes() const;

  // These take an offset from the bottom, at the start of a page. The first looks only at the few frames
  // just below it, through which a deeper call must have passed.
  bool is_touched_below(size_t offset) const;
  void release_below(size_t offset);

 private:
  StackSize size_;
  char* bottom_;
};

}  // namespace spillway::io
