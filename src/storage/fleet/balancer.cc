#include "storage/fleet/balancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "io/log_throttle.h"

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
      roll_(environment, options.cluster, options.interval),
      task_(environment) {
  task_.spawn([this] { run(); });
}

void Balancer::run() {
  io::LogThrottle complaints(complaint_interval);
  while (!io::is_cancelled()) {
    // A replacement may have been begun by an earlier primary, so the writer is asked each time.
    roll_.set_keepers(writer_.nodes());
    pages_.set_nodes(writer_.nodes());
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
}

void Balancer::learn_placement() {
  for (const auto& [keeper, view] : roll_.views()) {
    if (view.placement && view.own.applied >= writer_.tail().start()) return adopt(view.placement);
  }
}

Status Balancer::step() {
  if (placement_->version > writer_.tail().durable()) return {};
  publish_status();
  const std::vector<io::Address> keepers = writer_.nodes();
  Placement next = *placement_;
  if (!next.is_spread()) {
    const auto is_newcomer = [this](const auto& entry) {
      return entry.second.report.store.role == StoreRole::pages_only && health_of(entry.first) == Health::up;
    };
    if (std::ranges::none_of(roll_.stores(), is_newcomer)) return {};
    ASSIGN_OR_RETURN(next, first_placement(keepers));
  }
  admit_stores(next, keepers);
  retire_stores(next, keepers);
  const std::vector<StoreState> states = states_of(next);
  next = plan_moves(std::move(next), states);
  return next == *placement_ ? Status() : write(next);
}

Result<Placement> Balancer::first_placement(const std::vector<io::Address>& keepers) const {
  Placement placement;
  StoreSet all;
  for (const io::Address& keeper : keepers) {
    const auto found = roll_.views().find(keeper);
    if (found == roll_.views().end()) return error(Code::unavailable, "{} has not answered", keeper);
    // A store that did not find itself in the placement would drop its pages.
    const StoreIdentity& identity = found->second.own.store;
    if (identity.address != keeper || !fits(identity)) {
      return error(Code::invalid_argument, "the storage node at {} calls itself {}", keeper,
                   identity.address);
    }
    all.insert(placement.stores.size());
    placement.stores.push_back({identity});
    placement.extent_pages = found->second.extent_pages;
  }
  placement.shards.assign(shard_count, {all, all});
  return placement;
}

void Balancer::admit_stores(Placement& placement, const std::vector<io::Address>& keepers) const {
  for (const auto& [address, entry] : roll_.stores()) {
    const StoreIdentity& identity = entry.report.store;
    if (health_of(address) != Health::up || !fits(identity)) continue;
    if (const std::optional<size_t> index = placement.index_of(address)) {
      placement.stores[*index].identity = identity;
    } else if (identity.role == StoreRole::pages_only || log::includes(keepers, address)) {
      const auto vacant = std::ranges::find_if(placement.stores, &Placement::Store::is_vacant);
      if (vacant != placement.stores.end()) {
        *vacant = {identity};
      } else if (placement.stores.size() < max_stores) {
        placement.stores.push_back({identity});
      }
    }
  }
}

void Balancer::retire_stores(Placement& placement, const std::vector<io::Address>& keepers) {
  const std::lock_guard lock(latch_);
  for (Placement::Store& store : placement.stores) {
    if (store.is_vacant()) continue;
    const io::Address address = store.identity.address;
    const bool is_keeper = log::includes(keepers, address);
    // A keeper that has been replaced gets no more redo.
    store.is_draining |=
        to_drain_.contains(address) || (store.identity.role == StoreRole::beside_keeper && !is_keeper);
    if (!is_keeper && health_of(address) == Health::lost && placement.shards_of(store.identity).empty()) {
      to_drain_.erase(address);
      store = {};
    }
  }
}

// Silence counts only while some keeper answers, and from when this primary began to listen.
Health Balancer::health_of(const io::Address& store) const {
  const auto found = roll_.stores().find(store);
  const bool is_known = found != roll_.stores().end();
  if (is_known && io::now() - found->second.heard_at < options_.away_after) return Health::up;
  const io::Instant since = is_known ? std::max(found->second.heard_at, started_at_) : started_at_;
  return roll_.answered_at() - since > options_.lost_after ? Health::lost : Health::away;
}

std::vector<StoreState> Balancer::states_of(const Placement& placement) const {
  std::vector<StoreState> states;
  for (const Placement::Store& store : placement.stores) {
    const auto found = roll_.stores().find(store.identity.address);
    states.push_back({health_of(store.identity.address),
                      found == roll_.stores().end() ? StoreReport() : found->second.report});
  }
  return states;
}

Status Balancer::write(const Placement& placement) {
  const std::string group = placement.to_group();
  ASSIGN_OR_RETURN(auto reservation, writer_.tail().reserve(group.size(), io::after(longest_wait_for_space)));
  page::RecordReader records(group, writer_.tail().append(reservation, group));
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
  std::vector<StoreStatus> stores;
  for (size_t index = 0; index < placement_->stores.size(); ++index) {
    const Placement::Store& store = placement_->stores[index];
    if (store.is_vacant()) continue;
    StoreStatus status{store.identity, health_of(store.identity.address), store.is_draining};
    for (const Placement::Holders& holders : placement_->shards) {
      status.shards += holders.current.contains(index);
      status.incoming_shards += (holders.next - holders.current).contains(index);
      status.outgoing_shards += (holders.current - holders.next).contains(index);
    }
    stores.push_back(std::move(status));
  }
  const std::lock_guard lock(latch_);
  stores_.swap(stores);
}

Status Balancer::begin_drain(const io::Address& store) {
  const std::lock_guard lock(latch_);
  const auto remains = [&](const StoreStatus& other) {
    return other.identity.address != store && other.health != Health::lost && !other.is_draining &&
           !to_drain_.contains(other.identity.address);
  };
  if (std::ranges::count_if(stores_, remains) < static_cast<ptrdiff_t>(copies_per_shard)) {
    return error(Code::not_permitted, "each page needs {} storage nodes; add one before draining {}",
                 copies_per_shard, store);
  }
  if (placement_->index_of(store)) to_drain_.insert(store);
  return {};
}

Status Balancer::drain(const io::Address& store, io::Deadline deadline) {
  RETURN_IF_ERROR(begin_drain(store));
  const auto is_left = [&](const StoreStatus& status) {
    return status.identity.address == store &&
           (!status.is_draining || status.shards + status.incoming_shards > 0);
  };
  while (std::ranges::any_of(stores(), is_left)) {
    if (io::now() >= deadline) return error(Code::timed_out, "{} is still being drained", store);
    RETURN_IF_ERROR(io::sleep_for(options_.interval));
  }
  return {};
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
  for (const StoreStatus& store : stores()) {
    moving += store.incoming_shards;
    on_absent_stores += store.health == Health::up ? 0 : store.shards;
  }
  visitor.gauge("shard_copies_moving", "Copies of shards that are being made on another node.",
                static_cast<double>(moving));
  visitor.gauge("shard_copies_absent", "Copies of shards on nodes that do not answer.",
                static_cast<double>(on_absent_stores));
}

}  // namespace spillway::storage
