// Tells the fold of a large commit that a snapshot has seen from a change that it has not.
#pragma once

#include "btree/forest.h"
#include "txn/trees/catalog.h"

namespace spillway::txn {

// True only if all that the base has seen of this key since the snapshot is the arrival of what an overlay of
// `then`, the snapshot's layout, held for it. False says nothing.
Result<bool> was_only_folded(btree::Forest& forest, const Layout& then, Lsn snapshot, Bytes stored_key,
                             io::Deadline deadline);

}  // namespace spillway::txn
