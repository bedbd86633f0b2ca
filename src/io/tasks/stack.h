// A task's stack, with an unmapped guard below it so that an overflow crashes at once. Stacks are
// recycled, because mapping and unmapping one costs far more than a short task does.
#pragma once

#include <cstddef>

#include "io/tasks/task.h"

namespace spillway::io {

class Stack {
 public:
  explicit Stack(StackSize size);
  Stack(const Stack&) = delete;
  Stack& operator=(const Stack&) = delete;
  ~Stack();

  char* bottom() const { return bottom_; }
  size_t bytes() const;

 private:
  StackSize size_;
  char* bottom_;
};

}  // namespace spillway::io
