#include "cluster/node/simple_roles.h"

#include <spdlog/spdlog.h>

#include <atomic>

#include "backup/node_hooks.h"
#include "base/readings.h"
#include "cluster/registry/registry.h"
#include "cluster/witnesses/witness.h"
#include "io/tasks/run_task.h"
#include "memory/node.h"

namespace spillway::cluster {
namespace {

constexpr io::Duration time_between_searches = std::chrono::seconds(2);
constexpr io::Duration time_between_measurements = std::chrono::seconds(10);

class MemoryRole final : public Role {
 public:
  explicit MemoryRole(std::unique_ptr<memory::Node> node, std::string trouble = "")
      : node_(std::move(node)), trouble_(std::move(trouble)) {}

  NodeStatus status() const override {
    return {.state = NodeState::up,
            .trouble = trouble_,
            .held_bytes = Readings(*node_).level("memory_held_bytes")};
  }
  void report(MetricsVisitor& visitor) const override { node_->report(visitor); }
  io::ChannelServer& server() const override { return node_->server(); }
  void retire() override { node_->hand_over(); }

 private:
  const std::unique_ptr<memory::Node> node_;
  const std::string trouble_;
};

memory::NodeOptions memory_options_for(const NodeSettings& settings) {
  return {.listen = settings.self.address,
          .cluster = settings.cluster,
          .capacity_bytes = settings.self.capacity_bytes};
}

// A node votes as soon as it has the log. Whoever is about to stop another must know if it lacks pages.
std::string trouble_of(const storage::Node& node) {
  if (std::string trouble = node.settings_trouble(); !trouble.empty()) return trouble;
  return trouble_of_store(node.store_figures());
}

// None if etcd is away.
std::vector<io::Address> registered_keepers(Registry& registry) {
  const Result<Roster> roster = registry.read_roster();
  if (!roster.ok()) return {};
  std::vector<io::Address> keepers;
  for (const NodeRecord& node : roster->nodes(NodeKind::storage)) {
    if (node.is_keeper()) keepers.push_back(node.address);
  }
  return keepers;
}

class StorageRole final : public Role {
 public:
  StorageRole(io::Environment& environment, const NodeSettings& settings, const std::string& directory,
              std::unique_ptr<storage::BackupHooks> hooks, std::unique_ptr<storage::Node> node)
      : hooks_(std::move(hooks)),
        node_(std::move(node)),
        keeps_log_(settings.self.keeps_log),
        registry_(environment, settings.etcd, settings.cluster),
        tasks_(environment) {
    if (!settings.etcd.empty() && !settings.self.keeps_log) tasks_.spawn([this] { search_for_keepers(); });
    tasks_.spawn([this, &environment, directory] { measure_disk(environment.disk(), directory); });
  }

  NodeStatus status() const override {
    return {.state = node_->is_admitted() ? NodeState::up : NodeState::catching_up,
            .trouble = trouble_of(*node_),
            .held_bytes = Readings(*node_).level("store_file_bytes"),
            .free_disk_bytes = free_disk_bytes_};
  }
  void report(MetricsVisitor& visitor) const override {
    node_->report(visitor);
    if (free_disk_bytes_ >= 0)
      visitor.gauge("disk_free_bytes", "The room on this storage node's file system",
                    static_cast<double>(free_disk_bytes_));
  }
  io::ChannelServer& server() const override { return node_->server(); }
  NodeId id() const override { return node_->id(); }
  bool is_in_use() const override {
    const storage::StoreFigures store = node_->store_figures();
    return keeps_log_ || (store.has_caught_up && store.shards > 0);
  }
  void set_flusher_paused(bool paused) override {
    spdlog::warn("drill: the flusher {}", paused ? "is paused" : "goes on");
    node_->set_flusher_paused(paused);
  }

 private:
  // Apart from status(), which must answer although the disk hangs.
  void measure_disk(io::Disk& disk, const std::string& directory) {
    do {
      const Result<uint64_t> bytes = disk.free_bytes(directory);
      free_disk_bytes_ = bytes.ok() ? static_cast<int64_t>(*bytes) : -1;
    } while (io::sleep_for(time_between_measurements).ok());
  }

  // Every keeper in the settings may have been replaced while this node was down, or before it lost its disk.
  void search_for_keepers() {
    while (io::sleep_for(time_between_searches).ok()) {
      if (node_->lacks_a_led_keeper()) node_->try_keepers(registered_keepers(registry_));
    }
  }

