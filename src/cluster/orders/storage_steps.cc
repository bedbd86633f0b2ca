#include <algorithm>

#include "base/units.h"
#include "cluster/orders/steps.h"
#include "log/vacancy.h"

namespace spillway::cluster {
namespace {

using storage::StoreStatus;

constexpr io::Duration survey_time_limit = std::chrono::seconds(2);

std::optional<StoreStatus> find_store(const Database& database, const OrderedNode& node) {
  const std::vector<StoreStatus> stores = database.page_stores();
  const auto found =
      std::ranges::find(stores, node.address, [](const auto& store) { return store.identity.address; });
  return found == stores.end() ? std::nullopt : std::optional(*found);
}

bool is_keeper(const Database& database, const OrderedNode& node) {
  return log::includes(database.storage_nodes(), node.address);
}

std::string describe_shards(const OrderedNode& node, const StoreStatus& store) {
  return fmt::format("{} holds {} of {} shards; {} on their way in, {} on their way out", node.name,
                     store.shards, storage::shard_count, store.incoming_shards, store.outgoing_shards);
}

// The order ends as `end` once the node holds no pages.
StepOutcome drain(Database& database, const Order& order, OrderState end) {
  const Status drained = database.drain_page_store(order.node.address, io::now());
  if (drained.ok()) return {end};
  const std::optional<StoreStatus> store = find_store(database, order.node);
  return {order.state, store && drained.is(Code::timed_out) ? describe_shards(order.node, *store)
                                                            : std::string(drained.message())};
}

Status check_newcomer(io::Environment& environment, ClusterId cluster, const Database& database,
                      const OrderedNode& node) {
  if (is_keeper(database, node)) {
    return error(Code::already_exists,
                 "{} keeps the log already; with an empty directory it refills by itself", node.name);
  }
  const std::optional<StoreStatus> store = find_store(database, node);
  if (!node.keeps_log || (store && store->identity.role != storage::StoreRole::beside_keeper)) {
    return error(Code::invalid_argument,
                 "{} keeps no log, so it cannot replace a node that does. Start one without --keepers, on an "
                 "empty directory",
                 node.name);
  }
  const Result<log::Ballot> ballot =
      log::survey(environment, cluster, node.address, io::after(survey_time_limit));
  if (ballot.status().is(Code::cancelled)) return ballot.status();
  if (!ballot.ok()) {
    return error(Code::invalid_argument, "the primary cannot reach a keeper on {}: {}", node.name,
                 ballot.status().message());
  }
  const log::Membership keepers = database.storage_membership();
  const auto is_its_seat = [&](const io::Address& seat) { return keepers.id_at(seat) == ballot->report.id; };
  if (std::ranges::any_of(keepers.voters, is_its_seat))
    return error(Code::already_exists, "{} keeps the log already", node.name);
  if (keepers.is_retired(ballot->report.id)) {
    return error(Code::invalid_argument, "{} has been replaced before; start it on an empty directory",
                 node.name);
  }
  // Its log may be a different one from ours, as it would be after restoring a backup.
  const bool was_created = ballot->history.entries.empty() && !ballot->membership.voters.empty();
  if (was_created || ballot->report.promised > database.epoch()) {
    return error(Code::invalid_argument, "{} holds a log of its own; start it on an empty directory",
                 node.name);
  }
  return {};
}

std::string describe_learner(const Database& database, const Order& order) {
  const std::optional<storage::ReplacementStatus> progress = database.storage_replacement();
  const std::string& name = order.successor.name;
  if (!progress) return "waiting for the storage nodes to record it";
  if (!progress->is_connected) return fmt::format("{} does not answer", name);
  if (const auto leaving = find_store(database, order.node); leaving && leaving->shards > 0) {
    const auto stays = [&](const StoreStatus& store) {
      return store.takes_shards && !store.is_draining && store.identity.address != order.node.address;
    };
    const bool has_takers = !find_store(database, order.successor) ||
                            std::cmp_greater_equal(std::ranges::count_if(database.page_stores(), stays),
                                                   storage::copies_per_shard);
    if (has_takers) return describe_shards(order.node, *leaving);
    return fmt::format("{}; each page needs {} other storage nodes that answer",
                       describe_shards(order.node, *leaving), storage::copies_per_shard);
  }
  if (progress->has_caught_up && progress->is_record_away)
    return fmt::format("{} has caught up, and gets its vote once etcd has recorded that", name);
  if (progress->has_caught_up) return fmt::format("{} has caught up, and is getting its vote", name);
  const std::string pages =
      fmt::format("{} has copied {} of {} shards", name, progress->sound_shards, storage::shard_count);
  if (progress->lag_bytes < MiB) return pages;
  return fmt::format("{}, and its log is {} behind", pages, format_size(progress->lag_bytes));
}

StepOutcome call_off_replacement(Database& database, const Order& order) {
  database.cancel_storage_replacement(order.successor.address);
  const std::optional<storage::ReplacementStatus> progress = database.storage_replacement();
  const bool is_under_way = progress && progress->change.joining == order.successor.address;
  // Asked last, so that a replacement that has just ended is not taken for one that was called off.
  if (is_keeper(database, order.successor)) return {OrderState::running, "it was too late to abort"};
  if (!is_under_way) return {OrderState::aborted};
  const std::optional<StoreStatus> store = find_store(database, order.successor);
  return {order.state,
          store ? describe_shards(order.successor, *store) : "waiting for the storage nodes to record it"};
}

}  // namespace

Status check_replacement(io::Environment& environment, ClusterId cluster, const Database& database,
                         const Order& order, std::span<const Order> outstanding) {
  if (!is_keeper(database, order.node)) {
    if (order.node.keeps_log) {
      return error(
          Code::invalid_argument,
          "the log is kept at {}, and not at {}. Give the address of a keeper that has lost its name",
          fmt::join(database.storage_nodes(), ", "), order.node.address);
    }
    return error(Code::invalid_argument, "{} keeps no log; use add-storage and drain-storage",
                 order.node.name);
  }
  const auto other = std::ranges::find(outstanding, OrderKind::replace_storage, &Order::kind);
  if (other != outstanding.end()) {
    return error(Code::not_permitted, "one keeper is replaced at a time, and order {} ({}) has not ended",
                 other->id, other->command());
  }
  // The planner never goes from three copies to two, so the old keeper would keep its shards for ever.
  if (const size_t stores = database.page_stores().size();
      stores > database.storage_nodes().size() && stores < storage::copies_per_shard) {
    return error(Code::not_permitted, "each page needs {} storage nodes; add one before replacing {}",
                 storage::copies_per_shard, order.node.name);
  }
  return check_newcomer(environment, cluster, database, order.successor);
}

Status check_storage_addition(const Database& database, const Order& order) {
  if (order.node.keeps_log || is_keeper(database, order.node)) {
    return error(Code::invalid_argument, "{} keeps a log; use replace-storage", order.node.name);
  }
  if (database.page_stores().size() >= storage::max_stores && !find_store(database, order.node)) {
    return error(Code::not_permitted, "a cluster has at most {} storage nodes", storage::max_stores);
  }
  return {};
}

Status check_storage_drain(const Database& database, const Order& order, std::span<const Order> outstanding) {
  if (!order.node.keeps_log && !is_keeper(database, order.node) && !find_store(database, order.node))
    return {};
  const auto remains = [&](const StoreStatus& store) {
    const auto drains_it = [&](const Order& other) {
      return other.kind == OrderKind::drain_storage && other.node.address == store.identity.address;
    };
    return store.health != storage::Health::lost && !store.is_draining && !drains_it(order) &&
           std::ranges::none_of(outstanding, drains_it);
  };
  if (std::cmp_less(std::ranges::count_if(database.page_stores(), remains), storage::copies_per_shard)) {
    return error(Code::not_permitted, "each page needs {} storage nodes; add one before draining {}",
                 storage::copies_per_shard, order.node.name);
  }
  // Otherwise the end of the order would take a voter off the roster.
  if (!order.node.keeps_log && is_keeper(database, order.node)) {
    return error(Code::invalid_argument, "{} keeps the log, although its record says otherwise",
                 order.node.name);
  }
  return {};
}

Status check_dismissal(const Database& database, const Order& order) {
  const std::optional<StoreStatus> store = find_store(database, order.node);
  const bool holds_pages = store && store->identity.role == storage::StoreRole::beside_keeper;
  if (order.node.keeps_log && !is_keeper(database, order.node) && !holds_pages) return {};
  return error(Code::not_permitted, "{} has a part in the log or the pages by now; see `spillway status`",
               order.node.name);
}

// An abort cannot be taken back, and the planner never goes below three copies. So it would last for ever.
Status check_storage_abort(const Database& database, const Order& order, std::span<const Order> outstanding) {
  const bool is_replacement = order.kind == OrderKind::replace_storage;
  if (!is_replacement && order.kind != OrderKind::add_storage) return {};
  const OrderedNode& newcomer = is_replacement ? order.successor : order.node;
  if (!find_store(database, newcomer) || is_keeper(database, newcomer)) return {};
  const auto remains = [&](const StoreStatus& store) {
    const io::Address& address = store.identity.address;
    const auto drains_it = [&](const Order& other) {
      return other.node.address == address &&
             other.kind ==
                 (other.state == OrderState::running ? OrderKind::drain_storage : OrderKind::add_storage);
    };
    return address != newcomer.address && !store.is_drained_by_order &&
           std::ranges::none_of(outstanding, drains_it);
  };
  if (std::cmp_greater_equal(std::ranges::count_if(database.page_stores(), remains),
                             storage::copies_per_shard))
    return {};
  return error(Code::not_permitted,
               "each page needs {} storage nodes besides {}; add one before aborting order {}",
               storage::copies_per_shard, newcomer.name, order.id);
}

StepOutcome step_replacement(Database& database, const Order& order) {
  if (order.state == OrderState::aborting) return call_off_replacement(database, order);
  const Status replaced =
      database.replace_storage_node(order.node.address, order.successor.address, io::now());
  if (replaced.is(Code::timed_out)) return {order.state, describe_learner(database, order)};
  if (!replaced.ok()) return {order.state, std::string(replaced.message())};
  // A node that is lost leaves the log before its shards have been copied.
  const std::optional<StoreStatus> store = find_store(database, order.node);
  if (store) return {order.state, describe_shards(order.node, *store)};
  return {OrderState::done};
}

StepOutcome step_storage_addition(Database& database, const Order& order) {
  if (order.state == OrderState::aborting) return drain(database, order, OrderState::aborted);
  const std::optional<StoreStatus> store = find_store(database, order.node);
  if (!store) {
    return {order.state, database.page_stores().empty() && database.storage_replacement()
                             ? "waiting for the replacement of a keeper to end"
                             : fmt::format("waiting for {} to report to the keepers", order.node.name)};
  }
  if (store->health != storage::Health::up)
    return {order.state, fmt::format("{} does not answer", order.node.name)};
  if (!store->takes_shards) {
    return {order.state,
            fmt::format("waiting until {} can write and the primary reaches it", order.node.name)};
  }
  // A shard makes one move at a time, so the newcomer may have to wait for those of others.
  const std::vector<StoreStatus> stores = database.page_stores();
  const auto is_moving = [](const StoreStatus& each) {
    return each.incoming_shards + each.outgoing_shards > 0;
  };
  const bool lacks_its_share =
      (store->shards + 1) * stores.size() < storage::copies_per_shard * storage::shard_count;
  if (store->incoming_shards > 0 || (lacks_its_share && std::ranges::any_of(stores, is_moving)))
    return {order.state, describe_shards(order.node, *store)};
  return {OrderState::done, fmt::format("holds {} of {} shards", store->shards, storage::shard_count)};
}

StepOutcome step_storage_drain(Database& database, const Order& order) {
  const std::optional<StoreStatus> store = find_store(database, order.node);
  if (order.state == OrderState::running) {
    // No bar holds for a keeper, so its store would join later, and get shards.
    if (!store && is_keeper(database, order.node))
      return {order.state, fmt::format("waiting for {} to report to the keepers", order.node.name)};
    return drain(database, order, OrderState::done);
  }
  database.cancel_page_store_drain(order.node.address);
  if (store && store->is_draining) return {order.state, "waiting for the storage nodes to record it"};
  return {OrderState::aborted};
}

}  // namespace spillway::cluster
