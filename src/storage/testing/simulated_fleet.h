// Real storage nodes, with and without a log, and a primary's writer, page client and balancer, in a
// simulation. The first three nodes keep the log. Make it inside the simulation's story.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>

#include "io/sim/simulation.h"
#include "storage/fleet/balancer.h"
#include "storage/node.h"
#include "storage/testing/page_model.h"

namespace spillway::storage {

class SimulatedFleet {
 public:
  static constexpr size_t keeper_count = 3;
  static constexpr uint64_t page_count = 400;
  static constexpr io::Duration lost_after = std::chrono::seconds(5);
  static constexpr const char* node_directory = "/node";

  // `prepare` makes the directories of the first nodes; by default, those of a new database's keepers.
  using Prepare = std::function<Status(io::Machine&, const NodeOptions&, const std::vector<io::Address>&)>;
  SimulatedFleet(io::Simulation& simulation, NodeOptions options = small_options(),
                 const Prepare& prepare = nullptr, size_t prepared_nodes = keeper_count);
  ~SimulatedFleet();
  static NodeOptions small_options();

  // Starts a node without a log, and returns its number.
  size_t add_store();
  size_t add_stopped_store();
  // Starts a node with a keeper and an empty directory, which is no member yet.
  size_t add_keeper();
  Status start(size_t node);
  // With the operator's word for its disk.
  Status start_on_trust(size_t node);
  void stop_primary();
  void stop(size_t node);
  void crash(size_t node);
  // Crashes the primary once its log is durable, and starts another after the `vacancy`.
  void fail_over(io::Duration vacancy = {});

  // Changes random pages, at some 2,000 groups a second, and waits for that to be durable.
  Status write(size_t groups);
  // Keeps writing until the condition holds. False if it does not within two minutes.
  bool write_until(absl::FunctionRef<bool()> condition);
  // Until the pages are spread over so many stores, and none is moving.
  bool settle_on(size_t stores);
  Status check_all_pages() { return model_.check_all_pages(*pages_); }

  io::Machine& machine(size_t node) { return *nodes_[node].machine; }
  Node& node(size_t node) { return *nodes_[node].node; }
  NodeOptions& options(size_t node) { return nodes_[node].options; }
  const io::Address& address(size_t node) const { return nodes_[node].options.listen; }
  std::vector<io::Address> keepers() const { return {address(0), address(1), address(2)}; }
  PageClient& pages() { return *pages_; }
  log::Writer& writer() { return *writer_; }
  Balancer& balancer() { return *balancer_; }
  PageModel& model() { return model_; }

 private:
  struct Member {
    io::Machine* machine;
    NodeOptions options;
    std::unique_ptr<Node> node;
  };

  Member& add_member();
  void start_primary();

  io::Simulation& simulation_;
  const NodeOptions options_;
  std::deque<Member> nodes_;
  PageModel model_;
  io::Machine& primary_;
  std::unique_ptr<log::Writer> writer_;
  std::unique_ptr<PageClient> pages_;
  std::unique_ptr<Balancer> balancer_;
};

}  // namespace spillway::storage
