#include "truth.h"

#include "base/readings.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;
using cluster::NodeKind;

// A silent link, or a silent disk, is found by a timeout.
constexpr io::Duration time_to_notice = 5s;
constexpr size_t copies_of_a_spread_page = 3;

bool runs(NodeMachine& node) { return node.role() != nullptr && !node.machine().is_paused(); }
bool is_at_work(NodeMachine& node) { return runs(node) && !node.machine().disk().is_hung(); }
bool is_up(NodeMachine& node) { return runs(node) && node.role()->status().state == cluster::NodeState::up; }
bool can_flush(NodeMachine& node) { return !node.has_full_disk() && !node.is_flusher_paused(); }

}  // namespace

bool Truth::are_linked(const NodeMachine& one, const NodeMachine& other) const {
  return network_.carries(one.name(), other.name()) && network_.carries(other.name(), one.name());
}

bool Truth::is_majority_of_keepers(const Predicate& counts) const {
  const Cluster::Nodes keepers = cluster_.keepers();
  return 2 * std::ranges::count_if(keepers, [&](NodeMachine* node) { return counts(*node); }) >
         std::ssize(keepers);
}

size_t Truth::count_stores(const Predicate& counts) const {
  return std::ranges::count_if(cluster_.nodes(NodeKind::storage),
                               [&](NodeMachine* node) { return counts(*node); });
}

bool Truth::works_for(NodeMachine& client, NodeMachine& storage_node) const {
  return is_at_work(storage_node) && are_linked(client, storage_node);
}

bool Truth::is_damaged(const NodeMachine& storage_node) const {
  return !is_damage_harmless_ && disks_.is_damaged(storage_node);
}

bool Truth::is_sound(NodeMachine& storage_node) const {
  return is_up(storage_node) && !is_damaged(storage_node) &&
         metric_of(*storage_node.role(), "store_unsound_shards") == 0;
}

bool Truth::gets_redo(NodeMachine& storage_node, const NodeMachine& writer) const {
  if (storage_node.record().keeps_log) return are_linked(writer, storage_node);
  return is_majority_of_keepers([&](NodeMachine& keeper) { return works_for(storage_node, keeper); });
}

// H3. It has started on an empty disk, and no primary has heard of that.
bool Truth::lacks_its_seat(NodeMachine& keeper) const {
  const auto knows_it = [&](NodeMachine* node) {
    return runs(*node) &&
           node->role()->status().recollection.keepers.id_at(keeper.record().address) == keeper.role()->id();
  };
  return disks_.may_lack_its_seat(keeper) && !is_up(keeper) &&
         std::ranges::none_of(cluster_.nodes(NodeKind::database), knows_it);
}

// H3. Without that, keepers that have restarted elect nobody.
bool Truth::can_confirm_keepers(const NodeMachine& database_node) const {
  FakeEtcd& etcd = cluster_.etcd();
  const std::string& host = etcd.machine().name();
  return etcd.machine().is_up() && !etcd.machine().is_paused() && etcd.has_membership() &&
         network_.carries(database_node.name(), host) && network_.carries(host, database_node.name());
}

bool Truth::meets_a5(NodeMachine& database_node, const Predicate& is_of_use) const {
  const auto works = [&](NodeMachine* keeper) { return works_for(database_node, *keeper); };
  const bool reaches_all = (&database_node == cluster_.primary() || can_confirm_keepers(database_node)) &&
                           std::ranges::all_of(cluster_.keepers(), [&](NodeMachine* keeper) {
                             return works(keeper) && !lacks_its_seat(*keeper);
                           });
  return is_majority_of_keepers([&](NodeMachine& keeper) {
    return works(&keeper) && is_of_use(keeper) && (reaches_all || (is_up(keeper) && !is_damaged(keeper)));
  });
}

bool Truth::do_all_reach_the_same_keepers() const {
  return std::ranges::all_of(cluster_.keepers(), [&](NodeMachine* keeper) {
    const Cluster::Nodes nodes = cluster_.nodes(NodeKind::database);
    const auto reach =
        std::ranges::count_if(nodes, [&](NodeMachine* node) { return are_linked(*node, *keeper); });
    return reach == 0 || reach == std::ssize(nodes);
  });
}

// It does not ask which stores hold a page: any three may.
Service Truth::service_through(NodeMachine& database_node) const {
  const size_t copies = setup_.may_spread_pages ? copies_of_a_spread_page : setup_.keepers;
  const auto follows = [&](NodeMachine& store) {
    return is_at_work(store) && is_sound(store) && gets_redo(store, database_node);
  };
  const auto serves = [&](NodeMachine& store) { return follows(store) && are_linked(database_node, store); };
  const size_t not_serving = count_stores([&](NodeMachine& store) { return !serves(store); });
  // A store that cannot flush falls behind, unless the log has to wait for it.
  const size_t not_current =
      count_stores([&](NodeMachine& store) { return !serves(store) || !can_flush(store); });
  if (not_current >= copies && not_serving > copies / 2) return Service::none;

  // Where pages are spread, each keeper frees its log by the reports of the stores that it hears, if need be
  // through the primary.
  const auto frees_its_log = [&](NodeMachine& keeper) {
    const auto is_missed = [&](NodeMachine& store) {
      return !follows(store) || !can_flush(store) ||
             (setup_.may_spread_pages && !are_linked(keeper, store) && !serves(store));
    };
    return can_flush(keeper) && count_stores(is_missed) <= copies / 2;
  };
  if (meets_a5(database_node, frees_its_log)) return Service::reads_and_writes;
  if (meets_a5(database_node, can_flush)) return Service::reads;
  // Example: A's disk is full, and the log goes on to B and C. A node that reaches only A and B can never
  // give A the commits that it lacks.
  return do_all_reach_the_same_keepers() ? Service::reads : Service::none;
}

