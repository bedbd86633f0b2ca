// A cache that still has a quarantined leaf usually has a sound copy of it. That does not hold if the stores
// have found an update whose result fails its proof (G9 in page.h): either the primary's copy is damaged, or a
// memory node has made a value that nobody committed.
#pragma once

#include <vector>

#include "btree/salvage.h"

namespace spillway::btree {

// The keys of such leaves, in order, whichever caches have them. The stores build every leaf of the tree to tell.
Result<std::vector<KeyInterval>> find_unproven_leaves(Workshop& workshop, TreeName tree,
                                                      io::Deadline deadline);

}  // namespace spillway::btree
