#include "backup/first_placement.h"

#include <algorithm>

#include "io/random.h"

namespace spillway::backup {
namespace {

// As the planner would choose: a zone that has no copy yet, then the fewest shards, and then by lot.
size_t best_store_for(storage::Shard shard, const storage::StoreSet& chosen,
                      const std::vector<storage::StoreIdentity>& stores, const std::vector<size_t>& loads) {
  const auto cost = [&](size_t store) {
    size_t in_same_zone = 0;
    chosen.for_each([&](size_t other) {
      in_same_zone += !stores[store].zone.empty() && stores[store].zone == stores[other].zone;
    });
    return std::tuple(chosen.contains(store), in_same_zone, loads[store],
                      io::Random(shard * storage::max_stores + store).next());
  };
  size_t best = 0;
  for (size_t store = 1; store < stores.size(); ++store) {
    if (cost(store) < cost(best)) best = store;
  }
  return best;
}

}  // namespace

Result<storage::Placement> make_first_placement(std::vector<storage::StoreIdentity> stores,
                                                const storage::Layout& layout) {
  if (std::ranges::count(stores, storage::StoreRole::pages_only, &storage::StoreIdentity::role) == 0)
    return storage::Placement();
  std::ranges::sort(stores, {}, &storage::StoreIdentity::address);
  const auto is_too_long = [](const storage::StoreIdentity& store) {
    return store.address.host.size() + store.zone.size() > storage::Placement::max_name_bytes;
  };
  if (stores.size() > storage::max_stores || std::ranges::any_of(stores, is_too_long) ||
      std::ranges::adjacent_find(stores, {}, &storage::StoreIdentity::address) != stores.end()) {
    return error(Code::invalid_argument, "expected at most {} storage nodes, each at its own address",
                 storage::max_stores);
  }

  storage::Placement placement{.extent_pages = layout.extent_pages};
  for (const storage::StoreIdentity& store : stores) placement.stores.push_back({store});
  std::vector<size_t> loads(stores.size());
  for (storage::Shard shard = 0; shard < storage::shard_count; ++shard) {
    storage::StoreSet holders;
    while (holders.size() < std::min(storage::copies_per_shard, stores.size())) {
      const size_t store = best_store_for(shard, holders, stores, loads);
      holders.insert(store);
      ++loads[store];
    }
    placement.shards.push_back({holders, holders});
  }
  return placement;
}

}  // namespace spillway::backup
