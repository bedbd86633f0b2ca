#include "cluster/node/simple_roles.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/readings.h"
#include "cluster/node/birth.h"
#include "cluster/registry/registry.h"
#include "memory/node.h"

namespace spillway::cluster {
namespace {

constexpr io::Duration time_between_searches = std::chrono::seconds(2);
constexpr io::Duration time_between_questions_on_birth = std::chrono::milliseconds(100);

class MemoryRole final : public Role {
 public:
  explicit MemoryRole(std::unique_ptr<memory::Node> node) : node_(std::move(node)) {}

  NodeStatus status() const override {
    return {.state = NodeState::up, .held_bytes = Readings(*node_).level("memory_held_bytes")};
  }
  void report(MetricsVisitor& visitor) const override { node_->report(visitor); }
  io::ChannelServer& server() const override { return node_->server(); }

 private:
  const std::unique_ptr<memory::Node> node_;
};

// A node votes as soon as it has the log. Whoever is about to stop another must know if it lacks pages.
std::string trouble_of(const storage::Node& node) {
  if (const std::string archive = node.archive_trouble(); !archive.empty())
    return "holds the log back, since " + archive;
  return trouble_of_store(node.store_figures());
}

class StorageRole final : public Role {
 public:
  StorageRole(io::Environment& environment, const NodeSettings& settings, std::unique_ptr<storage::Node> node,
              std::optional<Birth> birth)
      : node_(std::move(node)),
        birth_(std::move(birth)),
        registry_(environment, settings.etcd, settings.cluster),
        tasks_(environment) {
    if (birth_) tasks_.spawn([this] { learn_birth(*birth_); }, io::StackSize::large);
    if (!settings.etcd.empty() && !settings.self.keeps_log) tasks_.spawn([this] { search_for_keepers(); });
  }

  NodeStatus status() const override {
    return {.state = node_->is_admitted() ? NodeState::up : NodeState::catching_up,
            .trouble = trouble_of(*node_),
            .held_bytes = Readings(*node_).level("store_file_bytes")};
  }
  void report(MetricsVisitor& visitor) const override { node_->report(visitor); }
  io::ChannelServer& server() const override { return node_->server(); }
  std::optional<Lsn> born_at() const override {
    if (!birth_) return Lsn{};
    return birth_->is_pending() ? std::nullopt : std::optional(birth_->position());
  }
  bool is_in_use() const override {
    const storage::StoreFigures store = node_->store_figures();
    return !birth_ || (store.has_caught_up && store.shards > 0);
  }
  void set_flusher_paused(bool paused) override {
    spdlog::warn("drill: the flusher {}", paused ? "is paused" : "goes on");
    node_->set_flusher_paused(paused);
  }

 private:
  void learn_birth(Birth& birth) {
    while (!birth.learn_from(*node_).ok() && io::sleep_for(time_between_questions_on_birth).ok()) {
    }
  }

  // Every keeper in the settings may have been replaced while this node was down, or before it lost its disk.
  void search_for_keepers() {
    while (io::sleep_for(time_between_searches).ok()) {
      if (!node_->lacks_a_led_keeper()) continue;
      const Result<Roster> roster = registry_.read_roster();
      if (!roster.ok()) continue;
      std::vector<io::Address> keepers;
      for (const NodeRecord& node : roster->nodes(NodeKind::storage)) {
        if (node.is_keeper()) keepers.push_back(node.address);
      }
      node_->try_keepers(keepers);
    }
  }

  const std::unique_ptr<storage::Node> node_;
  std::optional<Birth> birth_;  // Unless it keeps the log.
  Registry registry_;
  io::TaskGroup tasks_;
};

// OB7. The placement goes by addresses, so it would be given its successor's shards. No store's start may
// depend on etcd, and a directory that does not know its birth may be the successor.
Status check_not_removed(io::Environment& environment, const NodeSettings& settings, Lsn born_at) {
  if (born_at == Lsn{} || settings.etcd.empty()) return {};
  const Result<std::vector<RemovedDirectories>> removed =
      Registry(environment, settings.etcd, settings.cluster).read_removed_directories();
  const auto is_ours = [&](const RemovedDirectories& directories) {
    return directories.address == settings.self.address && born_at <= directories.born_by;
  };
  if (!removed.ok() || std::ranges::none_of(*removed, is_ours)) return {};
  return error(
      Code::invalid_argument,
      "this directory was removed from the cluster, and another has taken its place at {}. Start that "
      "one, or an empty one",
      settings.self.address);
}

}  // namespace

std::string trouble_of_store(const storage::StoreFigures& store) {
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
  const memory::NodeOptions options{.listen = settings.self.address,
                                    .cluster = settings.cluster,
                                    .capacity_bytes = settings.self.capacity_bytes};
  ASSIGN_OR_RETURN(std::unique_ptr<memory::Node> node, memory::Node::start(environment, options));
  return std::make_unique<MemoryRole>(std::move(node));
}

Result<std::unique_ptr<Role>> start_storage_role(io::Environment& environment, const NodeSettings& settings,
                                                 const storage::NodeOptions& options) {
  std::optional<Birth> birth;
  if (!options.keepers.empty()) {
    ASSIGN_OR_RETURN(Birth found, Birth::open(environment, options));
    RETURN_IF_ERROR(check_not_removed(environment, settings, found.position()));
    birth.emplace(std::move(found));
  }
  ASSIGN_OR_RETURN(std::unique_ptr<storage::Node> node, storage::Node::start(environment, options));
  return std::make_unique<StorageRole>(environment, settings, std::move(node), std::move(birth));
}

}  // namespace spillway::cluster
