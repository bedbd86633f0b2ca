// Checks the trees while they are being changed, and holds up no change.
//   V1. A node is checked against a copy of its parent. Whatever alters a node's fences, or frees it, alters
//       the parent in the same group. So a mismatch is damage only if the parent is still as it was copied.
//       Otherwise the walk comes down from the root again, to the key that it had reached.
//   V2. A page that has not been written since the check began has kept its keys and its use all along.
//       So the walk must have met it if it is allocated, and must not have if it is free.
//   V3. The stores check the leaves, all at once, and send only their outlines. A leaf whose outline says
//       what its parent does was sound, and in that place, at some time during the check. Only the other
//       leaves are read: those that were split or merged in between, and those that are damaged.
#pragma once

#include "base/metrics.h"
#include "btree/forest.h"
#include "btree/structure/workshop.h"

namespace spillway::btree {

struct VerifyProgress {
  Counter outlined_pages;  // The first stage, which takes most of the time.
  Counter walked_pages;
};

// See Forest::verify(). The error names the first page that is wrong. It takes 8 bytes of memory for each
// page.
Result<TreeSummary> verify_all_trees(Workshop& workshop, VerifyProgress& progress, io::Deadline deadline);

}  // namespace spillway::btree