// A flipped bit may have hit nothing, or have been mended long ago. A primary that needs that keeper then
// goes on leading, so the damage is no reason to expect what only a standby could give.
Service Truth::owed_service() const {
  Truth mended = *this;
  mended.is_damage_harmless_ = true;
  return std::min(least_service(), mended.least_service());
}

bool Truth::is_takeover_owed() const {
  NodeMachine* const primary = cluster_.primary();
  if (primary == nullptr) return false;
  if (is_majority_of_keepers([&](NodeMachine& keeper) { return works_for(*primary, keeper); })) return false;
  return std::ranges::any_of(cluster_.nodes(NodeKind::database),
                             [&](NodeMachine* node) { return runs(*node) && meets_a5(*node, can_flush); });
}

bool Truth::has_lost_its_pool(const NodeMachine& primary) const {
  Cluster::Nodes pool = cluster_.nodes(NodeKind::memory);
  const auto is_anothers = [&](NodeMachine* node) { return is_in_a_standbys_pool(*node, primary); };
  const bool has_alternative =
      std::ranges::any_of(pool, [&](NodeMachine* node) { return is_anothers(node) && runs(*node); });
  std::erase_if(pool, is_anothers);
  const auto is_of_no_use = [&](NodeMachine* node) {
    return !runs(*node) || node->lies() || !are_linked(primary, *node);
  };
  return has_alternative && 2 * std::ranges::count_if(pool, is_of_no_use) > std::ssize(pool);
}

Service Truth::least_service() const {
  std::optional<Service> least;
  for (NodeMachine* node : cluster_.nodes(NodeKind::database)) {
    if (!runs(*node) || !meets_a5(*node, [](NodeMachine&) { return true; })) continue;
    least = std::min(least.value_or(Service::reads_and_writes), service_through(*node));
  }
  return least.value_or(Service::none);
}

bool Truth::is_in_a_standbys_pool(const NodeMachine& node, const NodeMachine& primary) const {
  const auto is_memory = [](const NodeMachine* each) { return each->record().kind == NodeKind::memory; };
  return is_memory(&node) && node.record().zone != primary.record().zone &&
         std::ranges::any_of(cluster_.zone_of(primary), is_memory);
}

Truth::Defects Truth::defects(const Cluster::Nodes& nodes) const {
  Defects defects;
  NodeMachine* const primary = cluster_.primary();
  for (NodeMachine* node : nodes) {
    const auto note = [&](io::Duration patience, const std::string& what) {
      defects[fmt::format("{}, in its life {}, {}", node->name(), node->lives(), what)] = patience;
    };
    if (!runs(*node)) {
      note(0s, node->role() == nullptr ? "is not running" : "is frozen");
      continue;
    }
    const auto is_linked = [&](NodeMachine& other) { return are_linked(*node, other); };
    if (node->record().kind == NodeKind::database) {
      if (!is_majority_of_keepers(is_linked)) note(time_to_notice, "reaches no majority of the keepers");
    } else if (primary != nullptr && is_in_a_standbys_pool(*node, *primary)) {
      const auto could_use_it = [&](NodeMachine* other) {
        return other->record().kind == NodeKind::database && is_linked(*other);
      };
      if (std::ranges::none_of(cluster_.zone_of(*node), could_use_it))
        note(time_to_notice, "is cut off from its zone's database nodes");
    } else if (primary != nullptr && !is_linked(*primary)) {
      note(time_to_notice, "is cut off from " + primary->name());
    }
    if (node->record().kind != NodeKind::storage) continue;
    // Shards that it gains make it another defect. It may have been whole just before, between two looks.
    Shards& shards = shards_[node->name()];
    const double held = metric_of(*node->role(), "store_shards");
    if (held > std::exchange(shards.held, held)) ++shards.gains;
    if (disks_.lacks_pages(*node)) {
      note(0s, fmt::format("has not yet written what it lost to its disk again, after {} gains of shards",
                           shards.gains));
    }
    if (std::ranges::none_of(cluster_.keepers(), [&](NodeMachine* keeper) { return is_linked(*keeper); }))
      note(time_to_notice, "is cut off from all keepers");
    if (node->record().keeps_log && node->machine().disk().is_hung() && cluster_.log_lag_of(*node) > 0)
      note(time_to_notice, "cannot sync the log, since its disk hangs");
  }
  return defects;
}

}  // namespace spillway::simulation
