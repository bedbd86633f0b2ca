#include "io/sim/machine.h"

#include "io/tasks/worker.h"

namespace spillway::io {

Machine::Machine(Timeline& timeline, SimulatedNetwork& network, std::string name, size_t workers)
    : timeline_(timeline),
      name_(std::move(name)),
      card_(network, name_),
      disk_(timeline),
      held_until_(workers),
      programs_(std::make_unique<TaskGroup>(*this)) {
  for (size_t index = 0; index < workers; ++index) {
    workers_.push_back(std::make_unique<Worker>(*this, index, [] {}));
  }
}

Machine::~Machine() = default;

void Machine::start(TaskFunction program) {
  restart();
  programs_->spawn_on(0, std::move(program), StackSize::large);
}

void Machine::crash() {
  cut_power();
  programs_->cancel_and_join();
}

void Machine::kill_process(Duration last_writes_take) {
  if (go_down()) disk_.end_process(last_writes_take);
  programs_->cancel_and_join();
}

void Machine::restart() {
  if (up_) return;
  programs_->cancel_and_join();
  programs_ = std::make_unique<TaskGroup>(*this);
  up_ = true;
  halt_reason_ = {};
  card_.power_on();
  disk_.power_on();
}

void Machine::halt(const Status& reason) {
  if (up_) halt_reason_ = reason;
  cut_power();
}

// False if it was down already.
bool Machine::go_down() {
  paused_ = false;
  if (!std::exchange(up_, false)) return false;
  card_.power_off();
  return true;
}

void Machine::cut_power() {
  if (!go_down()) return;
  disk_.power_off();
  programs_->cancel();
}

}  // namespace spillway::io
