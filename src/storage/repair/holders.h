// Whom a page store asks for what it lacks.
#pragma once

#include <vector>

#include "storage/common/redo_source.h"

namespace spillway::storage {

// The stores, other than `self`, that hold some of these shards or are being given them. Without a placement,
// or before the pages are spread, they are the keepers' nodes.
std::vector<io::Address> other_holders(const SharedPlacement& placement, const RedoSource& source,
                                       const io::Address& self, const ShardSet& shards);

inline ShardSet only_shard_of(ExtentId extent) {
  ShardSet shards;
  shards.insert(shard_of(extent));
  return shards;
}

}  // namespace spillway::storage
