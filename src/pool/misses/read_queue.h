// ReadQueue hands pages to a bounded number of tasks that read them from storage, in order. Any
// thread may call it.
//   Q1. The bound is what keeps a false alarm from becoming a stampede: pages that a late memory
//       node delivers after all are still in the queue then, and are skipped.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/ids.h"
#include "io/environment.h"

namespace spillway::pool {

class ReadQueue {
 public:
  using Read = std::function<void(PageId, io::Instant queued_at)>;

  ReadQueue(io::Environment& environment, size_t most_readers, Read read)
      : most_readers_(most_readers), read_(std::move(read)), tasks_(environment) {}

  void push(PageId id);
  size_t size() const;
  // Drops what is queued, and all that is pushed later.
  void stop();

 private:
  struct Request {
    PageId id;
    io::Instant queued_at;
  };

  std::optional<Request> next_or_retire();

  const size_t most_readers_;
  const Read read_;
  mutable Latch latch_;
  std::deque<Request> queue_;
  size_t readers_ = 0;
  bool is_stopped_ = false;
  io::TaskGroup tasks_;
};

}  // namespace spillway::pool
