#include "operator.h"

#include <spdlog/spdlog.h>

#include "backup/verify.h"
#include "cli/admin/operations.h"
#include "cli/admin/orders.h"
#include "cli/admin/storage_operations.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;
using cli::Target;
using cluster::NodeKind;
using cluster::Order;
using cluster::OrderKind;

// The database nodes are set up with the first keepers, of which one must remain.
constexpr size_t max_replacements = 2;

// As cli::verify does, but with the simulation's layout.
Status verify_all(Target& target, const storage::Layout& layout) {
  ASSIGN_OR_RETURN(const std::vector<io::Address> keepers, target.keepers());
  ASSIGN_OR_RETURN(const backup::ReplicaReport replicas,
                   backup::verify_replicas(target.environment(), target.cluster_id(), keepers, layout,
                                           [](const std::string&) {}));
  if (!replicas.problems.empty()) return error(Code::corrupt, "verify says: {}", replicas.problems.front());
  return target.ask_primary({.kind = cluster::ControlKind::verify}, io::no_deadline).status();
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
      random_(machine_.random()) {
  cluster.give_credentials(machine_, io::Principal::administrator);
}

NodeMachine* Operator::any_of(const Cluster::Nodes& nodes) {
  return nodes.empty() ? nullptr : nodes[random_.below(nodes.size())];
}

void Operator::run_once(std::string name, Command command) {
  running_ = std::move(name);
  last_outcome_ = {};
  machine_.start([this, command = std::move(command)] {
    last_outcome_ = Target::run_on(machine_, cluster_.access(), command);
    spdlog::info("{}: {}", running_, last_outcome_);
    if (last_outcome_.ok()) ++tally_["commands: " + running_.substr(0, running_.find(' '))];
    running_.clear();
  });
}

void Operator::see_through(const Order& order, bool may_abort) {
  order_ = order;
  running_ = order.command();
  last_outcome_ = {};
  machine_.start([this, order, may_abort] {
    const auto command = [&](Target& target) { return give_and_await(target, order, may_abort); };
    if (Target::run_on(machine_, cluster_.access(), command).ok()) running_.clear();
  });
}

// Fails only at the end of the run.
Status Operator::give_and_await(Target& target, const Order& wanted, bool may_abort) {
  const auto repeat_after = [&](const Status& failure) {
    spdlog::info("{}: {}", running_, failure);
    last_outcome_ = failure;
    return io::sleep_for(300ms);
  };
  Result<Order> order = cli::give_order(target, wanted);
  for (; !order.ok(); order = cli::give_order(target, wanted)) RETURN_IF_ERROR(repeat_after(order.status()));
  last_outcome_ = {};
  if (may_abort && random_.chance(0.25)) {
    RETURN_IF_ERROR(io::sleep_for(random_.between(0ms, random_.chance(0.5) ? 20ms : 1s)));
    spdlog::info("abort {}: {}", order->id, cli::abort_order(target, order->id));
  }
  Status ended = cli::await_order(target, *order).status();
  for (; !ended.ok() && !ended.is(Code::cancelled); ended = cli::await_order(target, *order).status()) {
    RETURN_IF_ERROR(repeat_after(ended));
  }
  if (io::is_cancelled()) return ended;

  order->state = ended.ok() ? cluster::OrderState::done : cluster::OrderState::aborted;
  spdlog::info("{}: {}", running_, ended);
  ++tally_[ended.ok() ? "commands: " + running_.substr(0, running_.find(' ')) : "commands: abort"];
  check_outcome(*order);
  if (const std::optional<cluster::OrderedNode> removed = order->removed_node()) {
    removed_ = *std::ranges::find(cluster_.nodes(), removed->name, &NodeMachine::name);
  }
  return {};
}

// The operator is about to delete that node's directory.
void Operator::check_outcome(const Order& order) {
  const std::optional<cluster::OrderedNode> removed = order.removed_node();
  if (order.kind != OrderKind::replace_storage || !removed) return;
  must_not_vote_ = removed;
  check_removal();
}

// A frozen primary may know nothing of the order. Then the next one is asked.
void Operator::check_removal() {
  if (!must_not_vote_ || bank_.latest_leader() == nullptr) return;
  if (std::ranges::count(bank_.latest_leader()->storage_nodes(), must_not_vote_->address) > 0) {
    bank_.model().violate(
        fmt::format("O1: a replacement has ended, but {} still votes", must_not_vote_->name));
  }
  must_not_vote_.reset();
}

void Operator::switch_over() {
  if (is_busy()) return;
  run_once("switchover", [](Target& target) { return cli::switch_over(target, ""); });
}

void Operator::switch_version(const cli::UpgradeOptions& options) {
  if (is_busy()) return;
  run_once(options.kind == cluster::Switch::finalize ? "finalize" : "upgrade",
           [options](Target& target) { return cli::switch_version(target, options).status(); });
}

void Operator::interrupt() {
  machine_.crash();
  machine_.restart();
  running_.clear();
}

void Operator::replace_a_keeper(size_t times) {
  if (is_busy() || replacements_ == max_replacements) return;
  ++replacements_;
  swaps_left_ = times - 1;
  const NodeMachine* leaving = any_of(cluster_.keepers());
  replace(*leaving, cluster_.add_keeper());
}

void Operator::replace(const NodeMachine& leaving, NodeMachine& joining) {
  // There is so little to copy that it would be over before the next fault.
  if (random_.chance(0.7)) joining.machine().disk().set_delay({1ms, 60ms});
  see_through({.kind = OrderKind::replace_storage,
               .node = cli::as_ordered(leaving.record()),
               .successor = cli::as_ordered(joining.record())});
}

void Operator::remove_dead_node(const NodeMachine& node) {
  Order order{.kind = OrderKind::drain_storage, .node = cli::as_ordered(node.record())};
  if (node.record().keeps_log) {
    if (replacements_++ == max_replacements) return;
    order.kind = OrderKind::replace_storage;
    order.successor = cli::as_ordered(cluster_.add_keeper().record());
  }
  see_through(order, /*may_abort=*/false);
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
  const NodeMachine* leaving = any_of(without_keepers(cluster_.nodes(NodeKind::storage)));
  if (is_busy() || leaving == nullptr) return;
  see_through({.kind = OrderKind::drain_storage, .node = cli::as_ordered(leaving->record())});
}

void Operator::drain_a_memory_node() {
  const NodeMachine* leaving = any_of(cluster_.nodes(NodeKind::memory));
  if (is_busy() || leaving == nullptr) return;
  see_through({.kind = OrderKind::drain_memory, .node = cli::as_ordered(leaving->record())});
}

void Operator::verify() {
  if (is_busy()) return;
  run_once("verify", [this](Target& target) { return verify_all(target, cluster_.layout()); });
}

Status Operator::verify_and_wait() {
  verify();
  while (is_busy()) RETURN_IF_ERROR(io::sleep_for(10ms));
  return last_outcome_;
}

Status Operator::check_status_is_healthy() {
  const auto look = [](Target& target) -> Status {
    ASSIGN_OR_RETURN(const cluster::Survey survey, target.survey());
    if (survey.health() == cluster::ClusterHealth::healthy) return {};
    std::vector<std::string> causes = survey.outstanding_work();
    for (const cluster::Finding& node : survey.nodes) {
      if (!node.is_well())
        causes.push_back(
            fmt::format("{} is {} {}", node.record.name, to_string(node.status.state), node.status.trouble));
    }
    return error(Code::unavailable, "status does not say Healthy: {}", fmt::join(causes, "; "));
  };
  return machine_.run([&] { return Target::run_on(machine_, cluster_.access(), look); });
}

void Operator::appoint_a_rival() {
  machine_.start([this, rival = any_of(cluster_.nodes(NodeKind::database))] {
    const auto channel = cluster::open_control(machine_, cluster_.access().cluster, rival->record().address);
    if (!channel.ok()) return;
    cluster::send_request(**channel, {.kind = cluster::ControlKind::take_over}, io::after(1s))
        .status()
        .ignore();
  });
}

void Operator::tidy_up() {
  check_removal();
  if (removed_ == nullptr) return;
  NodeMachine& spare = *std::exchange(removed_, nullptr);
  cluster_.switch_off(spare);
  if (swaps_left_ == 0) return;
  --swaps_left_;
  ++tally_["keepers that came back under their names"];
  const std::string other = spare.name() == order_.node.name ? order_.successor.name : order_.node.name;
  must_not_vote_.reset();
  cluster_.bring_back(spare);
  replace(**std::ranges::find(cluster_.nodes(), other, &NodeMachine::name), spare);
}

bool Operator::may_be_removing(const NodeMachine& node) const {
  return is_busy() && (node.name() == order_.node.name || node.name() == order_.successor.name);
}

Status Operator::check_is_idle() const {
  if (running_.empty()) return {};
  if (last_outcome_.ok()) return error(Code::timed_out, "`{}` does not return", running_);
  return error(Code::timed_out, "`{}` does not succeed; it last said: {}", running_, last_outcome_);
}

}  // namespace spillway::simulation
