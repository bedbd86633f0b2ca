// The gateways of a run. They are not among the Cluster's nodes, so they keep no node from being owed service,
// and faults of their own strike them. The first never crashes, so its clients must never lose a connection.
#pragma once

#include <deque>

#include "cluster.h"

namespace spillway::simulation {

class Gateways {
 public:
  Gateways(io::Simulation& simulation, const Setup& setup, const Cluster& cluster);
  ~Gateways();

  bool exist() const { return !all_.empty(); }
  NodeMachine& any(io::Random& random) { return all_[random.below(all_.size())]; }
  NodeMachine& mortal() { return all_.back(); }
  void heal();
  uint64_t answered_parses();  // Since each last started.

 private:
  io::SimulatedNetwork& network_;
  std::deque<NodeMachine> all_;
};

}  // namespace spillway::simulation
