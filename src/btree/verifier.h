// Checks the trees while they are being changed, and holds up no change.
//   V1. A node is checked against a copy of its parent. Whatever alters a node's fences, or frees it, alters
//       the parent in the same group. So a mismatch is damage only if the parent is still as it was copied.
//       Otherwise the walk comes down from the root again, to the key that it had reached.
//   V2. A page that has not been written since the check began has kept its keys and its use all along.
//       So the walk must have met it if it is allocated, and must not have if it is free.
#pragma once

#include "base/metrics.h"
#include "btree/forest.h"
#include "btree/structure/workshop.h"

namespace spillway::btree {

// See Forest::verify(). The error names the first page that is wrong. `progress` counts pages.
Result<TreeSummary> verify_all_trees(Workshop& workshop, Counter& progress, io::Deadline deadline);

}  // namespace spillway::btree
