#include "pool/misses/read_queue.h"

#include <mutex>

namespace spillway::pool {

void ReadQueue::push(PageId id) {
  const Request request{id, io::now()};
  const std::lock_guard lock(latch_);
  if (is_stopped_) return;
  if (readers_ == most_readers_) {
    queue_.push_back(request);
    return;
  }
  ++readers_;
  tasks_.spawn([this, request] {
    for (std::optional<Request> next = request; next; next = next_or_retire())
      read_(next->id, next->queued_at);
  });
}

std::optional<ReadQueue::Request> ReadQueue::next_or_retire() {
  const std::lock_guard lock(latch_);
  if (queue_.empty() || is_stopped_) {
    --readers_;
    return std::nullopt;
  }
  const Request next = queue_.front();
  queue_.pop_front();
  return next;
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
