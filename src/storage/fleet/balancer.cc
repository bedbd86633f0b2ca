#include "storage/fleet/balancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <ranges>
#include <utility>

#include "io/log_throttle.h"
#include "storage/placement/store_id.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration complaint_interval = 30s;
constexpr io::Duration longest_wait_for_space = 1s;

bool fits(const StoreIdentity& store) {
  return !store.address.host.empty() &&
         store.address.host.size() + store.zone.size() <= Placement::max_name_bytes;
}

}  // namespace

Balancer::Balancer(io::Environment& environment, const BalancerOptions& options, log::Writer& writer,
                   PageClient& pages)
    : options_(options),
      writer_(writer),
      pages_(pages),
      roll_(environment, options.cluster, writer.lineage(), options.interval,
            [this](const StoreReport& report) { return counts(report); }),
      tunnels_(environment, options.cluster),
      task_(environment) {
  task_.spawn([this] { run(); });
}

void Balancer::run() {
  io::LogThrottle complaints(complaint_interval);
  while (!io::is_cancelled()) {
    learn_keepers();
    offer_tunnels();
    if (!placement_) {
      roll_.wait_for_answer(io::after(options_.interval)).ignore();
      learn_placement();
      continue;
    }
    if (const Status status = step(); !status.ok() && !io::is_cancelled() && complaints.allows()) {
      spdlog::warn("cannot change the placement of pages yet: {}", status);
    }
    io::sleep_for(options_.interval).ignore();
  }
  roll_.set_keepers({});
  tunnels_.set_nodes({});
}

// A replacement may have been begun by an earlier primary, so the writer is asked each time. The change is
// read first: if it ends in between, both of its nodes count as keepers for one more step.
void Balancer::learn_keepers() {
  const std::optional<log::ReplacementProgress> replacement = writer_.replacement();
  change_ = replacement ? std::optional(replacement->change) : std::nullopt;
  keepers_ = writer_.nodes();
  pages_.set_nodes(keepers_);
  if (change_ && !log::includes(keepers_, change_->joining)) keepers_.push_back(change_->joining);
  roll_.set_keepers(keepers_);
  const auto learner = change_ ? roll_.stores().find(change_->joining) : roll_.stores().end();
  learners_sound_shards_ = learner != roll_.stores().end() ? learner->second.report.sound.size() : 0;

  const std::lock_guard lock(latch_);
  is_cancelling_change_ = change_ && unwanted_learner_ == change_->joining;
}

void Balancer::offer_tunnels() {
  std::set<io::Address> nodes(keepers_.begin(), keepers_.end());
  if (placement_) {
    for (const auto& store : placement_->stores) nodes.insert(store.identity.address);
  }
  nodes.erase(io::Address());  // A vacant place.
  tunnels_.set_nodes(nodes);
}

void Balancer::steer_replacement() {
  const bool may_finish = change_ && !is_cancelling_change_ && may_leave_log(change_->leaving);
  writer_.permit_removal(may_finish ? std::optional(change_->leaving) : std::nullopt);
  if (change_ && is_cancelling_change_ && may_leave_log(change_->joining)) writer_.cancel_replacement();
}

// B3. Until the pages are spread every keeper's node holds them all, and the writer sees to the newcomer's.
bool Balancer::may_leave_log(const io::Address& node) const {
  const std::optional<size_t> index = placement_->index_of(node);
  if (!index || placement_->shards_of(placement_->stores[*index].identity).empty()) return true;
  if (health_of(node) != Health::lost) return false;
  // Log may have been freed on its word, up to here. Example: of a shard's holders, X has fallen behind the
  // freed log and Y has lost its disk. The lost node may yet come back, with the only copy that can be
  // brought up to date.
  const std::vector<StoreState> states = states_of(*placement_);
  const Lsn vouched_for = std::max(states[*index].report.replay_from, writer_.tail().start());
  return is_dispensable(*placement_, states, *index, vouched_for);
}

