// Everything that a node gets from its machine. Components take one through their constructor, and
// so run unchanged on a RealEnvironment (io/real/environment.h) or in a Simulation
// (io/sim/simulation.h). Any thread may call it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/release.h"
#include "base/status.h"
#include "io/credentials.h"
#include "io/disk.h"
#include "io/network.h"
#include "io/tasks/clock.h"
#include "io/tasks/task.h"
#include "io/tasks/worker_set.h"

namespace spillway::io {

struct ProcessFigures {
  int id = 0;
  uint64_t resident_bytes = 0;
  uint64_t descriptor_limit = UINT64_MAX;  // Of open files and connections together.
};

class Environment : public WorkerSet {
 public:
  virtual Network& network() = 0;
  virtual Disk& disk() = 0;
  virtual const Credentials& credentials() const = 0;
  NodeVersions& versions() { return versions_; }

  // Unpredictable on a real machine, at the price of a system call. Hot paths seed an io::Random.
  virtual uint64_t random() = 0;

  // Has another thread take the faults of the first touch of this memory, which begins at one of the system's
  // pages, and waits for that. The content stays as it is, and may be in use meanwhile. It is only advice.
  virtual void populate(std::span<char> memory) = 0;

  // A process that only stands by may have to leave its cores to the one that works.
  virtual void set_standing_by(bool /*stands_by*/) {}

  // For people to read. Zeros on a simulated machine, so that its messages are the same in every run.
  virtual ProcessFigures process() const = 0;

  // Stops the node at once. A real process exits. A simulated machine crashes, and the call returns
  // so that the caller can unwind.
  virtual void halt(const Status& reason) = 0;

  // After a failed sync nobody knows what the disk holds, and a retry that succeeds proves nothing
  // (D3 in io/disk.h). So the node stops, and comes back as one that cannot vouch for itself.
  Status halt_unless_synced(std::string_view what, Status synced) {
    if (!synced.ok()) halt(synced.with_context(fmt::format("syncing {}", what)));
    return synced;
  }

 private:
  NodeVersions versions_;
};

}  // namespace spillway::io
