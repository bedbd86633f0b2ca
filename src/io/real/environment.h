// The real machine: worker threads with one Ring each, TCP, and the file system.
//   RealEnvironment environment({.workers = 4});
//   environment.run([&] { Node node(environment); ... });
// Every TaskGroup, socket and file must be gone before the environment is.
#pragma once

#include <memory>
#include <string>
#include <type_traits>
#include <vector>

#include "io/environment.h"
#include "io/real/cores.h"
#include "io/real/network.h"
#include "io/tasks/offload_workers.h"
#include "io/tasks/run_task.h"

namespace spillway::io {

class Watchdog;
class WorkerThread;

struct RealOptions {
  size_t workers = 1;
  // A thread beyond `workers`, which gains that no long statement holds up the log's lease. It gained no
  // speed: with one worker, the CPU time for a commit rose from 43 to 62 us. So it is off. Turn it on in a
  // process that writes the log beside others' work, as a database node does (journal/interrupts.md).
  bool has_reserved_worker = false;
  // Four threads beyond the reserved worker, which sleep until the log is fast. They gain that it can be
  // faster than one thread sends it; journal/log-threads.md has the figures. They are off because most
  // processes have no such work. Turn them on where the log goes to keepers, as in a database node.
  bool has_offload_workers = false;
  // One for each worker to keep to, and then one for the reserved worker. The kernel moves those
  // without a core about.
  Cores worker_cores;
  // If there are any, all workers share these and never spin while the process stands by, as it does at
  // first.
  Cores standby_cores;
  // Of a busy worker, before it sleeps. With 300 us, four runs did 249,000 to 280,000 transactions a second,
  // against 232,000 to 257,000 without. It is off because it takes the core from others. Turn it on only for
  // cores that nothing else needs (journal/cores.md).
  Duration longest_spin{};
  // A worker that uses this much CPU time without yielding ends the process, which gains a failover in place
  // of a hang; there is no figure to measure. Zero means no Watchdog, since most processes have no successor.
  // Turn it on where a standby takes over, as for a database node (journal/interrupts.md).
  Duration watchdog_limit{};
  ZoneDistance zone_distance;
  // Gains that no other process can connect; there is no figure to measure. It is off because nodes must
  // reach each other. Turn it on if all are in this process, as an embedded database does
  // (journal/starting-anywhere.md).
  bool has_private_network = false;
  std::string thread_name = "worker";
  Credentials credentials;
};

class RealEnvironment final : public Environment, public OffloadWorkers {
 public:
  explicit RealEnvironment(const RealOptions& options = {});
  ~RealEnvironment() override;

  // Runs `function` as a task on worker 0, waits for it, and returns its result.
  template <typename Function>
  auto run(Function&& function) {
    return run_task(*this, 0, std::forward<Function>(function));
  }

  Network& network() override { return *network_; }
  Disk& disk() override { return *disk_; }
  const Credentials& credentials() const override { return credentials_; }
  uint64_t random() override;
  void populate(std::span<char> memory) override;
  void set_standing_by(bool stands_by) override;
  ProcessFigures process() const override;
  size_t worker_count() const override { return worker_count_; }
  Worker& worker(size_t index) override;
  Worker& reserved_worker() override;
  Worker& offload_worker(size_t number) override;
  void halt(const Status& reason) override;

 private:
  const Credentials credentials_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Disk> disk_;
  const size_t worker_count_;
  const bool has_reserved_worker_;
  const Cores standby_cores_;
  std::vector<std::unique_ptr<WorkerThread>> threads_;  // The workers', the reserved one, the offload ones.
  std::unique_ptr<Watchdog> watchdog_;
};

}  // namespace spillway::io
