#include "storage/backup/first_placement.h"

#include <algorithm>

#include "io/random.h"
#include "storage/backup/format/backup_file.h"
#include "storage/backup/format/fields.h"
#include "storage/repair/peers.h"

namespace spillway::storage {
namespace {

constexpr std::string_view restore_mark_name = "restored";
constexpr io::Duration longest_wait_for_keeper = std::chrono::minutes(1);

// As the planner would choose: a zone that has no copy yet, then the fewest shards, and then by lot.
size_t best_store_for(Shard shard, const StoreSet& chosen, const std::vector<StoreIdentity>& stores,
                      const std::vector<size_t>& loads) {
  const auto cost = [&](size_t store) {
    size_t in_same_zone = 0;
    chosen.for_each([&](size_t other) {
      in_same_zone += !stores[store].zone.empty() && stores[store].zone == stores[other].zone;
    });
    return std::tuple(chosen.contains(store), in_same_zone, loads[store],
                      io::Random(shard * max_stores + store).next());
  };
  size_t best = 0;
  for (size_t store = 1; store < stores.size(); ++store) {
    if (cost(store) < cost(best)) best = store;
  }
  return best;
}

}  // namespace

Result<Placement> make_first_placement(std::vector<StoreIdentity> stores, const Layout& layout) {
  if (std::ranges::count(stores, StoreRole::pages_only, &StoreIdentity::role) == 0) return Placement();
  std::ranges::sort(stores, {}, &StoreIdentity::address);
  const auto is_too_long = [](const StoreIdentity& store) {
    return store.address.host.size() + store.zone.size() > Placement::max_name_bytes;
  };
  if (stores.size() > max_stores || std::ranges::any_of(stores, is_too_long) ||
      std::ranges::adjacent_find(stores, {}, &StoreIdentity::address) != stores.end()) {
    return error(Code::invalid_argument, "expected at most {} storage nodes, each at its own address",
                 max_stores);
  }

  Placement placement{.extent_pages = layout.extent_pages};
  for (const StoreIdentity& store : stores) placement.stores.push_back({store});
  std::vector<size_t> loads(stores.size());
  for (Shard shard = 0; shard < shard_count; ++shard) {
    StoreSet holders;
    while (holders.size() < std::min(copies_per_shard, stores.size())) {
      const size_t store = best_store_for(shard, holders, stores, loads);
      holders.insert(store);
      ++loads[store];
    }
    placement.shards.push_back({holders, holders});
  }
  return placement;
}

Status mark_as_restored(io::Disk& disk, const std::string& node_directory, Lsn position) {
  return save_backup_file(disk, node_directory, restore_mark_name, encode_fields(position));
}

Status confirm_restore(io::Environment& environment, const std::string& node_directory, ClusterId cluster,
                       const std::vector<io::Address>& keepers) {
  const std::string path = path_in(node_directory, restore_mark_name);
  const Result<std::string> file = environment.disk().read_file(path);
  if (file.status().is(Code::not_found)) return {};
  RETURN_IF_ERROR(file.status());
  const Result<Bytes> body = body_of_backup_file(*file);
  RETURN_IF_ERROR(body.status().with_context(path));
  ASSIGN_OR_RETURN(const Lsn own, decode_fields<Lsn>(*body, path));

  Lsn theirs{};
  Peers peers(environment, cluster);
  const auto ask = [&](PeerLink& link) -> Status {
    ASSIGN_OR_RETURN(const Placement placement, link.read_placement(no_lsn));
    theirs = placement.restored_at;
    return {};
  };
  for (const io::Deadline deadline = io::after(longest_wait_for_keeper);;) {
    const Status asked = peers.ask_any(keepers, ask);
    if (asked.ok()) break;
    if (io::now() > deadline)
      return asked.with_context("a restored store needs a keeper for its first start");
    RETURN_IF_ERROR(io::sleep_for(std::chrono::milliseconds(200)));
  }
  if (theirs != own) {
    return error(
        Code::invalid_argument,
        "this node was restored to position {}, and the keepers to {}; restore all of them from the same "
        "backup, to the same time and with the same --stores",
        own, theirs);
  }
  return environment.disk().remove(path);
}

}  // namespace spillway::storage
