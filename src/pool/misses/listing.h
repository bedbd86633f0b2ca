// What the primary makes of a memory node's list of its pages. A copy that the directory has no better
// one for is adopted, wherever it is. Any other would only take up room, since no redo follows it there,
// and is dropped. The list is as little trusted as a holder is (D3).
#pragma once

#include "memory/remote_tier.h"
#include "pool/local/directory.h"

namespace spillway::pool {

// All versions have been learned, and no page in use lies beyond `end`. Returns how many of the dropped
// copies were stale.
size_t reconcile_listing(Bytes listing, memory::Holder node, PageId end, Directory& directory,
                         memory::RemoteTier& remote);

}  // namespace spillway::pool
