// BackupServers is three machines outside the cluster, which hold its backups and the archive of its log.
// Only some runs have them. In the others, all of these calls do nothing.
#pragma once

#include <string>
#include <vector>

#include "io/sim/simulation.h"

namespace spillway::simulation {

class BackupServers {
 public:
  BackupServers(io::Simulation& simulation, bool exist);
  ~BackupServers();

  const std::vector<io::Machine*>& machines() const { return machines_; }
  bool exist() const { return !machines_.empty(); }
  // On all servers, or else on the caller's own machine.
  std::string place(const std::string& path) const;

  void heal();
  static void restart(io::Machine& machine);
  // Only once in a run, since two copies of a backup are to survive no more.
  void wipe(io::Machine& machine);
  bool has_lost_a_disk() const { return has_lost_a_disk_; }

 private:
  std::vector<io::Machine*> machines_;
  bool has_lost_a_disk_ = false;
};

}  // namespace spillway::simulation
