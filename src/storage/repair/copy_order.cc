#include "storage/repair/copy_order.h"

#include <algorithm>
#include <array>

#include "storage/placement/shards.h"

namespace spillway::storage {

std::deque<ExtentId> in_copy_order(std::vector<ExtentId> extents, size_t shards_at_once) {
  ShardSet shards;
  for (const ExtentId id : extents) shards.insert(shard_of(id));
  std::array<size_t, shard_count> group_of{};
  size_t rank = 0;
  shards.for_each([&](Shard shard) { group_of[shard] = rank++ / shards_at_once; });
  // Extents are dealt out to the shards in turn, so the order of their ids goes round a group's shards.
  std::ranges::sort(extents, {}, [&](ExtentId id) { return std::pair(group_of[shard_of(id)], id); });
  return {extents.begin(), extents.end()};
}

}  // namespace spillway::storage
