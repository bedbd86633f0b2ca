// Waiters is where tasks wait for a fetch to end. It is a table of its own because a directory
// entry has no room for a list. Any task may call it.
//   W1. Both calls are made under the page's exclusive latch, so no wake is missed.
#pragma once

#include <array>
#include <mutex>

#include "base/ids.h"
#include "base/latch.h"
#include "io/tasks/intrusive_list.h"
#include "io/tasks/wakeup.h"
#include "pool/local/page_latch.h"

namespace spillway::pool {

class Waiters {
 public:
  // Lets go of the latch for good. Returns how the fetch ended, unless the wait did first.
  Status wait(PageId id, std::unique_lock<PageLatch> page_latch, io::Deadline deadline);
  void wake_all(PageId id, const Status& outcome);

 private:
  struct Waiter : io::ListLinks<Waiter> {
    PageId id{};
    Status outcome;
    io::Wakeup wakeup;
  };
  struct alignas(cache_line_bytes) Bucket {
    Latch latch;
    io::IntrusiveList<Waiter> waiters;
  };

  Bucket& bucket_of(PageId id) { return buckets_[raw(id) % buckets_.size()]; }

  std::array<Bucket, 1024> buckets_;
};

}  // namespace spillway::pool
