#include "io/sim/simulation.h"

#include <algorithm>

#include "base/check.h"
#include "io/tasks/worker.h"

namespace spillway::io {
namespace {

// So that a task which only yields does not stop the clock.
constexpr Duration duration_of_turn = std::chrono::microseconds(1);

}  // namespace

Simulation::Simulation(uint64_t seed) : timeline_(seed), network_(timeline_) { add_machine("test"); }

Simulation::~Simulation() {
  run([this] {
    for (const auto& machine : machines_) machine->halt({Code::cancelled, "the simulation has ended"});
    for (const auto& machine : machines_) machine->crash();
  });
}

void Simulation::run(TaskFunction story) {
  TaskGroup group(environment());
  group.spawn(std::move(story), StackSize::large);
  while (group.size() != 0) step();
}

Machine& Simulation::add_machine(const std::string& name, size_t workers) {
  return *machines_.emplace_back(std::make_unique<Machine>(timeline_, network_, name, workers));
}

// Gives a turn to a random worker that can use one. If there is none, skips to when there will be.
void Simulation::step() {
  const Instant time = timeline_.time();
  Instant next_event = timeline_.next_event();
  runnable_.clear();
  for (const auto& machine : machines_) {
    if (machine->is_paused()) continue;
    Instant next_timer = no_deadline;
    const Instant reading = machine->clock().reading_at(time);
    for (size_t index = 0; index < machine->worker_count(); ++index) {
      if (machine->held_until(index) > time) {
        next_event = std::min(next_event, machine->held_until(index));
        continue;
      }
      Worker& worker = machine->worker(index);
      if (worker.has_work() || worker.next_timer() <= reading) runnable_.emplace_back(machine.get(), &worker);
      next_timer = std::min(next_timer, worker.next_timer());
    }
    if (runnable_.empty()) next_event = std::min(next_event, machine->clock().time_of(next_timer));
  }
  if (runnable_.empty()) {
    CHECK(next_event != no_deadline && "every task of the simulation waits for ever");
    return timeline_.advance_to(next_event);
  }
  const auto [machine, worker] = runnable_[random().below(runnable_.size())];
  timeline_.use_clock(machine->clock());
  Worker::set_current(worker);
  running_machine_ = machine;
  worker->run_turn();
  running_machine_ = nullptr;
  Worker::set_current(nullptr);
  timeline_.advance_to(time + duration_of_turn);
}

}  // namespace spillway::io