bool Balancer::is_leaving(const Placement& placement, const StoreIdentity& store) const {
  if (store.role != StoreRole::beside_keeper) return false;
  if (!log::includes(keepers_, store.address)) return true;  // It gets no more redo.
  if (!change_) return false;
  if (is_cancelling_change_) return store.address == change_->joining;
  // Before the newcomer is there, the shards would go to other stores, only to move again. But in a full
  // placement it gets a place only when this one has gone.
  const bool is_full = placement.stores.size() == max_stores &&
                       std::ranges::none_of(placement.stores, &Placement::Store::is_vacant);
  return store.address == change_->leaving && (is_full || placement.index_of(change_->joining).has_value());
}

bool Balancer::counts(const StoreReport& report) {
  const std::lock_guard lock(latch_);
  if (!is_removed(report)) return true;
  returned_ids_[report.store.address] = report.id;
  return false;
}

// Of a store without a log. The others come with their keepers.
bool Balancer::may_join(const StoreReport& report) const {
  if (report.store.role != StoreRole::pages_only) return false;
  const std::lock_guard lock(latch_);
  if (!barred_) return !options_.bars_all_stores_at_first;
  return !is_removed(report) && std::ranges::none_of(*barred_, [&](const RemovedStore& removed) {
    return removed.address == report.store.address &&
           (removed.is_under_way || std::ranges::count(removed.names, report.name) > 0);
  });
}

// The caller holds the latch, for the next one too.
bool Balancer::is_removed(const StoreReport& report) const {
  if (report.store.role != StoreRole::pages_only || !barred_ || !placement_) return false;
  // Of the directories from before there were ids, one has this place. Any other there was its predecessor.
  const std::optional<size_t> place = placement_->index_of(report.store.address);
  const auto has_place = [&](NodeId holder) {
    return place && placement_->stores[*place].upgraded_id == holder;
  };
  const bool is_predecessor = is_upgraded(report.id) && !has_place(report.id) && !has_place(no_node);
  return std::ranges::any_of(*barred_, [&](const RemovedStore& removed) {
    return std::ranges::count(removed.ids, report.id) > 0 ||
           (is_predecessor && removed.address == report.store.address &&
            std::ranges::count(removed.ids, no_node) > 0);
  });
}

bool Balancer::is_barred(const io::Address& store) const {
  return barred_ && std::ranges::any_of(*barred_, [&](const RemovedStore& removed) {
           return removed.address == store && removed.is_under_way;
         });
}

void Balancer::learn_placement() {
  for (const auto& [keeper, view] : roll_.views()) {
    if (view.placement && view.own.applied >= writer_.tail().start()) return adopt(view.placement);
  }
}

Status Balancer::step() {
  if (placement_->version > writer_.tail().durable()) return {};
  publish_status();
  steer_replacement();
  Placement next = *placement_;
  if (!next.is_spread()) {
    const auto is_newcomer = [this](const auto& entry) {
      return may_join(entry.second.report) && health_of(entry.first) == Health::up;
    };
    if (std::ranges::none_of(roll_.stores(), is_newcomer)) return {};
    // The removal has been permitted on the grounds that the newcomer copies every page.
    if (change_) return error(Code::unavailable, "{} is being replaced", change_->leaving);
    ASSIGN_OR_RETURN(next, first_placement());
  }
  admit_stores(next);
  list_removed(next);
  retire_stores(next);
  const std::vector<StoreState> states = states_of(next);
  note_fitness(next, states);
  next = plan_moves(std::move(next), states);
  return next == *placement_ ? Status() : write(next);
}

// A silent keeper gets its place by its address, and its zone when it reports. It may turn out to call itself
// otherwise and drop its pages, so a majority without it must be known to have them all.
Result<Placement> Balancer::first_placement() const {
  const auto has_all_pages = [this](const io::Address& keeper) {
    const auto found = roll_.views().find(keeper);
    return found != roll_.views().end() && health_of(keeper) == Health::up &&
           found->second.own.sound == ShardSet::all() && found->second.own.applied >= writer_.tail().start();
  };
  const bool can_do_without_the_silent =
      std::cmp_greater(std::ranges::count_if(keepers_, has_all_pages), keepers_.size() / 2);
  Placement placement;
  StoreSet all;
  for (const io::Address& keeper : keepers_) {
    all.insert(placement.stores.size());
    const auto found = roll_.views().find(keeper);
    if (found == roll_.views().end()) {
      if (!can_do_without_the_silent || silence_of(keeper) < options_.away_after)
        return error(Code::unavailable, "{} has not answered", keeper);
      placement.stores.push_back({{.role = StoreRole::beside_keeper, .address = keeper}});
      continue;
    }
    // A store that did not find itself in the placement would drop its pages.
    const StoreIdentity& identity = found->second.own.store;
    if (identity.address != keeper || !fits(identity)) {
      return error(Code::invalid_argument, "the storage node at {} calls itself {}", keeper,
                   identity.address);
    }
    placement.stores.push_back({identity});
    placement.extent_pages = found->second.extent_pages;
  }
  placement.shards.assign(shard_count, {all, all});
  return placement;
}

