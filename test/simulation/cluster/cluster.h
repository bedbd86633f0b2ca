// Cluster is the machines of one run, each with a real node on it, and etcd.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "backup_servers.h"
#include "bank.h"
#include "cli/node/access.h"
#include "fake_etcd.h"
#include "node_machine.h"
#include "storage/node.h"

namespace spillway::simulation {

class Cluster {
 public:
  using Nodes = std::vector<NodeMachine*>;
  static constexpr uint16_t client_port = 5432;
  static constexpr uint16_t read_port = 5433;
  // Only in a run with gateways, which a node without one would refuse.
  static constexpr const char* password = "0123456789abcdef0123456789abcdef";

  Cluster(io::Simulation& simulation, const Setup& setup, Bank& bank);
  ~Cluster();

  cli::Access access() const;
  void give_credentials(io::Machine& machine, io::Principal principal) const;
  storage::Layout layout() const;
  FakeEtcd& etcd() { return etcd_; }
  BackupServers& backup_servers() { return backup_servers_; }
  std::string archive() const { return backup_servers_.exist() ? backup_servers_.place("/archive") : ""; }

  // None of these lists a node that has been removed.
  const Nodes& nodes() const { return in_service_; }
  Nodes nodes(cluster::NodeKind kind) const;
  Nodes keepers() const;
  Nodes zone_of(const NodeMachine& member) const;  // Without zones, that node alone.
  // The database node with the highest epoch. Null if none leads.
  NodeMachine* primary() const;
  // What the keeper has not synced of that node's log.
  uint64_t log_lag_of(const NodeMachine& keeper) const;

  // For a database node. Its trials then fail, though it is no slower for that.
  void set_crawling(const NodeMachine& node, bool crawls) { crawling_[node.name()] = crawls; }

  // Each starts a node with an empty disk.
  NodeMachine& add_keeper();
  // With --trust-disk, for that one start.
  void restart_on_trust(NodeMachine& keeper);
  NodeMachine& add_page_store();
  NodeMachine& add_memory_node();
  // An order has removed it, and it is switched off. Somebody may still start it by mistake.
  void switch_off(NodeMachine& node);
  // Starts one of those again, on an empty disk.
  void bring_back(NodeMachine& node);
  const Nodes& removed_nodes() const { return removed_; }

 private:
  NodeMachine& add_node(cluster::NodeRecord record, size_t workers, NodeMachine::StartRole start_role);
  NodeMachine& add_storage_node(const std::vector<io::Address>& keepers_to_follow);
  NodeMachine& add_database_node();
  storage::NodeOptions storage_options(const io::Address& address) const;
  std::vector<io::Address> keepers_addresses() const;

  io::Simulation& simulation_;
  const Setup& setup_;
  Bank& bank_;
  std::set<std::string> to_be_trusted_;
  std::map<std::string, bool> crawling_;
  FakeEtcd etcd_;
  BackupServers backup_servers_;
  std::deque<NodeMachine> all_;
  Nodes in_service_;
  Nodes removed_;
};

}  // namespace spillway::simulation
