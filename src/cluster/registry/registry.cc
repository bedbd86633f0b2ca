#include "cluster/registry/registry.h"

#include <spdlog/spdlog.h>

#include "base/units.h"
#include "io/tasks/preemption.h"

namespace spillway::cluster {
namespace {

constexpr int32_t steps_of_a_signature = 1000;
// Database nodes keep records and put them back, so the most that they keep must fit in one answer of etcd's.
constexpr size_t max_record_bytes = 2 * KiB;
// With its signature. Anybody may have written a value, so a longer one is not even parsed.
constexpr size_t max_value_bytes = 2 * max_record_bytes;
constexpr size_t max_membership_bytes = 256 * KiB;  // With ten thousand retired ids.
// For so long `status` shows a gateway that has died.
constexpr std::chrono::seconds lifetime_of_a_gateways_record = std::chrono::minutes(5);
constexpr std::string_view nodes_folder = "nodes/";
constexpr const char* removal_notice = "removed";
constexpr const char* withdrawn = "withdrawn";

bool is_too_large(const NodeRecord& node) { return to_text(node).size() > max_record_bytes; }

}  // namespace

Registry::Registry(io::Environment& environment, std::vector<io::Address> endpoints, ClusterId cluster)
    : etcd_(environment, std::move(endpoints)),
      signed_values_(environment.credentials().keyring),
      roster_prefix_(fmt::format("/spillway/{:016x}/roster/", raw(cluster))),
      gateways_prefix_(fmt::format("/spillway/{:016x}/gateways/", raw(cluster))),
      leader_key_(fmt::format("/spillway/{:016x}/leader", raw(cluster))),
      notices_prefix_(fmt::format("/spillway/{:016x}/removed/", raw(cluster))),
      membership_key_(fmt::format("/spillway/{:016x}/membership", raw(cluster))) {}

std::string Registry::key_of(const NodeRecord& node) const {
  if (node.kind == NodeKind::gateway) return gateways_prefix_ + node.name;
  return fmt::format("{}{}{}", roster_prefix_, nodes_folder, node.name);
}

Status Registry::put_record(const NodeRecord& node, const std::string& value) {
  if (node.kind != NodeKind::gateway) return etcd_.put(key_of(node), value);
  RETURN_IF_ERROR(etcd_.put_for(lifetime_of_a_gateways_record, key_of(node), value));
  next_renewal_ = io::after(lifetime_of_a_gateways_record / 3);
  return {};
}

Status Registry::announce(NodeRecord node) {
  const std::string key = key_of(node);
  node.announced_at = announced_at_;
  if (is_too_large(node)) return error(Code::too_large, "this node's name or zone is too long for etcd");
  ASSIGN_OR_RETURN(const std::optional<Etcd::Entry> entry, etcd_.get(key));
  const bool is_due = node.kind == NodeKind::gateway && io::now() >= next_renewal_;
  if (entry && !is_due && entry->value == signed_values_.sign(key, node)) return {};
  node.announced_at = announced_at_ = announcement_time();
  return put_record(node, signed_values_.sign(key, node));
}

Status Registry::remember(const NodeRecord& node) {
  const std::string key = key_of(node);
  ASSIGN_OR_RETURN(const std::optional<Etcd::Entry> entry, etcd_.get(key));
  if (entry && record_in(*entry)) return {};
  return etcd_.put_if_unchanged(key, signed_values_.sign(key, node), entry ? entry->revision : Revision{})
      .status();
}

Status Registry::withdraw(const NodeRecord& node) { return put_record(node, withdrawn); }

Status Registry::withdraw_if_void(const std::string& name) {
  const std::string key = key_of({.name = name});
  ASSIGN_OR_RETURN(const std::optional<Etcd::Entry> entry, etcd_.get(key));
  if (!entry || entry->value == withdrawn || record_in(*entry)) return {};
  return etcd_.put_if_unchanged(key, withdrawn, entry->revision).status();
}

// A bad value is no error: one of them must not hide all the other nodes.
std::optional<NodeRecord> Registry::record_in(const Etcd::Entry& entry) {
  if (entry.value.size() > max_value_bytes) return std::nullopt;
  const Result<NodeRecord> node = parse_json<NodeRecord>(entry.value, "record");
  if (!node.ok() || is_too_large(*node) || entry.key != key_of(*node) || node->kind == NodeKind::unknown ||
      node->kind == NodeKind::etcd) {
    return std::nullopt;
  }
  if (!signed_values_.is_signed_by_one_of(entry, {principal_of(node->kind), io::Principal::database})) {
    return std::nullopt;
  }
  return *node;
}

Status Registry::post_notice(const std::string& name, Intent intent) {
  return etcd_.put(notices_prefix_ + name, intent == Intent::remove ? removal_notice : "returned");
}

Result<bool> Registry::has_removal_notice(const std::string& name) {
  ASSIGN_OR_RETURN(const std::optional<Etcd::Entry> notice, etcd_.get(notices_prefix_ + name));
  return notice && notice->value == removal_notice;
}

Result<std::optional<NodeRecord>> Registry::read_record(const std::string& name) {
  ASSIGN_OR_RETURN(const std::optional<Etcd::Entry> entry, etcd_.get(key_of({.name = name})));
  return entry ? record_in(*entry) : std::nullopt;
}

Result<Roster> Registry::read_roster() {
  ASSIGN_OR_RETURN(const std::vector<Etcd::Entry> entries, etcd_.list(roster_prefix_));
  Roster roster;
  for (const Etcd::Entry& entry : entries) {
    // A flood of forged records must not keep this worker from its clients.
    RETURN_IF_ERROR(io::preemption_point(steps_of_a_signature));
    if (const std::optional<NodeRecord> node = record_in(entry)) roster.records.emplace(node->name, *node);
  }
  return roster;
}

Result<std::vector<NodeRecord>> Registry::read_gateways() {
  ASSIGN_OR_RETURN(const std::vector<Etcd::Entry> entries, etcd_.list(gateways_prefix_));
  std::vector<NodeRecord> gateways;
  for (const Etcd::Entry& entry : entries) {
    RETURN_IF_ERROR(io::preemption_point(steps_of_a_signature));
    if (std::optional<NodeRecord> node = record_in(entry)) gateways.push_back(*std::move(node));
  }
  return gateways;
}

Result<Claim> Registry::read_claim() {
  ASSIGN_OR_RETURN(const std::optional<Etcd::Entry> entry, etcd_.get(leader_key_));
  if (!entry) return Claim{};
  if (entry->value.size() > max_value_bytes ||
      !signed_values_.is_signed_by_one_of(*entry, {io::Principal::database})) {
    return Claim{.revision = entry->revision};
  }
  const Result<Claim> claim = read_json(entry->value, "claim", [&](const Json& json) {
    return Claim{.holder = json.at("holder"), .epoch = json.at("epoch"), .revision = entry->revision};
  });
  return claim.ok() ? *claim : Claim{.revision = entry->revision};
}

Result<bool> Registry::replace_claim(const Claim& previous, const std::string& holder, Epoch epoch) {
  const Json claim{{"holder", holder}, {"epoch", epoch}};
  return etcd_.put_if_unchanged(leader_key_, signed_values_.sign(leader_key_, claim), previous.revision);
}

Result<log::MembershipRecord::Entry> Registry::read_membership() {
  ASSIGN_OR_RETURN(const std::optional<Etcd::Entry> entry, etcd_.get(membership_key_));
  log::MembershipRecord::Entry found{.revision = entry ? raw(entry->revision) : 0};
  if (!entry || entry->value.size() > max_membership_bytes) return found;
  const bool is_signed = signed_values_.is_signed_by_one_of(*entry, {io::Principal::database});
  const auto membership = parse_json<log::Membership>(entry->value, "membership");
  const auto rest = parse_json<log::Recollection>(entry->value, "membership");
  if (!membership.ok() || !membership->is_valid() || !rest.ok()) return found;
  if (!is_signed) return log::MembershipRecord::Entry{.revision = found.revision, .unproven = *membership};
  return log::MembershipRecord::Entry{*membership, found.revision, rest->durable, rest->overrides};
}

Status Registry::write_membership(const log::MembershipRecord::Entry& entry) {
  Json json = entry.membership;
  json["durable"] = entry.durable;
  json["overrides"] = entry.overrides;
  const std::string value = signed_values_.sign(membership_key_, json);
  ASSIGN_OR_RETURN(const bool is_written,
                   etcd_.put_if_unchanged(membership_key_, value, Revision{entry.revision}));
  return is_written ? Status() : error(Code::conflict, "another primary has recorded the membership");
}

}  // namespace spillway::cluster
