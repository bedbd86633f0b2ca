#include "cluster/node/simple_roles.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/readings.h"
#include "cluster/node/birth.h"
#include "cluster/registry/registry.h"
#include "io/tasks/signal.h"
#include "memory/node.h"
#include "storage/fleet/fleet_protocol.h"

namespace spillway::cluster {
namespace {

constexpr io::Duration time_between_searches = std::chrono::seconds(2);
constexpr io::Duration time_between_questions_on_birth = std::chrono::milliseconds(100);
constexpr io::Duration longest_question = std::chrono::seconds(2);
constexpr io::Duration longest_look_at_placement = std::chrono::milliseconds(750);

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
            .held_bytes = Readings(*node_).level("store_file_bytes"),
            .address_among_keepers = node_->address_among_keepers()};
  }
  void report(MetricsVisitor& visitor) const override { node_->report(visitor); }
  io::ChannelServer& server() const override { return node_->server(); }
  std::optional<Moment> birth() const override {
    if (!birth_) return Moment();
    return birth_->is_pending() ? std::nullopt : std::optional(birth_->moment());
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
      if (node_->lacks_a_led_keeper()) node_->try_keepers(registered_keepers(registry_));
    }
  }

  const std::unique_ptr<storage::Node> node_;
  std::optional<Birth> birth_;  // Unless it keeps the log.
  Registry registry_;
  io::TaskGroup tasks_;
};

// Whether the log includes any of `moments`. None if too few keepers can tell: one alone may have missed a
// timeline, and without a primary a copy does not know that the rest of its last one is abandoned.
std::optional<bool> ask_whether_any_has_happened(io::Environment& environment, Registry& registry,
                                                 const storage::NodeOptions& options,
                                                 const std::vector<Moment>& moments) {
  std::vector<io::Address> keepers = options.keepers;
  for (const io::Address& keeper : registered_keepers(registry)) {
    if (std::ranges::count(keepers, keeper) == 0) keepers.push_back(keeper);
  }
  size_t denials = 0;
  for (const io::Address& keeper : keepers) {
    const Result<storage::RedoReply> reply =
        storage::KeeperLink(environment, options.cluster, keeper).fetch_redo({}, io::after(longest_question));
    if (!reply.ok() || !reply->is_admitted) continue;
    const auto found = std::ranges::find_if(moments, [&](Moment each) { return each.is_in(reply->lineage); });
    if (found == moments.end()) {
      if (reply->is_led || ++denials == 2) return false;
    } else if (reply->is_led || found->timeline != reply->lineage.current()) {
      return true;
    }
  }
  return std::nullopt;
}

// OB7, for while the placement does not say so, as under an older primary. No store's start may
// depend on etcd, and a directory that does not know its birth may be the successor. The removal may be of a
// history that was abandoned for a copy, of which this directory is a part. Only the keepers can tell.
Status check_not_removed(io::Environment& environment, const NodeSettings& settings,
                         const storage::NodeOptions& options, Moment birth) {
  if (birth == Moment() || settings.etcd.empty()) return {};
  Registry registry(environment, settings.etcd, settings.cluster);
  const Result<std::vector<RemovedDirectories>> list = registry.read_removed_directories();
  if (!list.ok()) return {};
  std::vector<Moment> removals;
  for (const RemovedDirectories& removed : *list) {
    if (removed.has_successor && removed.address == settings.self.address &&
        birth.position <= removed.born_by.position) {
      removals.push_back(removed.born_by);
    }
  }
  if (removals.empty()) return {};
  std::optional<bool> was_removed = ask_whether_any_has_happened(environment, registry, options, removals);
  if (!was_removed)
    spdlog::warn(
        "waiting for the keepers to tell whether this directory was removed. That may take a primary");
  while (!was_removed) {
    RETURN_IF_ERROR(io::sleep_for(time_between_questions_on_birth));
    was_removed = ask_whether_any_has_happened(environment, registry, options, removals);
  }
  if (!*was_removed) return {};
  return error(
      Code::invalid_argument,
      "this directory was removed from the cluster, and another has taken its place at {}. Start that "
      "one, or an empty one",
      settings.self.address);
}

// L5. The store would stop by itself, but only after it had reported. If it were started again and again, its
// address would then never count as lost, and nobody would make the successor's copies again. The first
// answer will do, unless it refuses and its keeper has no primary: that one may be of an abandoned history.
Status check_against_placement(io::Environment& environment, const storage::NodeOptions& options) {
  if (!options.birth) return {};
  Status verdict;
  const io::Deadline deadline = io::after(longest_look_at_placement);
  io::Signal answered;
  size_t unanswered = options.keepers.size();
  bool is_decided = false;
  io::TaskGroup questions(environment);
  const auto ask = [&](const io::Address& keeper) {
    storage::KeeperLink link(environment, options.cluster, keeper);
    const Result<storage::FleetView> view = link.describe(deadline);
    if (!view.ok() || !view->placement) return false;
    Status allowed = view->placement->check_directory(options.listen, *options.birth);
    if (allowed.ok()) return true;
    const Result<storage::RedoReply> reply = link.fetch_redo({}, deadline);
    if (!reply.ok() || !reply->is_led) return false;
    verdict = std::move(allowed);
    return true;
  };
  for (const io::Address& keeper : options.keepers) {
    questions.spawn([&] {
      if (ask(keeper)) is_decided = true;
      --unanswered;
      answered.notify();
    });
  }
  answered.wait_until(deadline, [&] { return is_decided || unanswered == 0; }).ignore();
  questions.cancel();
  questions.join();
  return verdict;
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
  storage::NodeOptions with_birth = options;
  if (!options.keepers.empty()) {
    ASSIGN_OR_RETURN(Birth found, Birth::open(environment, options));
    RETURN_IF_ERROR(check_not_removed(environment, settings, options, found.moment()));
    with_birth.birth = found.known_position();
    RETURN_IF_ERROR(check_against_placement(environment, with_birth));
    birth.emplace(std::move(found));
  }
  ASSIGN_OR_RETURN(std::unique_ptr<storage::Node> node, storage::Node::start(environment, with_birth));
  return std::make_unique<StorageRole>(environment, settings, std::move(node), std::move(birth));
}

}  // namespace spillway::cluster
