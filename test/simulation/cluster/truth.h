// Truth is the state of the simulated world as it really is, whatever the nodes believe: what runs, what
// reaches what, and which disks are whole. It says what the promises then owe to clients, and what `status`
// must not overlook.
#pragma once

#include <map>
#include <string>

#include "disk_faults.h"

namespace spillway::simulation {

enum class Service : uint8_t { none, reads, reads_and_writes };

class Truth {
 public:
  // Each with the time that the cluster is given to notice it.
  using Defects = std::map<std::string, io::Duration>;

  Truth(io::SimulatedNetwork& network, const Setup& setup, Cluster& cluster, const DiskFaults& disks)
      : network_(network), setup_(setup), cluster_(cluster), disks_(disks) {}

  // If nothing changes any more. Any database node that meets A5 may come to lead, so it is the least that
  // one of them can give. No order may be under way, and no disk may have filled before a keeper went away.
  Service owed_service() const;
  // The primary can commit nothing, although it may still serve reads, and a standby could.
  bool is_takeover_owed() const;

  // N14. Most of its own memory nodes are of no use to it, and another zone has some that run.
  bool has_lost_its_pool(const NodeMachine& primary) const;

  // S1. A text stays the same for as long as its defect lasts, and no longer.
  Defects defects(const Cluster::Nodes& nodes) const;

 private:
  using Predicate = std::function<bool(NodeMachine&)>;

  struct Shards {
    double held = 0;
    size_t gains = 0;
  };

  bool is_in_a_standbys_pool(const NodeMachine& node, const NodeMachine& primary) const;
  bool are_linked(const NodeMachine& one, const NodeMachine& other) const;
  bool is_majority_of_keepers(const Predicate& counts) const;
  size_t count_stores(const Predicate& counts) const;
  bool works_for(NodeMachine& client, NodeMachine& storage_node) const;
  bool is_damaged(const NodeMachine& storage_node) const;
  bool is_sound(NodeMachine& storage_node) const;
  bool gets_redo(NodeMachine& storage_node, const NodeMachine& writer) const;
  bool can_confirm_keepers(const NodeMachine& database_node) const;
  bool lacks_its_seat(NodeMachine& keeper) const;
  bool meets_a5(NodeMachine& database_node, const Predicate& is_of_use) const;
  bool do_all_reach_the_same_keepers() const;
  Service service_through(NodeMachine& database_node) const;
  Service least_service() const;

  io::SimulatedNetwork& network_;
  const Setup& setup_;
  Cluster& cluster_;
  const DiskFaults& disks_;
  bool is_damage_harmless_ = false;
  mutable std::map<std::string, Shards> shards_;  // Of each store, as defects() has seen them.
};

}  // namespace spillway::simulation
