// A quarantined leaf is in doubt even while a cache serves it (G9 in page.h). The primary's copy may be damaged,
// may hold a result that was computed from damage, or may lack a row that was deleted because of it.
#pragma once

#include <vector>

#include "btree/salvage.h"

namespace spillway::btree {

// The keys of such leaves, in order, whichever caches have them. The stores build every leaf of the tree to tell.
Result<std::vector<KeyInterval>> find_unproven_leaves(Workshop& workshop, TreeName tree,
                                                      io::Deadline deadline);

}  // namespace spillway::btree
