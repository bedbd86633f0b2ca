#include "io/tasks/stack_pool.h"

#include <algorithm>

#include "base/check.h"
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

StackPool::StackPool(size_t most_stacks) : most_stacks_(most_stacks) { spare_.reserve(most_stacks); }

StackPool::~StackPool() = default;

bool StackPool::try_to_grow() {
  if (size_ == most_stacks_) return false;
  const ChargedTo nobody(nullptr);
  spare_.push_back(std::make_unique<Entry>());
  ++size_;
  return true;
}

void StackPool::run(absl::FunctionRef<void()> function) {
  CHECK(has_spare());
  std::unique_ptr<Entry> entry = std::move(spare_.back());
  spare_.pop_back();
  fewest_spare_ = std::min(fewest_spare_, spare_.size());
  Worker::running_task()->fiber.call_on(entry->stack, function);
  spare_.push_back(std::move(entry));
}

void StackPool::free_unused(size_t kept_stacks) {
  const size_t count = std::min(fewest_spare_, size_ - std::min(size_, kept_stacks));
  spare_.erase(spare_.begin(), spare_.begin() + count);
  size_ -= count;
  fewest_spare_ = spare_.size();
}

size_t shrink_own_stack() { return Worker::running_task()->fiber.shrink_stack(); }

size_t widen_own_stack() {
  Worker::running_task()->fiber.widen_stack();
  return usual_own_stack_bytes;
}

}  // namespace spillway::io
