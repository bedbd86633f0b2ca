// Real memory nodes, each on a simulated machine of its own, for a test to crash.
#pragma once

#include <vector>

#include "base/testing/status_matchers.h"
#include "base/units.h"
#include "io/sim/simulation.h"
#include "memory/member.h"
#include "memory/node.h"

namespace spillway::txn {

class SimulatedMemoryNodes {
 public:
  SimulatedMemoryNodes(io::Simulation& simulation, ClusterId cluster, size_t count) : cluster_(cluster) {
    for (size_t index = 0; index < count; ++index) {
      const std::string name = fmt::format("memory-{}", index);
      members_.push_back({.name = name, .address = {name, 7000}, .capacity_bytes = 4 * MiB});
      machines_.push_back(&simulation.add_machine(name));
      start(index);
    }
  }
  ~SimulatedMemoryNodes() {
    for (io::Machine* machine : machines_) machine->crash();
  }

  const std::vector<memory::Member>& members() const { return members_; }

  // It comes back empty.
  void crash_one(io::Random& random) {
    const size_t index = random.below(machines_.size());
    machines_[index]->crash();
    start(index);
  }

 private:
  void start(size_t index) {
    const memory::NodeOptions options{members_[index].address, cluster_, members_[index].capacity_bytes};
    machines_[index]->start([machine = machines_[index], options] {
      const Result<std::unique_ptr<memory::Node>> node = memory::Node::start(*machine, options);
      io::sleep_until(io::no_deadline).ignore();
    });
  }

  const ClusterId cluster_;
  std::vector<memory::Member> members_;
  std::vector<io::Machine*> machines_;
};

}  // namespace spillway::txn
