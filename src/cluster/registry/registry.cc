#include "cluster/registry/registry.h"

namespace spillway::cluster {
namespace {

constexpr std::string_view nodes_folder = "nodes/";

// A value that cannot be read is skipped: one bad key must not hide all the other nodes.
template <typename Value>
void collect(std::string_view key, const std::string& text, std::string_view folder,
             std::map<std::string, Value>& values) {
  if (!key.starts_with(folder)) return;
  if (const Result<Value> value = parse_json<Value>(text, key); value.ok()) {
    values.emplace(key.substr(folder.size()), *value);
  }
}

}  // namespace

Registry::Registry(io::Environment& environment, std::vector<io::Address> endpoints, ClusterId cluster)
    : etcd_(environment, std::move(endpoints)),
      roster_prefix_(fmt::format("/spillway/{:016x}/roster/", raw(cluster))),
      leader_key_(fmt::format("/spillway/{:016x}/leader", raw(cluster))),
      notices_prefix_(fmt::format("/spillway/{:016x}/removed/", raw(cluster))) {}

std::string Registry::key_of(const NodeRecord& node) const {
  return fmt::format("{}{}{}", roster_prefix_, nodes_folder, node.name);
}

Status Registry::announce(const NodeRecord& node) {
  const std::string key = key_of(node);
  const std::string value = to_text(node);
  ASSIGN_OR_RETURN(const std::optional<Etcd::Entry> entry, etcd_.get(key));
  return entry && entry->value == value ? Status() : etcd_.put(key, value);
}

Status Registry::remember(const NodeRecord& node) {
  return etcd_.put_if_unchanged(key_of(node), to_text(node), Revision{}).status();
}

Status Registry::post_removal_notice(const std::string& name) {
  return etcd_.put(notices_prefix_ + name, "removed");
}

Result<bool> Registry::has_removal_notice(const std::string& name) {
  ASSIGN_OR_RETURN(const std::optional<Etcd::Entry> notice, etcd_.get(notices_prefix_ + name));
  return notice.has_value();
}

Result<Roster> Registry::read_roster() {
  ASSIGN_OR_RETURN(const std::vector<Etcd::Entry> entries, etcd_.list(roster_prefix_));
  Roster roster;
  for (const Etcd::Entry& entry : entries) {
    if (!entry.key.starts_with(roster_prefix_)) continue;
    const std::string_view key = std::string_view(entry.key).substr(roster_prefix_.size());
    collect(key, entry.value, nodes_folder, roster.records);
  }
  return roster;
}

Result<Claim> Registry::read_claim() {
  ASSIGN_OR_RETURN(const std::optional<Etcd::Entry> entry, etcd_.get(leader_key_));
  if (!entry) return Claim{};
  const Result<Claim> claim = read_json(entry->value, "claim", [&](const Json& json) {
    return Claim{.holder = json.at("holder"), .epoch = json.at("epoch"), .revision = entry->revision};
  });
  return claim.ok() ? *claim : Claim{.revision = entry->revision};
}

Result<bool> Registry::replace_claim(const Claim& previous, const std::string& holder, Epoch epoch) {
  return etcd_.put_if_unchanged(leader_key_, to_text({{"holder", holder}, {"epoch", epoch}}),
                                previous.revision);
}

}  // namespace spillway::cluster
