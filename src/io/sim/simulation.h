// Simulation runs any number of machines on the calling thread, in virtual time.
//   M1. The same seed gives the same run, provided that the code under test takes time, randomness
//       and I/O only from io, and does not depend on addresses (as Abseil's hash order does).
//   M2. Time passes only when every task waits or yields. If all wait for ever, the run aborts.
//
//   io::Simulation simulation(seed);
//   simulation.run([&] {  // The story is a task on a machine of its own, named "test".
//     io::Machine& machine = simulation.add_machine("storage-0");
//     machine.start([&] {
//       Node node(machine, {.listen = {"storage-0", 7000}});
//       io::sleep_until(io::no_deadline).ignore();
//     });
//     io::sleep_for(1s).ignore();
//     machine.crash();
//   });
#pragma once

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "io/random.h"
#include "io/sim/machine.h"
#include "io/sim/network.h"
#include "io/sim/timeline.h"

namespace spillway::io {

class Simulation {
 public:
  explicit Simulation(uint64_t seed);
  ~Simulation();

  // Returns when `story` does. Tasks of other machines stay suspended until the next run.
  void run(TaskFunction story);

  // A machine is an Environment. Its name is its host name.
  Machine& add_machine(const std::string& name, size_t workers = 1);
  // The machine on which the story runs.
  Machine& environment() { return *machines_.front(); }

  // Partitions, delays and resets.
  SimulatedNetwork& network() { return network_; }
  Random& random() { return timeline_.random(); }
  // What really is the time, whatever the clock of the calling task's machine shows.
  Instant time() const { return timeline_.time(); }
  // The machine of the calling task, or null.
  const Machine* running_machine() const { return running_machine_; }

 private:
  void step();

  Timeline timeline_;
  SimulatedNetwork network_;
  std::vector<std::unique_ptr<Machine>> machines_;
  std::vector<std::pair<Machine*, Worker*>> runnable_;
  const Machine* running_machine_ = nullptr;
};

}  // namespace spillway::io
