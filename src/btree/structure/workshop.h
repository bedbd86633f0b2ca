// What the parts that reshape trees have in common.
#pragma once

#include "btree/access/navigator.h"
#include "btree/access/page_group.h"
#include "btree/access/prefetcher.h"
#include "btree/structure/allocator.h"
#include "io/tasks/sync.h"

namespace spillway::btree {

// Any number of changes to the shape of trees pass at once, or one verifier alone.
class ShapeGate {
 public:
  struct Leave {
    size_t permits;
    void operator()(io::Semaphore* semaphore) const { semaphore->release(permits); }
  };
  using Pass = std::unique_ptr<io::Semaphore, Leave>;

  Result<Pass> enter(io::Deadline deadline) { return take(1, deadline); }
  Result<Pass> enter_alone(io::Deadline deadline) { return take(all_permits, deadline); }

 private:
  static constexpr size_t all_permits = size_t{1} << 30;

  Result<Pass> take(size_t permits, io::Deadline deadline) {
    RETURN_IF_ERROR(semaphore_.acquire(permits, deadline));
    return Pass(&semaphore_, Leave{permits});
  }

  io::Semaphore semaphore_{all_permits};
};

struct Workshop {
  Workshop(pool::BufferPool& pool, log::Tail& tail)
      : pool(pool), tail(tail), navigator(pool), prefetcher(pool, navigator), allocator(pool, tail) {}

  PageGroup new_group(io::Deadline deadline) { return {pool, tail, deadline}; }

  // Gets a group ready to move at most a page's worth of entries among `nodes`, and to change the
  // use of `allocated`, which is one of them. A page that is `fresh` is not fetched.
  Status prepare(PageGroup& group, std::initializer_list<PageId> nodes, PageId allocated, bool fresh);

  pool::BufferPool& pool;
  log::Tail& tail;
  Navigator navigator;
  Prefetcher prefetcher;
  Allocator allocator;
  ShapeGate gate;
};

// Adds the entries from `first` on to the format record that `redo` has begun.
void copy_entries(const page::Page& node, size_t first, page::GroupBuilder& redo);

}  // namespace spillway::btree
