// NodeMachine runs one node on a simulated machine, as cli/node/run_node.cc does in a process: its role, and
// its presence in etcd and at the monitoring port.
#pragma once

#include <functional>
#include <optional>

#include "cluster/node/role.h"
#include "io/sim/machine.h"
#include "io/tasks/signal.h"
#include "memory/testing/lying_proxy.h"

namespace spillway::simulation {

class NodeMachine {
 public:
  using StartRole =
      std::function<Result<std::unique_ptr<cluster::Role>>(io::Machine&, const cluster::NodeSettings&)>;

  NodeMachine(io::Machine& machine, cluster::NodeSettings settings, StartRole start_role)
      : machine_(machine), settings_(std::move(settings)), start_role_(std::move(start_role)) {}

  io::Machine& machine() { return machine_; }
  const cluster::NodeRecord& record() const { return settings_.self; }
  const std::string& name() const { return record().name; }
  // Null while it is not running.
  cluster::Role* role() { return machine_.is_up() ? role_ : nullptr; }
  const Status& failure_to_start() const { return failure_to_start_; }

  void start_if_down();
  void crash();
  void restart();
  // How often it has been started.
  size_t lives() const { return lives_; }
  // How often it has got so far as to answer.
  size_t runs() const { return runs_; }
  // Starts it on an empty disk, as a new member under its old name and address.
  void start_anew();
  size_t times_started_anew() const { return times_started_anew_; }
  // As SIGTERM does. It returns at once.
  void stop_cleanly();
  // A primary takes up to 10 s to stop if its successor hangs, and may lead again meanwhile.
  bool is_stopping() const { return is_stopping_; }

  // From its next start on. For a memory node.
  void set_lie(std::optional<memory::Lie> lie) { lie_ = lie; }
  bool lies() const { return lie_.has_value(); }
  // Until its next start. For a storage node.
  void set_flusher_paused(bool paused);
  bool is_flusher_paused() const { return is_flusher_paused_; }
  // Its files can then grow only by what it frees.
  void fill_disk();
  void make_room_on_disk();
  bool has_full_disk() const { return has_full_disk_; }

 private:
  Status run();

  io::Machine& machine_;
  const cluster::NodeSettings settings_;
  const StartRole start_role_;
  std::optional<memory::Lie> lie_;
  cluster::Role* role_ = nullptr;
  bool is_running_ = false;
  bool is_stopping_ = false;
  bool is_flusher_paused_ = false;
  bool has_full_disk_ = false;
  size_t lives_ = 0;
  size_t runs_ = 0;
  size_t times_started_anew_ = 0;
  io::Signal told_to_stop_;
  Status failure_to_start_;
};

}  // namespace spillway::simulation
