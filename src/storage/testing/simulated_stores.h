// Three real page stores and a client in a simulation, fed from a model instead of a log. Make it
// inside the simulation's story.
#pragma once

#include <memory>
#include <vector>

#include "base/readings.h"
#include "io/sim/simulation.h"
#include "storage/client/page_client.h"
#include "storage/feed/relay.h"
#include "storage/store/page_store.h"
#include "storage/testing/memory_feed.h"
#include "storage/testing/page_model.h"

namespace spillway::storage {

class SimulatedStores {
 public:
  static constexpr size_t store_count = 3;
  static constexpr ClusterId cluster{7};
  static constexpr Bytes blocks_path = "/pages/blocks";
  static StoreOptions small_options();

  explicit SimulatedStores(io::Simulation& simulation, StoreOptions options = small_options());
  ~SimulatedStores();

  Status start(size_t node);
  void crash(size_t node);
  bool is_running(size_t node) const { return nodes_[node].store != nullptr; }

  void append(Bytes group);
  // Changes pages below `page_count` at random, at some 10,000 groups a second.
  void write(size_t groups, uint64_t page_count);
  // As the log does: up to what a majority has checkpointed, but not what a running store will replay.
  void free_log();

  // False if it does not happen within a minute.
  bool await_checkpoint(size_t node);
  // Reads each page and its version from that store alone, and compares them with the model.
  Status check_all_pages(size_t node);
  Status check_page(PageClient& client, PageId id, io::Duration patience = std::chrono::seconds(30));

  double metric(size_t node, std::string_view name) const;
  io::Simulation& simulation() { return simulation_; }
  PageModel& model() { return model_; }
  io::Machine& machine(size_t node) { return *nodes_[node].machine; }
  MemoryFeed& feed(size_t node) { return *nodes_[node].feed; }
  PageStore& store(size_t node) { return *nodes_[node].store; }
  StoreOptions& options() { return options_; }
  static io::Address address(size_t node) { return {fmt::format("store-{}", node), 7000}; }
  std::unique_ptr<PageClient> connect(const std::vector<size_t>& nodes = {0, 1, 2});

 private:
  struct Node {
    io::Machine* machine = nullptr;
    std::unique_ptr<MemoryFeed> feed;
    std::unique_ptr<Relay> relay;
    std::unique_ptr<PageStore> store;
    std::unique_ptr<io::ChannelServer> server;
  };

  io::Simulation& simulation_;
  StoreOptions options_;
  PageModel model_;
  std::vector<Node> nodes_;
};

}  // namespace spillway::storage