void Balancer::admit_stores(Placement& placement) const {
  for (const auto& [address, entry] : roll_.stores()) {
    const StoreIdentity& identity = entry.report.store;
    if (health_of(address) != Health::up || !fits(identity)) continue;
    std::optional<size_t> index = placement.index_of(address);
    if (!index && (may_join(entry.report) || log::includes(keepers_, address))) {
      index = std::ranges::find_if(placement.stores, &Placement::Store::is_vacant) - placement.stores.begin();
    }
    if (!index || *index == max_stores) continue;
    Placement::Store& store =
        *index < placement.stores.size() ? placement.stores[*index] : placement.stores.emplace_back();
    store.identity = identity;
    store.id = entry.report.id;
    if (store.upgraded_id == no_node && is_upgraded(store.id)) store.upgraded_id = store.id;
  }
}

// L5. After the admissions, so that no placement gives a successor shards without barring its predecessors.
void Balancer::list_removed(Placement& placement) const {
  const std::lock_guard lock(latch_);
  if (!barred_) return;
  placement.removed.clear();
  const auto add = [&](const io::Address& address, NodeId id) {
    if (id != no_node && placement.index_of(address) && std::ranges::count(placement.removed, id) == 0 &&
        placement.removed.size() < Placement::max_removed) {
      placement.removed.push_back(id);
    }
  };
  for (const auto& [address, id] : returned_ids_) add(address, id);
  for (const RemovedStore& removed : *barred_ | std::views::reverse) {
    for (const NodeId id : removed.ids) add(removed.address, id);
  }
}

void Balancer::retire_stores(Placement& placement) {
  const std::lock_guard lock(latch_);
  std::erase_if(drains_, [&](const auto& word) { return !placement_->index_of(word.first); });
  for (Placement::Store& store : placement.stores) {
    if (store.is_vacant()) continue;
    const io::Address address = store.identity.address;
    const bool is_keeper = log::includes(keepers_, address);
    if (const auto word = drains_.find(address); word != drains_.end()) store.is_draining = word->second;
    const bool is_given_up = health_of(address) == Health::lost && !store.is_awaited;
    const bool has_left =
        store.identity.role == StoreRole::beside_keeper || (store.is_draining && is_barred(address));  // B4.
    if (!is_keeper && (is_given_up || has_left) && placement.shards_of(store.identity).empty()) store = {};
  }
}

// It counts only while some keeper answers, and from when this primary began to listen.
io::Duration Balancer::silence_of(const io::Address& store) const {
  const auto found = roll_.stores().find(store);
  const bool is_known = found != roll_.stores().end();
  return roll_.answered_at() - (is_known ? std::max(found->second.heard_at, started_at_) : started_at_);
}

Health Balancer::health_of(const io::Address& store) const {
  const auto found = roll_.stores().find(store);
  const bool is_known = found != roll_.stores().end();
  if (is_known && io::now() - found->second.heard_at < options_.away_after) return Health::up;
  return silence_of(store) > options_.lost_after ? Health::lost : Health::away;
}

std::vector<StoreState> Balancer::states_of(const Placement& placement) const {
  std::vector<StoreState> states;
  for (const Placement::Store& store : placement.stores) {
    const auto found = roll_.stores().find(store.identity.address);
    states.push_back({health_of(store.identity.address),
                      found == roll_.stores().end() ? StoreReport() : found->second.report,
                      is_leaving(placement, store.identity),
                      silence_of(store.identity.address) > options_.gone_after});
    // The page client connects only once the store has a place. No move ends before the next step anyway.
    if (!placement_->index_of(store.identity.address)) continue;
    StoreState& state = states.back();
    state.is_reached = pages_.reaches(store.identity.address);
    const auto unfit = unfit_since_.find(store.identity.address);
    state.has_long_been_unfit =
        unfit != unfit_since_.end() && io::now() - unfit->second.value_or(io::now()) > options_.lost_after;
  }
  return states;
}

