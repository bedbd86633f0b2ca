// A stray is an allocated page to which no tree leads. The pages below a quarantined inner node are strays,
// and so are those that versions before 0.3.0 left behind when they destroyed a damaged tree.
//   SY1. The search reads the allocator's maps, the inner nodes and the strays, but no other leaves. It holds
//        up no change to a tree.
//   SY2. It goes through each level by key. A page that is not written meanwhile keeps its keys, so whichever
//        node is in charge of those names it. A page that is written meanwhile is no stray.
//   SY3. A stray is freed only if its tree is gone, or has another node for its keys. Otherwise it may hold
//        the only copy of some rows, which btree/salvage.h can save.
// The callers of find_strays() and free_strays() hold Workshop::destruction.
#pragma once

#include <string>
#include <vector>

#include "btree/structure/workshop.h"

namespace spillway::btree {

// These two ask a store that has all durable redo. The first fails as not_found for a page that is not in use.
Status read_stored_page(Workshop& workshop, PageId id, page::Page& out, io::Deadline deadline);
Result<bool> is_quarantined(Workshop& workshop, PageId id, io::Deadline deadline);
// The pool's copy if that is sound, and else a store's, even if that is quarantined.
Status read_best_copy(Workshop& workshop, PageId id, page::Page& out, io::Deadline deadline);
// Visits the best copy of each page that is not free.
Status for_each_best_copy(Workshop& workshop, std::span<const PageId> ids, io::Deadline deadline,
                          absl::FunctionRef<Status(const page::Page&)> visit);

// After a search for that node has failed as corrupt: the upper fence of the damaged part of the tree.
Result<std::string> end_of_damage(Navigator& navigator, Destination node, io::Deadline deadline);

struct Strays {
  std::vector<PageId> pages;
  Lsn as_of;
  bool has_met_damage = false;      // Some tree has a root or an inner node that cannot be read.
  RootId tree_of_sought = no_root;  // The tree that leads to that page, or that may need it (SY3).
};

Result<Strays> find_strays(Workshop& workshop, io::Deadline deadline, PageId sought = no_hint);

// Logs the page as free, unless its use has changed. Bad redo can quarantine even a page that is free
// already.
Status free_page(Workshop& workshop, PageId id, Use use, io::Deadline deadline);

// Frees the strays that name this root, or all for no_root, as far as SY3 allows. Returns how many of them
// are left.
Result<size_t> free_strays(Workshop& workshop, RootId root, io::Deadline deadline);

}  // namespace spillway::btree
