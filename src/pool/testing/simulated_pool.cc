#include "pool/testing/simulated_pool.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/readings.h"
#include "base/testing/status_matchers.h"

namespace spillway::pool {

using namespace std::chrono_literals;

void SimulatedPool::run(const Options& options, const std::function<void(SimulatedPool&)>& story) {
  spdlog::set_level(spdlog::level::err);
  io::Simulation simulation(options.seed);
  io::Machine& primary = simulation.add_machine("primary", 3);
  simulation.run([&] {
    primary.run([&] {
      SimulatedPool rig(simulation, primary, options);
      story(rig);
      for (io::Machine* machine : rig.machines_) machine->resume();
    });
  });
}

SimulatedPool::SimulatedPool(io::Simulation& simulation, io::Machine& primary, const Options& options)
    : simulation_(simulation),
      primary_(primary),
      options_(options),
      storage_(primary),
      pages_(options.pages) {
  for (size_t node = 0; node < options.memory_nodes; ++node) add_node();
  storage_.serve_transfers({"primary", 7100}, cluster);
  open_pool();
  CHECK_OK(pages_.format_all());
  CHECK_OK(io::sleep_for(50ms));
}

void SimulatedPool::open_pool() {
  epoch_ = next(epoch_);
  pool_ =
      std::make_unique<BufferPool>(primary_, storage_.tail(), storage_,
                                   PoolOptions{.cluster = cluster,
                                               .epoch = epoch_,
                                               .cache_bytes = options_.frames * page::page_bytes,
                                               .refill_pages_per_second = options_.refill_pages_per_second,
                                               .holds_trees = false,
                                               .directory = options_.directory});
  pages_.attach(*pool_, storage_.tail());
  announce_members();
}

double SimulatedPool::metric(std::string_view name) const { return metric_of(*pool_, name); }

uint64_t SimulatedPool::pages_on_all_nodes() const {
  uint64_t pages = 0;
  for (size_t node = 0; node < nodes_.size(); ++node) pages += nodes_[node] ? pages_on(node) : 0;
  return pages;
}

void SimulatedPool::add_node() {
  const std::string name = fmt::format("memory-{}", machines_.size());
  machines_.push_back(&simulation_.add_machine(name));
  members_.push_back({name, {name, 7000}, options_.node_pages * page::page_bytes});
  nodes_.emplace_back();
  start_node(nodes_.size() - 1);
}

void SimulatedPool::kill_node(size_t node) {
  machine(node).resume();
  machine(node).crash();
  nodes_[node].reset();
}

void SimulatedPool::start_node(size_t node) {
  io::Machine& host = machine(node);
  if (!host.is_up()) host.restart();
  memory::NodeOptions options{{host.name(), 7000}, cluster, options_.node_pages * page::page_bytes};
  options.compression = options_.compression;
  if (options_.keeps_memory) {
    options.open_segment = [&](size_t bytes) {
      return kept_segments_.try_emplace(node, std::make_shared<memory::Segment>(bytes)).first->second;
    };
  }
  nodes_[node] = must(host.run([&] { return memory::Node::start(host, options); }));
}

void SimulatedPool::take_over() {
  CHECK_OK(storage_.tail().wait_durable(storage_.tail().end(), io::no_deadline));
  take_over_at_once();
}

void SimulatedPool::take_over_at_once() {
  pool_.reset();
  storage_.restart();
  open_pool();
}

Result<io::Duration> SimulatedPool::work_for(io::Duration duration) {
  const io::Deadline end = io::after(duration);
  io::Duration longest_wait{0};
  Status status;
  io::TaskGroup clients(primary_);
  for (size_t client = 0; client < 8; ++client) {
    clients.spawn_on(client, [&] {
      while (status.ok() && io::now() < end && io::sleep_for(simulation_.random().between(0ms, 4ms)).ok()) {
        const io::Instant start = io::now();
        if (Status done = pages_.do_anything(simulation_.random(), pages_.size()); !done.ok()) status = done;
        longest_wait = std::max(longest_wait, io::now() - start);
      }
    });
  }
  clients.join();
  RETURN_IF_ERROR(status);
  return longest_wait;
}

Status SimulatedPool::wait_until_balanced() {
  const io::Deadline deadline = io::after(30s);
  do {
    RETURN_IF_ERROR(io::sleep_for(500ms));
    if (io::now() > deadline) return error(Code::timed_out, "{} pages to go", statistics().pages_to_refill);
  } while (!statistics().is_balanced);
  return {};
}

uint64_t SimulatedPool::storage_reads_to_check_all() {
  const uint64_t before = statistics().storage_reads;
  EXPECT_OK(pages_.check_all());
  return statistics().storage_reads - before;
}

}  // namespace spillway::pool
