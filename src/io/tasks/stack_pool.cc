#include "io/tasks/stack_pool.h"

#include "io/tasks/worker.h"

namespace spillway::io {

// What a statement usually touches. A pooled stack has run many.
constexpr size_t usual_own_stack_bytes = 16 * KiB;
constexpr size_t borrowed_stack_bytes = 20 * KiB;

struct StackPool::Entry {
  Entry() { memory.resize(borrowed_stack_bytes); }

  Stack stack{StackSize::large};
  MemoryReservation memory;
};

StackPool::StackPool(size_t own_stacks) : unmade_(own_stacks) { spare_.reserve(own_stacks); }

StackPool::~StackPool() = default;

bool StackPool::try_run(absl::FunctionRef<void()> function) {
  Fiber& fiber = Worker::running_task()->fiber;
  if (spare_.empty()) [[unlikely]] {
    if (unmade_ == 0) {
      ++shortages_;
      return false;
    }
    const ChargedTo nobody(nullptr);
    spare_.push_back(std::make_unique<Entry>());
    --unmade_;
  }
  std::unique_ptr<Entry> entry = std::move(spare_.back());
  spare_.pop_back();
  fiber.call_on(entry->stack, function);
  spare_.push_back(std::move(entry));
  return true;
}

size_t shrink_own_stack() { return Worker::running_task()->fiber.shrink_stack(); }

size_t widen_own_stack() {
  Worker::running_task()->fiber.widen_stack();
  return usual_own_stack_bytes;
}

}  // namespace spillway::io
