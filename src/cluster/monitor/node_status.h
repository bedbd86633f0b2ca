// How a node is doing, as it says at /status.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "cluster/json.h"
#include "cluster/orders/order.h"
#include "cluster/registry/membership_json.h"
#include "cluster/registry/node_record.h"
#include "spillway/database.h"
#include "sql/activity/findings.h"
#include "sql/feed/slot_outlook.h"

namespace spillway {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Statistics, data_bytes, local_cache_bytes, commits,
                                                local_hits, remote_reads, storage_reads, evictions,
                                                remote_copies_rejected, checkpoint_lag_bytes, log_bytes,
                                                pages_to_refill, refill_seconds_left, is_balanced)

}  // namespace spillway

namespace spillway::sql {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Blocker, pid, application_name, state, state_s, silent_s,
                                                blocking_s, waiters, lock, lock_kind)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LockFindings, blockers, waiters, longest_wait_s,
                                                oldest_transaction_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SlotOutlook, name, is_lost, is_active, backlog_bytes,
                                                seconds_left)

}  // namespace spillway::sql

namespace spillway::cluster {

enum class NodeState : uint8_t { down, catching_up, up };

NLOHMANN_JSON_SERIALIZE_ENUM(NodeState, {{NodeState::down, "down"},
                                         {NodeState::catching_up, "catching-up"},
                                         {NodeState::up, "up"}})

inline std::string to_string(NodeState state) { return Json(state); }

// A memory node as the database node that owns it sees it.
struct MemoryLink {
  std::string name;
  bool answers = false;
  bool draining = false;
  bool is_left_out = false;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemoryLink, name, answers, draining, is_left_out)

inline std::vector<MemoryLink> links_to(const std::vector<memory::MemberStatus>& nodes) {
  std::vector<MemoryLink> links;
  for (const memory::MemberStatus& node : nodes)
    links.push_back(
        {node.member.name, node.health != memory::Health::down, node.member.draining, node.is_left_out});
  return links;
}

// A storage node that keeps the log, as the primary sees it.
struct LogLink {
  io::Address address;
  bool votes = false;
  uint64_t lag_bytes = 0;
  bool is_overdue = false;  // It has yet to sync log that was written seconds ago.
  NodeId id{};

  // `--create` may have spelled the address otherwise than `--listen`.
  bool leads_to(const NodeRecord& node) const {
    return address == node.address || (id != no_node && id == node.id);
  }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LogLink, address, votes, lag_bytes, is_overdue, id)

// A storage node's share of the pages, as the primary sees it.
struct StoreLink {
  io::Address address;
  size_t shards = 0;
  size_t incoming_shards = 0;
  size_t outgoing_shards = 0;
  uint64_t lag_bytes = 0;
  bool answers = true;      // To the keepers.
  bool is_reached = true;   // By the primary.
  bool is_overdue = false;  // It has yet to apply log that was written seconds ago.
  size_t unsound_shards = 0;
  double age_s = 0;  // Of the report that all this comes from.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StoreLink, address, shards, incoming_shards, outgoing_shards,
                                                lag_bytes, answers, is_reached, is_overdue, unsound_shards,
                                                age_s)

// What the primary knows for the outlook (outlook.h).
struct Capacity {
  uint64_t hot_bytes = 0;
  uint64_t remote_bytes = 0;
  uint64_t percent_saved_by_a_node = 0;  // Of the reads from storage.
  int64_t growth_bytes_a_day = 0;
  uint64_t growth_span_s = 0;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Capacity, hot_bytes, remote_bytes, percent_saved_by_a_node,
                                                growth_bytes_a_day, growth_span_s)

struct NodeStatus {
  std::string name;
  ClusterId cluster{};
  NodeState state = NodeState::down;
  log::Recollection recollection;  // Of a database node.
  std::string trouble;             // What keeps it from its work although it runs, and what to look at.
  bool is_abridged = false;        // Names were left out, which only a channel gives.
  std::string version;
  int pid = 0;
  uint64_t uptime_s = 0;
  uint64_t resident_bytes = 0;
  uint64_t held_bytes = 0;       // Of pages, on a memory or storage node.
  int64_t free_disk_bytes = -1;  // Of a storage node, once it has measured that.
  uint64_t clients = 0;          // Of a gateway.

  std::vector<std::string> removed_nodes;  // Of a database node. They may still run, and be listed in etcd.
  size_t roster_size = 0;                  // Of a database node, too: how many nodes it knows, but for those.
  std::set<std::string> forgotten_nodes;   // Likewise. Etcd's word alone does not bring one back.

  bool is_warm = false;                  // Of a standby: it could take over at full rate.
  std::vector<MemoryLink> memory_links;  // Of any database node that owns a pool.

  // Of a primary.
  Epoch epoch{};
  Statistics counters;
  double commit_p99_ms = 0;  // Over the last second.
  sql::LockFindings locks;
  std::string backlog;             // As BacklogMeter describes it.
  std::string handover;            // Why its predecessor gave it the lead, if that did so by itself.
  std::vector<std::string> notes;  // For the operator, about what does no harm for now.
  Capacity capacity;
  std::vector<sql::SlotOutlook> slots;
  uint64_t outlined_pages = 0;
  uint64_t verified_pages = 0;
  std::vector<LogLink> log_links;
  std::vector<StoreLink> store_links;  // Empty while each storage node holds every page.
  std::vector<Order> orders;           // Those that are outstanding.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeStatus, name, cluster, state, recollection, trouble,
                                                version, pid, uptime_s, resident_bytes, held_bytes, epoch,
                                                counters, commit_p99_ms, outlined_pages, verified_pages,
                                                memory_links, log_links, store_links, removed_nodes,
                                                roster_size, orders, locks, forgotten_nodes, free_disk_bytes,
                                                capacity, is_warm, backlog, is_abridged, clients, slots,
                                                handover, notes)

}  // namespace spillway::cluster
