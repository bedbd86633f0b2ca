// DiskFaults takes data away from storage nodes, but never from more of them at a time than the cluster
// promises to survive: a minority of the keepers, or one node where pages may be spread, since any two may
// share a shard. A keeper that is being brought in as a replacement does not count until it loses something.
#pragma once

#include <map>

#include "cluster.h"

namespace spillway::simulation {

class DiskFaults {
 public:
  DiskFaults(Cluster& cluster, const Setup& setup, io::Random& random);

  // Call it before each fault, which may crash the node that has come farthest.
  void observe();

  // It may lack something that it once confirmed.
  bool is_faulty(const NodeMachine& node) const;
  // It is faulty, and has lost its id since it was last seen with its vote.
  bool may_lack_its_seat(NodeMachine& node) const;
  // Since it was seen with its vote, whatever it says of itself by now, and on a sound disk.
  bool has_stayed_up(NodeMachine& node) const;
  bool is_damaged(const NodeMachine& node) const;
  // It runs, and what it once lost is not yet in its files of pages again.
  bool lacks_pages(NodeMachine& node) const;

  // One that may be lost without making the faulty ones too many.
  NodeMachine& expendable_node();

  // Keeps a copy of some node's disk, to roll back to.
  void copy_a_disk();
  // These two leave the node down, and return it.
  NodeMachine& roll_back();
  NodeMachine& wipe();
  void damage();
  // A database node may lose any of its disk, so these count for nothing. The old roster lacks later nodes.
  void copy_databases_disks();
  void roll_back_databases_disks();

 private:
  struct Copy {
    io::SimulatedDisk::Snapshot disk;
    bool is_damaged = false;
    size_t times_started_anew = 0;
  };

  struct State {
    Copy copy;
    std::optional<Lsn> forgot_at;  // How far the log had come, until it has made up for that.
    Lsn last_forgot_at{};
    NodeId last_id = no_node;
    bool has_lost_its_id = false;
    std::optional<size_t> voted_in_life;
    bool is_damaged = false;  // Damage may lie unnoticed for as long as the disk lasts.
  };

  bool has_recovered(NodeMachine& node, Lsn forgot_at) const;
  void restore(NodeMachine& node, const Copy& copy);

  Cluster& cluster_;
  const Setup& setup_;
  io::Random& random_;
  std::map<std::string, State> states_;
  std::map<std::string, io::SimulatedDisk::Snapshot> copies_of_databases_;
  Lsn farthest_applied_{};
};

}  // namespace spillway::simulation
