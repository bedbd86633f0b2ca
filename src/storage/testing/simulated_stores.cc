#include "storage/testing/simulated_stores.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway::storage {

using namespace std::chrono_literals;

StoreOptions SimulatedStores::small_options() {
  return {.cluster = cluster,
          .directory = "/pages",
          .log_limit_bytes = 512 * KiB,
          .buffer_bytes = 512 * KiB,
          .layout = Layout::tiny()};
}

SimulatedStores::SimulatedStores(io::Simulation& simulation, StoreOptions options)
    : simulation_(simulation), options_(std::move(options)), model_(simulation.random().next()) {
  spdlog::set_level(spdlog::level::critical);
  for (size_t node = 0; node < store_count; ++node) {
    const std::vector peers{address((node + 1) % store_count), address((node + 2) % store_count)};
    nodes_.push_back({&simulation.add_machine(address(node).host, 3), std::make_unique<MemoryFeed>(peers)});
    CHECK_OK(start(node));
  }
}

SimulatedStores::~SimulatedStores() {
  for (size_t node = 0; node < store_count; ++node) crash(node);
}

Status SimulatedStores::start(size_t index) {
  Node& node = nodes_[index];
  if (!node.machine->is_up()) node.machine->restart();
  return node.machine->run([&]() -> Status {
    node.relay = std::make_unique<Relay>(*node.machine, options_, *node.feed);
    ASSIGN_OR_RETURN(node.store, PageStore::open(*node.machine, options_, *node.relay));
    ASSIGN_OR_RETURN(node.server, io::ChannelServer::listen(*node.machine, address(index), cluster));
    node.relay->serve(
        *node.server,
        [](Bytes) -> Result<std::string> {
          return error(Code::unavailable, "these stores have no settings");
        },
        [](const std::string& /*backup_record*/, Lsn /*end*/) {});
    node.store->serve(*node.server);
    return {};
  });
}

void SimulatedStores::crash(size_t index) {
  Node& node = nodes_[index];
  node.machine->resume();
  node.machine->crash();
  node.server.reset();
  node.store.reset();
  node.relay.reset();
}

void SimulatedStores::append(Bytes group) {
  for (Node& node : nodes_) node.feed->append(group);
}

void SimulatedStores::write(size_t groups, uint64_t page_count) {
  for (size_t written = 1; written <= groups; ++written) {
    append(model_.change_at_random(page_count));
    if (written % 20 == 0) io::sleep_for(2ms).ignore();
  }
}

void SimulatedStores::free_log() {
  std::vector<Lsn> checkpoints;
  for (const Node& node : nodes_) checkpoints.push_back(node.feed->progress().checkpoint);
  std::ranges::sort(checkpoints);
  for (Node& node : nodes_) {
    const Lsn needed = node.store ? node.feed->progress().replay_from : max_lsn;
    node.feed->free_up_to(std::min(checkpoints[store_count / 2], needed));
  }
}

bool SimulatedStores::await_checkpoint(size_t node) {
  const io::Deadline deadline = io::after(60s);
  while (feed(node).progress().checkpoint < model_.end() && io::now() < deadline) {
    io::sleep_for(50ms).ignore();
  }
  return feed(node).progress().checkpoint == model_.end();
}

Status SimulatedStores::check_all_pages(size_t node) { return model_.check_all_pages(*connect({node})); }

Status SimulatedStores::check_page(PageClient& client, PageId id, io::Duration patience) {
  return model_.check_page(client, id, io::after(patience));
}

double SimulatedStores::metric(size_t node, std::string_view name) const {
  return metric_of(*nodes_[node].store, name);
}

std::unique_ptr<PageClient> SimulatedStores::connect(const std::vector<size_t>& nodes) {
  std::vector<io::Address> addresses;
  for (const size_t node : nodes) addresses.push_back(address(node));
  auto client = std::make_unique<PageClient>(simulation_.environment(), cluster, addresses);
  io::sleep_for(5ms).ignore();
  return client;
}

}  // namespace spillway::storage