  const std::unique_ptr<storage::BackupHooks> hooks_;  // They outlive the node.
  const std::unique_ptr<storage::Node> node_;
  const bool keeps_log_;
  Registry registry_;
  std::atomic<int64_t> free_disk_bytes_ = -1;
  io::TaskGroup tasks_;
};

}  // namespace

std::string trouble_of_store(const storage::StoreFigures& store) {
  if (store.is_ahead_of_the_log)
    return "has pages with commits that the keepers' log lacks; see docs/guide/operating.md#two-logs";
  if (store.quarantined_pages != 0) {
    return fmt::format(
        "has quarantined page {}{}, since the log holds redo that does not apply; see `spillway "
        "release-page`",
        store.first_quarantined_page,
        store.quarantined_pages == 1 ? "" : fmt::format(" and {} more", store.quarantined_pages - 1));
  }
  if (store.damaged_pages != 0) return fmt::format("has {} damaged pages to repair", store.damaged_pages);
  if (store.has_lost_its_file) {
    return "has had its file of pages removed or replaced; restart it while the others run, to copy its "
           "pages";
  }
  if (store.cannot_write) return "cannot write its pages; look at its disk, which may be full";
  if (store.is_cut_off) return "reaches too few of the keepers, and may be falling behind the log";
  if (store.has_damaged_manifest) return "has a damaged manifest to write again";
  if (store.doubtful_extents != 0) {
    return fmt::format("has {} extents to check, of shards that were not whole when it stopped",
                       store.doubtful_extents);
  }
  if (store.unsound_shards == 0) {
    if (!store.has_caught_up) return "is still catching up with the log";
    if (!store.is_checkpoint_overdue) return "";
    return fmt::format("has not written the last {} of log to its pages",
                       format_size(store.applied - store.checkpoint));
  }
  if (store.copied_extents == 0 || store.missing_extents == 0)
    return "is still copying pages from the others";
  return fmt::format(
      "is still copying pages from the others: {} of {} extents are done, and about {} is left",
      store.copied_extents, store.copied_extents + store.missing_extents,
      format_seconds(store.copy_seconds_left));
}

Result<std::unique_ptr<Role>> start_memory_role(io::Environment& environment, const NodeSettings& settings) {
  return start_memory_role_on(environment, settings, nullptr);
}

Result<std::unique_ptr<Role>> start_memory_role_on(
    io::Environment& environment, const NodeSettings& settings,
    std::function<std::shared_ptr<memory::Segment>(size_t)> open_segment) {
  memory::NodeOptions options = memory_options_for(settings);
  options.open_segment = std::move(open_segment);
  ASSIGN_OR_RETURN(std::unique_ptr<memory::Node> node, memory::Node::start(environment, options));
  return std::make_unique<MemoryRole>(std::move(node));
}

Result<std::unique_ptr<Role>> start_memory_role_with_kept_pages(io::Environment& environment,
                                                                const NodeSettings& settings) {
  std::string trouble;
  memory::NodeOptions options = memory_options_for(settings);
  options.open_segment = [&](size_t bytes) -> std::shared_ptr<memory::Segment> {
    const auto segment =
        memory::Segment::attach_kept(memory::segment_key(settings.cluster, settings.self.name), bytes);
    if (segment.ok()) return *segment;
    trouble = fmt::format("will lose its pages when it restarts, since {}", segment.status().message());
    spdlog::error("this node {}", trouble);
    return nullptr;
  };
  ASSIGN_OR_RETURN(std::unique_ptr<memory::Node> node, memory::Node::start(environment, options));
  return std::make_unique<MemoryRole>(std::move(node), std::move(trouble));
}

Result<std::unique_ptr<Role>> start_storage_role(io::Environment& environment, const NodeSettings& settings,
                                                 const storage::NodeOptions& options) {
  storage::NodeOptions named = options;
  std::unique_ptr<storage::BackupHooks> hooks =
      backup::make_node_hooks(environment, options.directory, options.cluster);
  named.backup_hooks = hooks.get();
  named.name = settings.self.name;
  const auto witness = std::make_shared<std::shared_ptr<Witness>>();  // It needs the node's server.
  named.check_other_files = [&environment, witness, worker = io::worker_index()] {
    return io::run_task(environment, worker, [&] { return *witness ? (*witness)->check_file() : Status(); });
  };
  ASSIGN_OR_RETURN(std::unique_ptr<storage::Node> node, storage::Node::start(environment, named));
  if (options.keepers.empty())
    *witness =
        Witness::serve(environment, options.directory, node->server(), io::Service::witness_in_storage);
  return std::make_unique<StorageRole>(environment, settings, options.directory, std::move(hooks),
                                       std::move(node));
}

}  // namespace spillway::cluster
