// The way of payments into the log. Most batches have a few keys, whose leaves their transaction has just
// read or can write blindly. So nothing is pinned or reserved ahead. BatchWriter does the rest. Several
// batches go through each stage together: find the leaves that have no hint, latch, write redo, claim log
// space, apply, fill the log.
//   SB1. It never suspends. If a leaf must be fetched, or is busy, full or not the right one, or the log
//        would make it wait, it gives up that batch, and has changed nothing for it (R10).
//   SB2. It keeps A2 and A3 of PageGroup. In place of A1, it only tries each latch for a moment.
//   SB3. The last leaves of all batches are latched last, and changed and released first. A transaction tends
//        to write its hottest row last, and that leaf is thus not held while the cold ones are worked on.
//        The end of an index by time is hotter still, wherever it comes in its batch. So if there are index
//        entries, the leaves that the cache has whole come after the others.
//   SB4. Each batch is a group of its own, and the groups are logged in the order of the batches. The log and
//        the pages end up as if those had been applied one by one, also where they share a leaf.
#pragma once

#include <span>

#include "btree/forest.h"
#include "btree/structure/early_splitter.h"
#include "btree/structure/merger.h"

namespace spillway::btree {

// Those who take suggestions, and follow them in the background.
struct Reshapers {
  EarlySplitter& splitter;
  Merger& merger;
};

// Sets the end of each batch that it applies. Only the validator can make it fail, and only a batch that is
// alone may have one, since it would not see the others in the log.
Status try_short_batches(Workshop& workshop, Reshapers reshapers, std::span<ShortBatch* const> batches,
                         const Validator* validator);

}  // namespace spillway::btree
