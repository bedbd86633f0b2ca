#include "disk_faults.h"

#include <spdlog/spdlog.h>

#include "base/readings.h"

namespace spillway::simulation {
namespace {

using cluster::NodeKind;

bool has_pages_up_to(NodeMachine& node, Lsn position) {
  const Readings store(*node.role());
  const double checkpoint = store.value("store_applied_position") - store.value("store_checkpoint_lag_bytes");
  return store.value("store_unsound_shards") == 0 && checkpoint >= static_cast<double>(raw(position));
}

}  // namespace

DiskFaults::DiskFaults(Cluster& cluster, const Setup& setup, io::Random& random)
    : cluster_(cluster), setup_(setup), random_(random) {
  for (NodeMachine* node : cluster.keepers())
    states_[node->name()].copy.disk = node->machine().disk().snapshot();
}

void DiskFaults::observe() {
  for (NodeMachine* node : cluster_.nodes(NodeKind::storage)) {
    if (node->role() == nullptr) continue;
    const Lsn applied{static_cast<uint64_t>(metric_of(*node->role(), "store_applied_position"))};
    farthest_applied_ = std::max(farthest_applied_, applied);
    State& state = states_[node->name()];
    state.has_lost_its_id = may_lack_its_seat(*node);
    state.last_id = node->role()->id();
    if (node->role()->status().state == cluster::NodeState::up) {
      state.has_lost_its_id = false;
      state.voted_in_life = node->lives();
    }
    if (state.forgot_at && has_recovered(*node, *state.forgot_at)) state.forgot_at.reset();
  }
}

bool DiskFaults::has_recovered(NodeMachine& node, Lsn forgot_at) const {
  if (node.role()->status().state != cluster::NodeState::up) return false;
  return !setup_.may_spread_pages || has_pages_up_to(node, forgot_at);
}

bool DiskFaults::is_faulty(const NodeMachine& node) const {
  const auto state = states_.find(node.name());
  return state != states_.end() && (state->second.forgot_at || state->second.is_damaged);
}

bool DiskFaults::may_lack_its_seat(NodeMachine& node) const {
  if (!is_faulty(node)) return false;
  const State& state = states_.at(node.name());
  return state.has_lost_its_id || (node.role() != nullptr && node.role()->id() != state.last_id);
}

bool DiskFaults::has_stayed_up(NodeMachine& node) const {
  const auto state = states_.find(node.name());
  return state != states_.end() && state->second.voted_in_life == node.lives() && node.role() != nullptr &&
         !is_faulty(node);
}

bool DiskFaults::is_damaged(const NodeMachine& node) const {
  const auto state = states_.find(node.name());
  return state != states_.end() && state->second.is_damaged;
}

bool DiskFaults::lacks_pages(NodeMachine& node) const {
  const auto state = states_.find(node.name());
  return state != states_.end() && state->second.last_forgot_at != Lsn{} &&
         !has_pages_up_to(node, state->second.last_forgot_at);
}

NodeMachine& DiskFaults::expendable_node() {
  Cluster::Nodes nodes = cluster_.nodes(NodeKind::storage);
  Cluster::Nodes faulty = nodes;
  std::erase_if(faulty, [&](const NodeMachine* node) { return !is_faulty(*node); });
  if (faulty.size() >= (setup_.may_spread_pages ? 1 : setup_.keepers / 2)) nodes = faulty;
  NodeMachine& node = *nodes[random_.below(nodes.size())];
  spdlog::info("the disk is that of {}", node.name());
  return node;
}

void DiskFaults::copy_a_disk() {
  const Cluster::Nodes nodes = cluster_.nodes(NodeKind::storage);
  NodeMachine& node = *nodes[random_.below(nodes.size())];
  State& state = states_[node.name()];
  state.copy = {node.machine().disk().snapshot(), state.is_damaged, node.times_started_anew()};
}

void DiskFaults::restore(NodeMachine& node, const Copy& copy) {
  node.crash();
  node.machine().disk().restore(copy.disk);
  State& state = states_[node.name()];
  state.forgot_at = state.last_forgot_at = farthest_applied_;
  state.is_damaged = copy.is_damaged;
}

NodeMachine& DiskFaults::roll_back() {
  NodeMachine& node = expendable_node();
  // A newcomer with the disk of its former membership is refused, as it should be.
  const Copy& copy = states_[node.name()].copy;
  restore(node, copy.times_started_anew == node.times_started_anew() ? copy : Copy{});
  return node;
}

NodeMachine& DiskFaults::wipe() {
  NodeMachine& node = expendable_node();
  restore(node, {});
  return node;
}

void DiskFaults::copy_databases_disks() {
  for (NodeMachine* node : cluster_.nodes(NodeKind::database))
    copies_of_databases_[node->name()] = node->machine().disk().snapshot();
}

void DiskFaults::roll_back_databases_disks() {
  for (NodeMachine* node : cluster_.nodes(NodeKind::database)) {
    node->crash();
    node->machine().disk().restore(copies_of_databases_[node->name()]);
    node->start_if_down();
  }
}

void DiskFaults::damage() {
  NodeMachine& node = expendable_node();
  io::SimulatedDisk& disk = node.machine().disk();
  const std::vector<std::string> paths = disk.paths();
  for (uint64_t flips = 1 + random_.below(30); flips > 0 && !paths.empty(); --flips) {
    states_[node.name()].is_damaged |= disk.flip_random_bit(paths[random_.below(paths.size())]);
  }
}

}  // namespace spillway::simulation