void Balancer::note_fitness(const Placement& placement, std::span<const StoreState> states) {
  auto earlier = std::exchange(unfit_since_, {});
  for (size_t index = 0; index < states.size(); ++index) {
    const io::Address& address = placement.stores[index].identity.address;
    // Silence has its own clock, which stands while no keeper answers.
    if (states[index].health != Health::up) continue;
    unfit_since_[address] =
        states[index].is_fit() ? std::nullopt : std::optional(earlier[address].value_or(io::now()));
  }
}

bool Balancer::has_lost_a_holder() const {
  return std::ranges::any_of(placement_->stores, [this](const Placement::Store& store) {
    return !store.is_vacant() && health_of(store.identity.address) == Health::lost &&
           !placement_->shards_of(store.identity).empty();
  });
}

Status Balancer::write(const Placement& placement) {
  const std::string group = placement.to_group();
  log::Tail& tail = writer_.tail();
  ASSIGN_OR_RETURN(auto reservation, has_lost_a_holder()
                                         ? tail.reserve_spare(group.size())  // B5.
                                         : tail.reserve(group.size(), io::after(longest_wait_for_space)));
  page::RecordReader records(group, tail.append(reservation, group));
  ASSIGN_OR_RETURN(Placement written, Placement::from_record(records.next().value()));
  adopt(std::make_shared<const Placement>(std::move(written)));
  return {};
}

void Balancer::adopt(SharedPlacement placement) {
  pages_.set_placement(placement);
  const std::lock_guard lock(latch_);
  placement_ = std::move(placement);
}

void Balancer::publish_status() {
  // The reports are a moment old, so they are compared with each other and not with the end of the log.
  Lsn front{};
  for (const auto& [address, entry] : roll_.stores()) front = std::max(front, entry.report.applied);
  std::vector<StoreStatus> stores;
  for (size_t index = 0; index < placement_->stores.size(); ++index) {
    const Placement::Store& store = placement_->stores[index];
    if (store.is_vacant()) continue;
    StoreStatus status{store.identity, health_of(store.identity.address),
                       store.is_draining || is_leaving(*placement_, store.identity)};
    for (const Placement::Holders& holders : placement_->shards) {
      status.shards += holders.current.contains(index);
      status.incoming_shards += (holders.next - holders.current).contains(index);
      status.outgoing_shards += (holders.current - holders.next).contains(index);
    }
    if (status.health == Health::up) {
      const StoreReport& report = roll_.stores().at(store.identity.address).report;
      status.heard_at = roll_.stores().at(store.identity.address).heard_at;
      status.applied = report.applied;
      status.lag_bytes = front - report.applied;
      for (Shard shard = 0; shard < shard_count; ++shard) {
        status.unsound_shards +=
            placement_->shards[shard].current.contains(index) && !report.sound.contains(shard);
      }
    }
    status.is_reached = pages_.reaches(store.identity.address);
    const auto unfit = unfit_since_.find(store.identity.address);
    status.takes_shards = unfit != unfit_since_.end() && !unfit->second;
    status.id = store.id;
    status.is_drained_by_order = store.is_draining;
    stores.push_back(std::move(status));
  }
  const std::lock_guard lock(latch_);
  stores_.swap(stores);
  for (const StoreStatus& store : stores_) {
    if (store.identity.role == StoreRole::pages_only) store_ids_[store.identity.address] = store.id;
  }
  for (const auto& [address, entry] : roll_.stores()) {
    if (entry.report.store.role == StoreRole::pages_only) store_ids_[address] = entry.report.id;
  }
  store_ids_as_of_ = roll_.answered_at();
  has_new_bars_ = false;
  knows_stores_ = true;
}

