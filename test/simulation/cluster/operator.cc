#include "operator.h"

#include <spdlog/spdlog.h>

#include "cli/admin/operations.h"
#include "cli/admin/storage_operations.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;
using cli::Target;
using cluster::NodeKind;

// The database nodes are set up with the first keepers, of which one must remain.
constexpr size_t max_replacements = 2;

// After a removal whose answer was lost, the command no longer knows the node.
bool is_removed(Target& target, const std::string& name) {
  const Result<cluster::Roster> roster = target.registry().read_roster();
  return roster.ok() && roster->intent_for(name) == cluster::Intent::remove;
}

Status verify_trees(Target& target) {
  return target.order_primary({.kind = cluster::OrderKind::verify}).status();
}

Cluster::Nodes without_keepers(Cluster::Nodes nodes) {
  std::erase_if(nodes, [](const NodeMachine* node) { return node->record().keeps_log; });
  return nodes;
}

}  // namespace

Operator::Operator(io::Simulation& simulation, Cluster& cluster, Bank& bank, Tally& tally)
    : cluster_(cluster),
      bank_(bank),
      tally_(tally),
      machine_(simulation.add_machine("operator", 3)),
      random_(machine_.random()) {}

NodeMachine* Operator::any_of(const Cluster::Nodes& nodes) {
  return nodes.empty() ? nullptr : nodes[random_.below(nodes.size())];
}

Status Operator::run(const Command& command) {
  last_outcome_ = Target::run_on(machine_, cluster_.access(), command);
  spdlog::info("{}: {}", running_, last_outcome_);
  if (last_outcome_.ok()) ++tally_["commands: " + running_.substr(0, running_.find(' '))];
  return last_outcome_;
}

void Operator::run_once(std::string name, Command command) {
  running_ = std::move(name);
  last_outcome_ = {};
  machine_.start([this, command = std::move(command)] {
    run(command).ignore();
    running_.clear();
  });
}

void Operator::repeat_until_done(std::string name, NodeMachine* leaving, Command command) {
  running_ = std::move(name);
  last_outcome_ = {};
  machine_.start([this, leaving, command = std::move(command)] {
    const auto attempt = [&](Target& target) {
      return is_removed(target, leaving->name()) ? Status() : command(target);
    };
    while (!run(attempt).ok()) {
      if (!io::sleep_for(300ms).ok()) return;
    }
    removed_ = leaving;
    running_.clear();
  });
}

void Operator::switch_over() {
  if (is_busy()) return;
  run_once("switchover", [](Target& target) { return cli::switch_over(target, ""); });
}

void Operator::replace_a_keeper() {
  if (is_busy() || replacements_ == max_replacements) return;
  ++replacements_;
  NodeMachine* leaving = any_of(cluster_.keepers());
  const NodeMachine* joining = &cluster_.add_keeper();
  repeat_until_done(
      fmt::format("replace-storage {} --with {}", leaving->name(), joining->name()), leaving,
      [=](Target& target) { return cli::replace_storage_node(target, leaving->name(), joining->name()); });
}

void Operator::replace_a_keeper_with_a_page_store() {
  const NodeMachine* leaving = any_of(cluster_.keepers());
  const NodeMachine* joining = any_of(without_keepers(cluster_.nodes(NodeKind::storage)));
  if (is_busy() || joining == nullptr) return;
  run_once(fmt::format("replace-storage {} --with {}, which keeps no log", leaving->name(), joining->name()),
           [=, this](Target& target) {
             Status status = cli::replace_storage_node(target, leaving->name(), joining->name());
             if (status.ok()) bank_.model().violate(running_ + ", has succeeded");
             return status;
           });
}

void Operator::drain_a_page_store() {
  NodeMachine* leaving = any_of(without_keepers(cluster_.nodes(NodeKind::storage)));
  if (is_busy() || leaving == nullptr) return;
  repeat_until_done("drain-storage " + leaving->name(), leaving,
                    [=](Target& target) { return cli::drain_storage_node(target, leaving->name()); });
}

void Operator::drain_a_memory_node() {
  const Cluster::Nodes nodes = cluster_.nodes(NodeKind::memory);
  if (is_busy() || nodes.size() < 2) return;
  NodeMachine* leaving = any_of(nodes);
  repeat_until_done("drain-memory " + leaving->name(), leaving,
                    [=](Target& target) { return cli::drain_memory_node(target, leaving->name()); });
}

void Operator::verify() {
  if (is_busy()) return;
  run_once("verify", verify_trees);
}

Status Operator::verify_and_wait() {
  verify();
  while (is_busy()) RETURN_IF_ERROR(io::sleep_for(10ms));
  return last_outcome_;
}

void Operator::appoint_a_rival() {
  machine_.start([this, rival = any_of(cluster_.nodes(NodeKind::database))] {
    const auto channel = cluster::open_control(machine_, cluster_.access().cluster, rival->record().address);
    if (!channel.ok()) return;
    cluster::give_order(**channel, {.kind = cluster::OrderKind::take_over}, io::after(1s)).status().ignore();
  });
}

void Operator::tidy_up() {
  if (removed_ != nullptr) cluster_.switch_off_for_good(*std::exchange(removed_, nullptr));
}

Status Operator::check_is_idle() const {
  if (running_.empty()) return {};
  if (last_outcome_.ok()) return error(Code::timed_out, "`{}` does not return", running_);
  return error(Code::timed_out, "`{}` does not succeed; it last said: {}", running_, last_outcome_);
}

}  // namespace spillway::simulation
