// Everything that a node gets from its machine. Components take one through their constructor, and
// so run unchanged on a RealEnvironment (io/real/environment.h) or in a Simulation
// (io/sim/simulation.h). Any thread may call it.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/status.h"
#include "io/credentials.h"
#include "io/disk.h"
#include "io/network.h"
#include "io/tasks/clock.h"
#include "io/tasks/task.h"
#include "io/tasks/worker_set.h"

namespace spillway::io {

class Environment : public WorkerSet {
 public:
  virtual Network& network() = 0;
  virtual Disk& disk() = 0;
  virtual const Credentials& credentials() const = 0;

  // Unpredictable on a real machine, at the price of a system call. Hot paths seed an io::Random.
  virtual uint64_t random() = 0;

  // Stops the node at once, as after a failed sync. A real process exits. A simulated machine
  // crashes, and the call returns so that the caller can unwind.
  virtual void halt(const Status& reason) = 0;
};

}  // namespace spillway::io
