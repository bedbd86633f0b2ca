#include "storage/testing/simulated_fleet.h"

#include <spdlog/spdlog.h>

#include "io/one_time_flag.h"

namespace spillway::storage {

using namespace std::chrono_literals;

NodeOptions SimulatedFleet::small_options() {
  return {.cluster = ClusterId{7},
          .directory = node_directory,
          .log_limit_bytes = 2 * MiB,
          .log_cache_bytes = 256 * KiB,
          .store_buffer_bytes = 1 * MiB,
          .layout = Layout::tiny()};
}

SimulatedFleet::SimulatedFleet(io::Simulation& simulation, NodeOptions options, const Prepare& prepare,
                               size_t prepared_nodes)
    : simulation_(simulation),
      options_(std::move(options)),
      model_(simulation.random().next()),
      primary_(simulation.add_machine(fmt::format("primary-{}", options_.cluster))) {
  spdlog::set_level(spdlog::level::critical);
  for (size_t node = 0; node < keeper_count; ++node) add_member();
  while (nodes_.size() < prepared_nodes) add_stopped_store();
  for (size_t node = 0; node < prepared_nodes; ++node) {
    CHECK_OK(machine(node).run([&] {
      const NodeOptions& own = nodes_[node].options;
      return prepare ? prepare(machine(node), own, keepers()) : Node::create(machine(node), own, keepers());
    }));
    if (prepare) crash(node);  // All that it has made must be durable.
    CHECK_OK(start(node));
  }
  start_primary();
}

SimulatedFleet::~SimulatedFleet() {
  stop_primary();
  for (size_t node = 0; node < nodes_.size(); ++node) crash(node);
}

SimulatedFleet::Member& SimulatedFleet::add_member() {
  NodeOptions options = options_;
  options.listen = {fmt::format("storage-{}-{}", options.cluster, nodes_.size()), 7000};
  return nodes_.emplace_back(
      Member{&simulation_.add_machine(options.listen.host, Node::recommended_workers), options});
}

size_t SimulatedFleet::add_store() {
  const size_t node = add_stopped_store();
  CHECK_OK(start(node));
  return node;
}

size_t SimulatedFleet::add_stopped_store() {
  add_member().options.keepers = keepers();
  return nodes_.size() - 1;
}

size_t SimulatedFleet::add_keeper() {
  add_member();
  CHECK_OK(start(nodes_.size() - 1));
  return nodes_.size() - 1;
}

Status SimulatedFleet::start(size_t node) {
  Member& member = nodes_[node];
  if (!member.machine->is_up()) member.machine->restart();
  ASSIGN_OR_RETURN(member.node,
                   member.machine->run([&] { return Node::start(*member.machine, member.options); }));
  return {};
}

Status SimulatedFleet::start_on_trust(size_t node) {
  options(node).trust_disk = true;
  const Status started = start(node);
  options(node).trust_disk = false;
  RETURN_IF_ERROR(started);
  return machine(node).run(
      [&] { return machine(node).disk().remove(io::confirmation_path(node_directory, trust_flag)); });
}

void SimulatedFleet::stop(size_t node) {
  machine(node).run([&] { nodes_[node].node.reset(); });
}

void SimulatedFleet::crash(size_t node) {
  machine(node).resume();
  machine(node).crash();
  nodes_[node].node.reset();
}

void SimulatedFleet::fail_over(io::Duration vacancy) {
  stop_primary();
  if (vacancy > io::Duration::zero()) CHECK_OK(io::sleep_for(vacancy));
  primary_.restart();
  start_primary();
}

void SimulatedFleet::start_primary() {
  primary_.run([&] {
    auto writer = log::Writer::take_over(
        primary_, {.cluster = options_.cluster, .nodes = keepers(), .tail_bytes = 1 * MiB}, io::after(60s));
    CHECK_OK(writer.status());
    writer_ = *std::move(writer);
    pages_ = std::make_unique<PageClient>(primary_, options_.cluster, writer_->nodes(), writer_->lineage());
    balancer_ = std::make_unique<Balancer>(
        primary_, BalancerOptions{.cluster = options_.cluster, .away_after = 1s, .lost_after = lost_after},
        *writer_, *pages_);
  });
}

void SimulatedFleet::stop_primary() {
  primary_.crash();
  balancer_.reset();
  pages_.reset();
  writer_.reset();
}

Status SimulatedFleet::write(size_t groups) {
  log::Tail& tail = writer_->tail();
  for (size_t written = 1; written <= groups; ++written) {
    ASSIGN_OR_RETURN(log::Tail::Reservation reservation, tail.reserve(3 * page::page_bytes, io::after(10s)));
    model_.skip_to(tail.end());
    tail.append(reservation, model_.change_at_random(page_count));
    if (written % 20 == 0) RETURN_IF_ERROR(io::sleep_for(10ms));
  }
  return tail.wait_durable(model_.end(), io::after(10s));
}

bool SimulatedFleet::write_until(absl::FunctionRef<bool()> condition) {
  for (const io::Deadline deadline = io::after(2min); !condition();) {
    if (io::now() > deadline || !write(20).ok() || !io::sleep_for(20ms).ok()) return false;
  }
  return true;
}

bool SimulatedFleet::settle_on(size_t stores) {
  return write_until([&] {
    const SharedPlacement placement = balancer_->placement();
    if (!placement || placement->version > writer_->tail().durable()) return false;
    StoreSet in_use;
    for (const Placement::Holders& holders : placement->shards) in_use = in_use | holders.current;
    return in_use.size() == stores && std::ranges::none_of(placement->shards, &Placement::Holders::is_moving);
  });
}

}  // namespace spillway::storage
