#include "storage/repair/holders.h"

namespace spillway::storage {

std::vector<io::Address> other_holders(const SharedPlacement& placement, const RedoSource& source,
                                       const io::Address& self, const ShardSet& shards) {
  if (!placement || !placement->is_spread()) return source.keepers();
  StoreSet stores;
  shards.for_each([&](Shard shard) {
    stores = stores | placement->shards[shard].current | placement->shards[shard].next;
  });
  std::vector<io::Address> addresses = placement->addresses(stores);
  std::erase(addresses, self);
  return addresses;
}

}  // namespace spillway::storage
