#include "storage/placement/placement.h"

#include "log/protocol/encoding.h"
#include "page/apply.h"
#include "page/group_builder.h"

namespace spillway::storage {
namespace {

constexpr size_t entry_bytes = page::max_entry_bytes - 1;

// Older versions refuse a placement with one more field, but pass any zone on as it is. So the earliest birth
// follows the zone, after a zero byte, which no flag can contain.
constexpr size_t birth_suffix_bytes = 1 + sizeof(Lsn);

bool has_birth_suffix(const std::string& zone) {
  return zone.size() >= birth_suffix_bytes && zone[zone.size() - birth_suffix_bytes] == '\0';
}

void write_store(Encoder& out, Placement::Store store) {
  std::string& zone = store.identity.zone;
  if (store.earliest_birth != Lsn{} || has_birth_suffix(zone))
    zone.append(1, '\0').append(bytes_of(store.earliest_birth));
  log::encoding::write(out, store);
}

Placement::Store read_store(Decoder& in) {
  Placement::Store store;
  log::encoding::read(in, store);
  if (std::string& zone = store.identity.zone; has_birth_suffix(zone)) {
    store.earliest_birth = Decoder(Bytes(zone).substr(zone.size() - sizeof(Lsn))).get<Lsn>();
    zone.resize(zone.size() - birth_suffix_bytes);
  }
  return store;
}

bool is_valid(const Placement& placement) {
  if (!placement.is_spread()) return placement.stores.empty();
  StoreSet named;
  for (size_t store = 0; store < placement.stores.size(); ++store) {
    if (!placement.stores[store].is_vacant()) named.insert(store);
  }
  const auto is_held = [&](const Placement::Holders& holders) {
    return !holders.current.empty() && !holders.next.empty() &&
           ((holders.current | holders.next) - named).empty();
  };
  return placement.extent_pages > 0 && placement.shards.size() == shard_count &&
         std::ranges::all_of(placement.shards, is_held);
}

}  // namespace

std::optional<size_t> Placement::index_of(const io::Address& address) const {
  for (size_t store = 0; store < stores.size(); ++store) {
    if (!stores[store].is_vacant() && stores[store].identity.address == address) return store;
  }
  return std::nullopt;
}

std::vector<io::Address> Placement::addresses(const StoreSet& members) const {
  std::vector<io::Address> found;
  for (size_t store = 0; store < stores.size(); ++store) {
    if (members.contains(store) && !stores[store].is_vacant()) {
      found.push_back(stores[store].identity.address);
    }
  }
  return found;
}

ShardSet Placement::shards_of(const StoreIdentity& store) const {
  if (store.role == StoreRole::backup || (!is_spread() && store.role == StoreRole::beside_keeper)) {
    return ShardSet::all();
  }
  ShardSet held;
  if (const std::optional<size_t> index = index_of(store.address)) {
    for (Shard shard = 0; shard < shards.size(); ++shard) {
      if ((shards[shard].current | shards[shard].next).contains(*index)) held.insert(shard);
    }
  }
  return held;
}

bool Placement::awaits(const StoreIdentity& store) const {
  const std::optional<size_t> index = index_of(store.address);
  return index && stores[*index].is_awaited;
}

Status Placement::check_directory(const io::Address& address, Lsn birth) const {
  const std::optional<size_t> index = index_of(address);
  if (!index || birth >= stores[*index].earliest_birth) return {};
  return error(
      Code::invalid_argument,
      "this directory was removed from the cluster, and another has taken its place at {}. Start that "
      "one, or an empty one",
      address);
}

Lsn Placement::latest_joint_state() const {
  return is_spread() ? std::ranges::max(shards, {}, &Holders::joint_since).joint_since : no_lsn;
}

std::string Placement::encode() const {
  std::string bytes;
  Encoder out(bytes);
  out.put(version).put(restored_at).put(extent_pages).put_vector(shards);
  for (const Store& store : stores) write_store(out, store);
  return bytes;
}

Result<Placement> Placement::decode(Bytes bytes) {
  Decoder in(bytes);
  Placement placement{
      .version = in.get<Lsn>(), .restored_at = in.get<Lsn>(), .extent_pages = in.get<uint32_t>()};
  placement.shards = in.get_vector<Holders>();
  while (!in.at_end() && placement.stores.size() < max_stores) placement.stores.push_back(read_store(in));
  if (!is_valid(placement)) in.fail();
  RETURN_IF_ERROR(in.finish("placement of pages"));
  return placement;
}

std::string Placement::to_group() const {
  const std::string bytes = encode();
  page::GroupBuilder group;
  group.begin_format(page_id, {.kind = page::Kind::allocator});
  for (uint8_t part = 0; part * entry_bytes < bytes.size(); ++part) {
    group.add_entry({bytes_of(part), Bytes(bytes).substr(part * entry_bytes, entry_bytes)});
  }
  return std::string(group.finish());
}

Result<Placement> Placement::from_record(const page::Record& record) {
  const auto page = std::make_unique<page::Page>();
  RETURN_IF_ERROR(page::apply(record, *page));
  std::string bytes;
  for (size_t part = 0; part < page->size(); ++part) bytes.append(page->value(part));
  ASSIGN_OR_RETURN(Placement placement, decode(bytes));
  placement.version = record.lsn;
  for (Holders& holders : placement.shards) {
    if (holders.joint_since == max_lsn) holders.joint_since = record.lsn;
  }
  return placement;
}

}  // namespace spillway::storage
