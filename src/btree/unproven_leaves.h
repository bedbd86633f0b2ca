// A quarantined leaf is in doubt even while a cache serves it (G9 in page.h). The primary's copy may be damaged,
// may hold a result that was computed from damage, or may lack a row that was deleted because of it.
#pragma once

#include <vector>

#include "btree/structure/workshop.h"
#include "page/doubt.h"

namespace spillway::btree {

// Such leaves of a tree, whichever caches have them. The stores build every leaf of the tree to tell.
Result<std::vector<page::Doubt>> find_unproven_leaves(Workshop& workshop, TreeName tree,
                                                      io::Deadline deadline);

// G11 in page.h. If the stores have skipped an update of that leaf, and a cache still has the leaf, this logs the
// rows in which the two differ. It fails as corrupt if no cache has.
Status restate_skipped_updates(Workshop& workshop, PageId leaf, io::Deadline deadline);

}  // namespace spillway::btree
