// One simulated machine: workers, a network card, and a disk that outlives crashes.
//
// A crash cannot unwind C++ stacks. Instead it cuts the machine off from the world: its disk falls
// back to what was durable, and its files and sockets fail from then on. The program then stops in
// the ordinary way, with no effect on anything. It is either given to start(), and cancelled by the
// crash, or an object that the test destroys between crash() and restart().
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/environment.h"
#include "io/sim/disk.h"
#include "io/sim/network_card.h"
#include "io/tasks/run_task.h"

namespace spillway::io {

class Machine final : public Environment {
 public:
  Machine(Timeline& timeline, SimulatedNetwork& network, std::string name, size_t workers);
  ~Machine() override;

  const std::string& name() const { return name_; }

  // Starts a task that lives until it returns or the machine crashes. Restarts the machine first if
  // it is down.
  void start(TaskFunction program);
  // Runs `function` as a task on this machine, waits for it, and returns its result.
  template <typename Function>
  auto run(Function&& function) {
    return run_task(*this, 0, std::forward<Function>(function));
  }

  // Cuts the power, and waits for the tasks given to start() to end.
  void crash();
  // As crash(), but the power stays on. So nothing on the disk is lost, and the direct writes that were under
  // way land only after the given time.
  void kill_process(Duration last_writes_take);
  void restart();
  bool is_up() const { return up_; }
  // Why the machine last stopped itself, if it has since it was restarted.
  const Status& halt_reason() const { return halt_reason_; }

  // A paused machine runs no tasks, while its clock goes on and its connections stay open.
  void pause() { paused_ = true; }
  void resume() { paused_ = false; }
  bool is_paused() const { return paused_; }

  // Pauses one worker alone for a while, as a busy kernel may.
  void hold_worker(size_t index, Duration duration) { held_until_[index] = timeline_.time() + duration; }
  Instant held_until(size_t index) const { return held_until_[index]; }

  // Its clock runs so many millionths fast from now on, or slow if that is negative.
  void set_clock_drift(int64_t parts_per_million) { clock_.set_drift(timeline_.time(), parts_per_million); }
  const MachineClock& clock() const { return clock_; }

  void set_credentials(Credentials credentials) { credentials_ = std::move(credentials); }
  // It is only reported. SimulatedDisk::set_out_of_descriptors makes calls fail.
  void set_descriptor_limit(uint64_t limit) { process_.descriptor_limit = limit; }

  Network& network() override { return card_; }
  SimulatedDisk& disk() override { return disk_; }
  const Credentials& credentials() const override { return credentials_; }
  void populate(std::span<char>) override {}
  uint64_t random() override { return timeline_.random().next(); }
  ProcessFigures process() const override { return process_; }
  size_t worker_count() const override { return workers_.size(); }
  Worker& worker(size_t index) override { return *workers_[index]; }
  void halt(const Status& reason) override;

 private:
  void cut_power();
  bool go_down();

  Timeline& timeline_;
  const std::string name_;
  MachineClock clock_;
  NetworkCard card_;
  SimulatedDisk disk_;
  Credentials credentials_;
  ProcessFigures process_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<Instant> held_until_;
  bool up_ = true;
  bool paused_ = false;
  Status halt_reason_;
  std::unique_ptr<TaskGroup> programs_;
};

}  // namespace spillway::io
