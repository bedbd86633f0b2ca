// What the parts that reshape trees have in common.
#pragma once

#include "btree/access/navigator.h"
#include "btree/access/page_group.h"
#include "btree/access/prefetcher.h"
#include "btree/structure/allocator.h"
#include "btree/structure/leaf_heat.h"
#include "btree/structure/long_batch_queue.h"
#include "io/tasks/sync.h"

namespace spillway::btree {

struct Workshop {
  Workshop(pool::BufferPool& pool, log::Tail& tail)
      : pool(pool), tail(tail), navigator(pool), prefetcher(pool, navigator), allocator(pool, tail) {}

  PageGroup new_group(io::Deadline deadline) { return {pool, tail, deadline}; }

  pool::BufferPool& pool;
  log::Tail& tail;
  Navigator navigator;
  Prefetcher prefetcher;
  Allocator allocator;
  Counter short_batches;
  std::array<LeafHeat, stripe_count> leaf_heat;  // By worker, of the leaves that short batches write last.
  Counter lost_plans;
  LongBatchQueue long_batches;
  io::Mutex destruction;  // Held while a tree is destroyed, and by whoever needs all trees to stay.
};

// Each gets a group ready to move at most a page's worth of entries among `nodes` and one more page,
// and to change that page's use. A `fresh` page has just been claimed, and so is not fetched.
Status prepare_to_add(PageId fresh, std::initializer_list<PageId> nodes, PageGroup& group);
Status prepare_to_retire(PageId retiring, std::initializer_list<PageId> nodes, PageGroup& group);
// For a page that is not read, and so may be quarantined.
Status prepare_to_change_use(PageId id, PageGroup& group);

// Adds the entries from `first` on to the format record that `redo` has begun.
void copy_entries(const page::Page& node, size_t first, page::GroupBuilder& redo);

}  // namespace spillway::btree
