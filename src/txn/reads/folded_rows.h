// Tells the fold of a large commit that a snapshot has seen from a change that it has not.
#pragma once

#include "btree/forest.h"
#include "txn/reads/changed_keys.h"
#include "txn/trees/catalog.h"

namespace spillway::txn {

// For a key that has been edited in the base since the snapshot: whether that was only the arrival of what an
// overlay of `then`, the snapshot's layout, held for it. It is asked for each row of a bulk write, so all
// long walks go through `changed_keys`.
Result<bool> was_only_folded(btree::Forest& forest, ChangedKeys& changed_keys, TreeId tree,
                             const Layout& then, Lsn snapshot, Bytes stored_key, io::Deadline deadline);

}  // namespace spillway::txn
