// In which order a store copies the extents that it is missing.
#pragma once

#include <deque>
#include <vector>

#include "storage/placement/layout.h"

namespace spillway::storage {

// It takes so many shards at a time, and their extents in turn. Only a whole shard counts, so few should be
// unfinished. But one shard has just two other holders, and at 1.5 TB it has 200 extents. A store that copied
// shard after shard would keep two of its peers busy, however many it has.
std::deque<ExtentId> in_copy_order(std::vector<ExtentId> extents, size_t shards_at_once);

}  // namespace spillway::storage
