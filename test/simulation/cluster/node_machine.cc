#include "node_machine.h"

#include "cluster/node/presence.h"

namespace spillway::simulation {

void NodeMachine::start_if_down() {
  if (is_running_ && machine_.is_up()) return;
  crash();
  ++lives_;
  is_running_ = true;
  is_stopping_ = false;
  is_flusher_paused_ = false;
  failure_to_start_ = {};
  machine_.start([this] {
    failure_to_start_ = io::run_task(machine_, machine_.worker_count() - 1, [this] { return run(); });
    is_running_ = false;
  });
}

Status NodeMachine::run() {
  if (!machine_.is_up()) return {};
  cluster::NodeSettings settings = settings_;
  std::optional<memory::LyingProxy> liar;
  if (lie_) {
    settings.self.address.port += 100;
    liar.emplace(machine_, memory::LyingProxy::Options{record().address, settings.self.address,
                                                       settings.cluster, *lie_});
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<cluster::Role> role, start_role_(machine_, settings));
  ASSIGN_OR_RETURN(auto listener, machine_.network().listen(record().monitor));
  const cluster::Presence presence(machine_, settings_, *role, std::move(listener));
  role_ = role.get();
  ++runs_;
  if (told_to_stop_.wait_until(io::no_deadline, [this] { return is_stopping_; }).ok()) role->retire();
  role_ = nullptr;
  return {};
}

void NodeMachine::crash() {
  machine_.resume();
  machine_.crash();
}

void NodeMachine::restart() {
  crash();
  start_if_down();
}

void NodeMachine::start_anew() {
  crash();
  machine_.disk().wipe();
  ++times_started_anew_;
  start_if_down();
}

void NodeMachine::fill_disk() {
  machine_.disk().set_capacity(machine_.disk().used_bytes());
  has_full_disk_ = true;
}

void NodeMachine::make_room_on_disk() {
  machine_.disk().set_capacity(TiB);
  has_full_disk_ = false;
}

void NodeMachine::set_flusher_paused(bool paused) {
  if (role() != nullptr && std::exchange(is_flusher_paused_, paused) != paused)
    role_->set_flusher_paused(paused);
}

void NodeMachine::stop_cleanly() {
  is_stopping_ = true;
  told_to_stop_.notify();
}

}  // namespace spillway::simulation
