// EarlySplitter splits a cold leaf in the background once it has no room for another entry like its last. A commit has
// only a slice of such a leaf. So the next one would have to fetch the whole page for the split, with its rows locked
// and its connection's later transactions behind it (journal/second-round-trips.md). Any task may call it.
//   ES1. It is only housekeeping. A commit that finds a leaf full splits that itself.
//   ES2. It leaves a leaf alone whose last two entries came side by side. Only the next key can tell whether they are
//        a stream, whose leaves should stay full.
#pragma once

#include <deque>

#include "btree/structure/splitter.h"
#include "btree/structure/suggestions.h"

namespace spillway::btree {

class EarlySplitter {
 public:
  EarlySplitter(io::Environment& environment, Workshop& workshop, Splitter& splitter);

  // For a leaf that has just grown by so much.
  static bool should_split(const page::Page& leaf, size_t growth_bytes) {
    return leaf.is_slice() && leaf.free_bytes() < growth_bytes;
  }
  // The caller holds no latch. Never suspends.
  void suggest(PageId leaf, const Mutation& last, size_t growth_bytes);

  // When this returns, it has left the tree and will not come back.
  Status forget(RootId root, io::Deadline deadline);

 private:
  Status split(const Suggestion& suggestion, io::Deadline deadline);

  Workshop& workshop_;
  Splitter& splitter_;
  std::deque<Suggestions> queues_;  // One for each worker.
};

}  // namespace spillway::btree
