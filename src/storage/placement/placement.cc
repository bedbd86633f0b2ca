// The placement is logged as a format record for page 2^48.
//
// A placement is: its format, 2, and a mark of all ones (4 + 4), version (8), the position at which the
// cluster was restored (8), pages in an extent (4), a sized table with three 8-byte words for each shard
// (current holders and next holders as bit sets, and the start of the joint state), the sized list of
// removed ids, and then each store's host, zone, port, role, two ids, and whether it is draining or awaited.
// It is cut into the entries of one page.
#include "storage/placement/placement.h"

#include "base/formats.h"
#include "log/protocol/encoding.h"
#include "page/apply.h"
#include "page/group_builder.h"

namespace spillway::storage {
namespace {

constexpr size_t entry_bytes = page::max_entry_bytes - 1;

// The first format began with a position, and none is this large.
constexpr uint64_t version_mark = uint64_t{0xffffffff} << 32;
constexpr uint64_t format_version = formats::placement.version;

void write_store(Encoder& out, const Placement::Store& store) {
  for (const std::string& name : {store.identity.address.host, store.identity.zone})
    out.put(static_cast<uint8_t>(name.size())).put_raw(name);
  out.put(store.identity.address.port).put(store.identity.role).put(store.id).put(store.upgraded_id);
  for (const bool flag : {store.is_draining, store.is_awaited}) write_field(out, flag);
}

Placement::Store read_store(Decoder& in) {
  Placement::Store store;
  for (std::string* name : {&store.identity.address.host, &store.identity.zone})
    *name = in.get_raw(in.get<uint8_t>());
  store.identity.address.port = in.get<uint16_t>();
  read_field(in, store.identity.role);
  for (NodeId* id : {&store.id, &store.upgraded_id}) *id = in.get<NodeId>();
  for (bool* flag : {&store.is_draining, &store.is_awaited}) read_field(in, *flag);
  return store;
}

Result<Placement> read_placement(Decoder& in) {
  if (Decoder ahead = in; ahead.get<uint64_t>() < version_mark) return read_unversioned_placement(in);
  if (const uint64_t version = in.get<uint64_t>() - version_mark; version != format_version) {
    return error(Code::invalid_argument,
                 "the placement of pages has format version {}, and this program reads only up to {}",
                 version, format_version);
  }
  Placement placement{
      .version = in.get<Lsn>(), .restored_at = in.get<Lsn>(), .extent_pages = in.get<uint32_t>()};
  placement.shards = in.get_vector<Placement::Holders>();
  placement.removed = in.get_vector<NodeId>();
  while (!in.at_end() && placement.stores.size() < max_stores) placement.stores.push_back(read_store(in));
  return placement;
}

bool is_valid(const Placement& placement) {
  if (placement.removed.size() > Placement::max_removed) return false;
  if (!placement.is_spread()) return placement.stores.empty();
  StoreSet named;
  for (size_t store = 0; store < placement.stores.size(); ++store) {
    if (placement.stores[store].identity.zone.size() > Placement::max_name_bytes) return false;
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

Status Placement::check_directory(const io::Address& address, NodeId id) const {
  if (!index_of(address) || std::ranges::count(removed, id) == 0) return {};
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
  out.put(version_mark + format_version);
  out.put(version).put(restored_at).put(extent_pages).put_vector(shards).put_vector(removed);
  for (const Store& store : stores) write_store(out, store);
  return bytes;
}

Result<Placement> Placement::decode(Bytes bytes) {
  Decoder in(bytes);
  ASSIGN_OR_RETURN(Placement placement, read_placement(in));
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
