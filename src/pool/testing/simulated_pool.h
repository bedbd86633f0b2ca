// SimulatedPool is a primary's pool and its memory nodes, each on a simulated machine.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "io/sim/simulation.h"
#include "log/testing/in_process_storage.h"
#include "memory/node.h"
#include "pool/testing/counter_pages.h"

namespace spillway::pool {

class SimulatedPool {
 public:
  static constexpr ClusterId cluster{7};

  struct Options {
    uint64_t seed = 1;
    size_t frames = 32;
    size_t pages = 400;
    size_t memory_nodes = 4;
    size_t node_pages = 1024;
    uint64_t refill_pages_per_second = 8000;
    DirectoryOptions directory;
    bool keeps_memory = false;  // Each node's segment outlives it.
    memory::Compression compression = memory::Compression::when_full;
  };

  // Formats all pages, and then tells the story as a task of the primary.
  static void run(const Options& options, const std::function<void(SimulatedPool&)>& story);

  io::Simulation& simulation() { return simulation_; }
  io::Machine& primary() { return primary_; }
  log::InProcessStorage& storage() { return storage_; }
  BufferPool& pool() { return *pool_; }
  CounterPages& pages() { return pages_; }
  PoolStatistics statistics() const { return pool_->statistics(); }

  double metric(std::string_view name) const;

  io::Machine& machine(size_t node) { return *machines_[node]; }
  uint64_t pages_on(size_t node) const { return nodes_[node]->occupancy().held_pages; }
  uint64_t pages_on_all_nodes() const;
  const memory::Node& node(size_t node) const { return *nodes_[node]; }
  // Changes take effect at announce_members().
  std::vector<memory::Member>& members() { return members_; }
  void announce_members() { pool_->set_memory_nodes(members_); }
  void add_node();
  void kill_node(size_t node);
  void start_node(size_t node);

  // A new primary, once everything is durable.
  void take_over();
  void take_over_at_once();

  // Eight clients do anything for so long. Returns the first error, or else the longest wait.
  Result<io::Duration> work_for(io::Duration duration);
  Status wait_until_balanced();
  // How many of the pages could not be had without storage.
  uint64_t storage_reads_to_check_all();

 private:
  SimulatedPool(io::Simulation& simulation, io::Machine& primary, const Options& options);
  void open_pool();

  io::Simulation& simulation_;
  io::Machine& primary_;
  const Options options_;
  std::vector<io::Machine*> machines_;
  std::vector<std::unique_ptr<memory::Node>> nodes_;
  std::map<size_t, std::shared_ptr<memory::Segment>> kept_segments_;
  std::vector<memory::Member> members_;
  log::InProcessStorage storage_;
  Epoch epoch_{};
  std::unique_ptr<BufferPool> pool_;
  CounterPages pages_;
};

}  // namespace spillway::pool
