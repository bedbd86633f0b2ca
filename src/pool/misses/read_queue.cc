#include "pool/misses/read_queue.h"

#include <mutex>

namespace spillway::pool {

void ReadQueue::push(PageId id) {
  const std::lock_guard lock(latch_);
  if (is_stopped_) return;
  if (readers_ == most_readers_) {
    queue_.push_back(id);
    return;
  }
  ++readers_;
  tasks_.spawn([this, id] {
    for (std::optional<PageId> next = id; next; next = next_or_retire()) read_(*next);
  });
}

std::optional<PageId> ReadQueue::next_or_retire() {
  const std::lock_guard lock(latch_);
  if (queue_.empty() || is_stopped_) {
    --readers_;
    return std::nullopt;
  }
  const PageId id = queue_.front();
  queue_.pop_front();
  return id;
}

size_t ReadQueue::size() const {
  const std::lock_guard lock(latch_);
  return queue_.size();
}

void ReadQueue::stop() {
  {
    const std::lock_guard lock(latch_);
    is_stopped_ = true;
  }
  tasks_.cancel_and_join();
}

}  // namespace spillway::pool
