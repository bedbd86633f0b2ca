#include "cluster/registry/roster.h"

#include <algorithm>
#include <utility>

#include "memory/holder.h"

namespace spillway::cluster {
namespace {

int rank_of(NodeKind kind) { return kind == NodeKind::database ? 2 : kind == NodeKind::storage ? 1 : 0; }

}  // namespace

void Roster::move_to(ClusterId own) {
  if (cluster != ClusterId{} && cluster != own) *this = {};
  cluster = own;
}

// A removal that the orders do not know is from a history that a restore has abandoned. Only a keeper is
// ever removed without an order, and the keepers themselves say which of them are back (returns_among).
void Roster::follow_orders(const std::map<std::string, Intent>& ordered) {
  for (auto& [name, intent] : intents) {
    const auto record = records.find(name);
    if (record != records.end() && !record->second.is_keeper()) intent = Intent::serve;
  }
  for (const auto& [name, intent] : ordered) {
    // One that has taken a removed name may lead all the same, so it must not be hidden.
    const bool is_database = records.contains(name) && records.at(name).kind == NodeKind::database;
    if (!is_database && intent_for(name) != intent) intents[name] = intent;
  }
}

void Roster::merge(const Roster& news) {
  size_t memory_nodes = nodes(NodeKind::memory).size();
  for (const auto& [name, record] : news.records) {
    const bool is_new_memory_node = record.kind == NodeKind::memory && !records.contains(name);
    if (is_new_memory_node && ++memory_nodes > memory::Holder::max_nodes) continue;  // O4.
    NodeRecord& known = records[name];
    if (rank_of(record.kind) >= rank_of(known.kind)) known = record;
  }
}

std::vector<NodeRecord> Roster::nodes() const {
  std::vector<NodeRecord> nodes;
  for (const auto& [name, record] : records) {
    if (intent_for(name) != Intent::remove) nodes.push_back(record);
  }
  // Shorter names first, which puts memory-2 before memory-10.
  std::ranges::sort(nodes, {}, [](const NodeRecord& node) { return std::pair(node.name.size(), node.name); });
  return nodes;
}

std::vector<NodeRecord> Roster::nodes(NodeKind kind) const {
  std::vector<NodeRecord> found = nodes();
  std::erase_if(found, [&](const NodeRecord& node) { return node.kind != kind; });
  return found;
}

bool Roster::has_pool_in(const std::string& zone) const {
  return !zone.empty() && std::ranges::count(nodes(NodeKind::memory), zone, &NodeRecord::zone) > 0;
}

std::vector<memory::Member> Roster::memory_members(const std::string& zone) const {
  const bool has_own_pool = has_pool_in(zone);
  std::vector<memory::Member> members;
  for (const NodeRecord& node : nodes(NodeKind::memory)) {
    if (has_own_pool && node.zone != zone) continue;
    members.push_back({.name = node.name, .address = node.address, .capacity_bytes = node.capacity_bytes});
  }
  return members;
}

std::vector<NodeRecord> Roster::storage_nodes_for_orders() const {
  std::vector<NodeRecord> found;
  for (const auto& [name, record] : records) {
    if (record.kind == NodeKind::storage && (!record.keeps_log || intent_for(name) != Intent::remove))
      found.push_back(record);
  }
  return found;
}

std::vector<NodeRecord> Roster::removed_keepers() const {
  std::vector<NodeRecord> found;
  for (const auto& [name, record] : records) {
    if (record.is_keeper() && intent_for(name) == Intent::remove) found.push_back(record);
  }
  return found;
}

std::vector<std::string> Roster::removed_names() const {
  std::vector<std::string> names;
  for (const auto& [name, intent] : intents) {
    if (intent == Intent::remove) names.push_back(name);
  }
  return names;
}

std::map<std::string, Intent> Roster::returns_among(const std::vector<io::Address>& voters) const {
  std::map<std::string, Intent> returns;
  for (const std::string& name : removed_names()) {
    const auto record = records.find(name);
    if (record == records.end() || !record->second.is_keeper()) continue;
    const io::Address& address = record->second.address;
    if (std::ranges::count(voters, address) > 0 &&
        std::ranges::count(nodes(NodeKind::storage), address, &NodeRecord::address) == 0) {
      returns[name] = Intent::serve;
    }
  }
  return returns;
}

log::KnownKeepers Roster::known_keepers() const { return {.remembered = keepers}; }

Intent Roster::intent_for(const std::string& name) const {
  const auto found = intents.find(name);
  return found == intents.end() ? Intent::serve : found->second;
}

}  // namespace spillway::cluster
