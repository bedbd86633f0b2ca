// Backups takes backups while the faults strike, on a machine that may crash too, and repeats each until it
// has succeeded. In the end it restores the last one as a new cluster, where the bank is audited. If the run
// has backup servers, each backup has two copies there, and the archive is applied as well.
#pragma once

#include "backup/restore.h"
#include "cluster.h"

namespace spillway::simulation {

class Backups {
 public:
  Backups(io::Simulation& simulation, Cluster& cluster, Bank& bank, Tally& tally);
  ~Backups() { machine_.crash(); }

  // It returns at once, and does nothing while another is being taken.
  void begin();
  void restart_machine();
  Status check_is_idle() const;

  // It must have every transaction that was shown before it began, and all or none of each other (BK1).
  Status restore_and_audit();

 private:
  std::string location() const { return cluster_.backup_servers().place(fmt::format("/backups/{}", count_)); }
  void go_on();
  Status take();
  Result<backup::RestorePoint> restore(const storage::NodeOptions& node);
  Status run_restored_cluster();

  Cluster& cluster_;
  Bank& bank_;
  Tally& tally_;
  io::Machine& machine_;
  io::Random random_;
  size_t count_ = 0;
  Moment begun_at_ = 0;  // The restored cluster must have all that was shown before this.
  bool is_incremental_ = false;
  bool is_running_ = false;
  Status last_failure_;
};

}  // namespace spillway::simulation
