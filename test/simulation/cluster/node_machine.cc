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
  cluster::Bequest bequest;
  programs_.start_afresh(settings_.cluster, name());
  while (machine_.is_up()) {
    const Status status = run_program(bequest);
    if (io::is_cancelled() || is_stopping_) return status;
    if (!status.ok() && programs_.record().is_on_trial()) {
      programs_.start_afresh(settings_.cluster, name());  // As the guard of the trial does.
      bequest = {.memory = bequest.memory};
    } else if (!status.ok() || !programs_.finish_switch()) {
      return status;
    }
  }
  return {};
}

Status NodeMachine::run_program(cluster::Bequest& bequest) {
  const std::string directory =
      record().kind == cluster::NodeKind::storage || record().kind == cluster::NodeKind::database ? "/data"
                                                                                                  : "";
  RETURN_IF_ERROR(programs_.check_starts());
  machine_.versions().final = first_cluster_version;
  RETURN_IF_ERROR(cluster::adopt_final_version(machine_, directory, programs_.running()));
  cluster::NodeSettings settings = settings_;
  settings.bequest = bequest;
  std::optional<memory::LyingProxy> liar;
  if (lie_) {
    settings.self.address.port += 100;
    liar.emplace(machine_, memory::LyingProxy::Options{record().address, settings.self.address,
                                                       settings.cluster, *lie_});
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<cluster::Role> role, start_role_(machine_, settings));
  ASSIGN_OR_RETURN(auto listener, machine_.network().listen(record().monitor));
  std::optional<cluster::Upgrader> upgrader;
  if (takes_part_in_upgrades(record().kind))
    upgrader.emplace(machine_, settings_, directory, programs_.record(), *role, programs_);
  std::optional<cluster::Presence> presence(std::in_place, machine_, settings_, *role, std::move(listener),
                                            upgrader ? &*upgrader : nullptr);
  role_ = role.get();
  ++runs_;
  const Status told =
      told_to_stop_.wait_until(io::no_deadline, [this] { return is_stopping_ || programs_.is_switch_due(); });
  if (told.ok() && is_stopping_) role->retire();
  role_ = nullptr;
  if (!told.ok() || is_stopping_) return {};
  presence.reset();
  upgrader.reset();
  is_flusher_paused_ = false;
  bequest = {.follows_a_switch = true, .memory = role->memory_to_bequeath()};
  bequest.state = role->bequeath();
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
