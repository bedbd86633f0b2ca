// Operator runs the real commands of the command line, on a machine of its own, one at a time. It repeats an
// order until that is accepted, sometimes aborts it, and waits for its end.
#pragma once

#include <functional>
#include <string>

#include "cli/admin/target.h"
#include "cli/admin/upgrade.h"
#include "cluster.h"

namespace spillway::simulation {

class Operator {
 public:
  Operator(io::Simulation& simulation, Cluster& cluster, Bank& bank, Tally& tally);
  ~Operator() { machine_.crash(); }

  // Each returns at once, and does nothing while another command is running.
  void switch_over();
  // Each further time swaps the same two machines back, under the names and addresses that they had.
  void replace_a_keeper(size_t times = 1);
  // Replaces a keeper, or drains a page store. It is never aborted.
  void remove_dead_node(const NodeMachine& node);
  // A mistake, which must be refused.
  void replace_a_keeper_with_a_page_store();
  void drain_a_page_store();
  void drain_a_memory_node();
  void verify();
  void switch_version(const cli::UpgradeOptions& options);
  // As if the command's process were killed.
  void interrupt();
  const Status& last_outcome() const { return last_outcome_; }

  // These wait for the answer.
  Status verify_and_wait();
  Status check_status_is_healthy();

  // Tells a standby to take over, whoever leads. It runs beside the commands.
  void appoint_a_rival();

  // Switches off the node that the last command has removed, if any, and begins the next swap.
  void tidy_up();
  bool may_be_removing(const NodeMachine& node) const;
  // Fails while a command has not come to an end.
  Status check_is_idle() const;

 private:
  using Command = std::function<Status(cli::Target&)>;

  bool is_busy() const { return !running_.empty() || removed_ != nullptr; }
  NodeMachine* any_of(const Cluster::Nodes& nodes);
  void run_once(std::string name, Command command);
  void replace(const NodeMachine& leaving, NodeMachine& joining);
  void check_outcome(const cluster::Order& order);
  void check_removal();
  void see_through(const cluster::Order& order, bool may_abort = true);
  Status give_and_await(cli::Target& target, const cluster::Order& wanted, bool may_abort);

  Cluster& cluster_;
  Bank& bank_;
  Tally& tally_;
  io::Machine& machine_;
  io::Random random_;
  std::string running_;
  Status last_outcome_;
  NodeMachine* removed_ = nullptr;
  std::optional<cluster::OrderedNode> must_not_vote_;
  size_t replacements_ = 0;
  size_t swaps_left_ = 0;
  cluster::Order order_;  // The latest.
};

}  // namespace spillway::simulation
