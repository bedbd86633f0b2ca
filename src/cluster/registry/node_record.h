// What a node tells the others about itself.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/json.h"
#include "io/rights.h"

namespace spillway::cluster {

// A backup server is no member of a cluster, and has no record in etcd.
enum class NodeKind : uint8_t { unknown, etcd, storage, memory, database, gateway, backup };

NLOHMANN_JSON_SERIALIZE_ENUM(NodeKind, {{NodeKind::unknown, "unknown"},
                                        {NodeKind::etcd, "etcd"},
                                        {NodeKind::storage, "storage"},
                                        {NodeKind::memory, "memory"},
                                        {NodeKind::database, "database"},
                                        {NodeKind::gateway, "gateway"},
                                        {NodeKind::backup, "backup"}})

inline std::string to_string(NodeKind kind) { return Json(kind); }

// Of any node but a member of etcd.
io::Principal principal_of(NodeKind kind);

struct NodeRecord {
  std::string name;
  NodeKind kind = NodeKind::unknown;
  io::Address address;          // For other nodes.
  io::Address monitor;          // For HTTP.
  io::Address clients;          // Of a database node or a gateway.
  uint64_t capacity_bytes = 0;  // Of a memory node.
  bool keeps_log = true;        // Of a storage node,
  std::string zone;             // as is this.
  NodeId id{};                  // Of its directory, once it has run.
  uint64_t announced_at = 0;    // When the node itself last had to write this to etcd.
  io::Address readers;          // Of a database node that serves reads as a standby.

  bool is_page_store() const { return kind == NodeKind::storage && !keeps_log; }
  bool is_keeper() const { return kind == NodeKind::storage && keeps_log; }
  // A node that takes clients on every interface is reachable where the other nodes reach it.
  io::Address reachable(const io::Address& port) const {
    return port.is_wildcard() ? io::Address{address.host, port.port} : port;
  }
  io::Address address_for_clients() const { return reachable(clients); }
  bool operator==(const NodeRecord&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeRecord, name, kind, address, monitor, clients,
                                                capacity_bytes, keeps_log, zone, id, announced_at, readers)

// Now, by this machine's clock.
uint64_t announcement_time();

// For libpq, without the password.
std::string connection_string(const std::vector<NodeRecord>& databases);
// It reaches a standby that serves reads, or else the primary.
std::string read_connection_string(const std::vector<NodeRecord>& databases);
// Empty if there are none.
std::string gateway_connection_string(const std::vector<NodeRecord>& gateways);

// What the operator's orders have made of a node.
enum class Intent : uint8_t { serve, remove };

NLOHMANN_JSON_SERIALIZE_ENUM(Intent, {{Intent::serve, "serve"}, {Intent::remove, "remove"}})

}  // namespace spillway::cluster
