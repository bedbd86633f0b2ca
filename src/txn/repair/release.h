// The engine's part of `spillway release-page` (docs/guide/damaged-pages.md). It finds out what a quarantined
// page belongs to, and mends those pages that hold no rows of the application.
//   RL1. A page of a tree is never put back in use. Its quarantine ends when it is freed.
//   RL2. The allocator's pages follow from the others, and are rebuilt without any loss.
//   RL3. Nothing repeats what a leaf of the list of trees or of the first tree says. So such a leaf is taken
//        as it is only on the operator's word, even from a cache, and no word makes two trees share a root.
//   RL4. A page in the record of doubts (txn/trees/doubts.h) stands for the tree that it has left in doubt,
//        whatever has become of the page.
#pragma once

#include "txn/engine/engine.h"

namespace spillway::txn {

struct Release {
  enum class Outcome : uint8_t {
    rebuilt,
    taken_as_it_is,    // RL3.
    freed,             // No tree led to it.
    discarded,         // Its tree is private or has been dropped, and will be freed.
    needs_new_tree,    // The caller has to replace `tree`.
    needs_no_engine,   // It belongs to the list of trees or to the first tree.
    needs_the_engine,  // It does not.
  };

  Outcome outcome;
  TreeId tree{};
};

// Both fail as not_found if the page needs no release, and as invalid_argument if they refuse. The second is
// for the pages without which no Engine can be opened.
Result<Release> release_with_engine(Engine& engine, PageId id, bool is_proof_waived = false);
Result<Release> release_without_engine(io::Environment& environment, log::Tail& tail, pool::BufferPool& pool,
                                       PageId id, bool is_proof_waived);

// Frees the pages to which no tree leads. It first gives the trees that have just been dropped a moment to
// go.
Status free_all_strays(Engine& engine);

}  // namespace spillway::txn