Status Balancer::begin_drain(const io::Address& store) {
  const std::lock_guard lock(latch_);
  if (placement_ && !placement_->index_of(store) && is_barred(store)) return {};
  const auto remains = [&](const StoreStatus& other) {
    const auto word = drains_.find(other.identity.address);
    const bool is_draining = word != drains_.end() ? word->second : other.is_draining;
    return other.identity.address != store && other.health != Health::lost && !is_draining;
  };
  if (std::ranges::count_if(stores_, remains) < static_cast<ptrdiff_t>(copies_per_shard)) {
    return error(Code::not_permitted, "each page needs {} storage nodes; add one before draining {}",
                 copies_per_shard, store);
  }
  if (placement_->index_of(store)) drains_[store] = true;
  return {};
}

// Example: a step lets a store in, and before the next one shows that, the store is barred and is to be
// drained. Its absence from stores_ then proves nothing, and it would keep its shards for good.
bool Balancer::is_drained(const io::Address& store) const {
  const std::lock_guard lock(latch_);
  const auto status =
      std::ranges::find(stores_, store, [](const StoreStatus& other) { return other.identity.address; });
  if (status == stores_.end()) return !has_new_bars_ && !placement_->index_of(store);
  if (status->identity.role == StoreRole::pages_only && is_barred(store)) return false;  // B4.
  return status->is_draining && status->shards + status->incoming_shards == 0;
}

Status Balancer::drain(const io::Address& store, io::Deadline deadline) {
  RETURN_IF_ERROR(begin_drain(store));
  while (!is_drained(store)) {
    if (io::now() >= deadline) return error(Code::timed_out, "{} is still being drained", store);
    RETURN_IF_ERROR(io::sleep_for(options_.interval));
  }
  return {};
}

void Balancer::cancel_drain(const io::Address& store) {
  const std::lock_guard lock(latch_);
  drains_[store] = false;
}

void Balancer::bar_stores(std::vector<RemovedStore> stores) {
  const std::lock_guard lock(latch_);
  has_new_bars_ |= barred_ != stores;
  barred_ = std::move(stores);
}

std::optional<NodeId> Balancer::store_id_at(const io::Address& address, io::Deadline deadline) const {
  const io::Instant all_asked_by = io::after(options_.interval);
  while (store_ids_as_of_.load() < all_asked_by && io::now() < deadline &&
         io::sleep_for(options_.interval / 4).ok()) {
  }

  const std::lock_guard lock(latch_);
  const auto found = store_ids_.find(address);
  return found == store_ids_.end() ? std::nullopt : std::optional(found->second);
}

Status Balancer::replace_keeper(const io::Address& leaving, const io::Address& joining,
                                io::Deadline deadline) {
  {
    const std::lock_guard lock(latch_);
    unwanted_learner_.reset();
  }
  return writer_.replace_node(leaving, joining, deadline);
}

std::optional<ReplacementStatus> Balancer::replacement() const {
  const std::optional<log::ReplacementProgress> progress = writer_.replacement();
  if (!progress) return std::nullopt;
  return ReplacementStatus{*progress, learners_sound_shards_};
}

void Balancer::cancel_replacement(const io::Address& joining) {
  const std::lock_guard lock(latch_);
  unwanted_learner_ = joining;
}

std::vector<StoreStatus> Balancer::stores() const {
  const std::lock_guard lock(latch_);
  return stores_;
}

SharedPlacement Balancer::placement() const {
  const std::lock_guard lock(latch_);
  return placement_;
}

void Balancer::report(MetricsVisitor& visitor) const {
  size_t moving = 0;
  size_t on_absent_stores = 0;
  uint64_t worst_lag_bytes = 0;
  for (const StoreStatus& store : stores()) {
    worst_lag_bytes = std::max(worst_lag_bytes, store.lag_bytes);
    moving += store.incoming_shards;
    on_absent_stores += store.health == Health::up ? 0 : store.shards;
  }
  visitor.gauge("shard_copies_moving", "Copies of shards that are being made on another node.",
                static_cast<double>(moving));
  visitor.gauge("shard_copies_absent", "Copies of shards on nodes that do not answer.",
                static_cast<double>(on_absent_stores));
  visitor.gauge("page_store_lag_bytes",
                "How far the last page store that answers is behind the first in the log.",
                static_cast<double>(worst_lag_bytes));
}

}  // namespace spillway::storage
