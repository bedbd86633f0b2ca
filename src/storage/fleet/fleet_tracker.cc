#include "storage/fleet/fleet_tracker.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace spillway::storage {
namespace {

constexpr io::Duration strangers_remembered_for = std::chrono::seconds(10);
// Long enough for somebody to notice that the command has died, and to start it again.
constexpr io::Duration backups_remembered_for = std::chrono::minutes(15);
constexpr io::Duration standbys_remembered_for = std::chrono::seconds(4);
// Each part of a backup reports by itself, and one backup has at most a part for each shard.
constexpr size_t most_backups_remembered = 2 * shard_count;

// The highest position that a majority of `stores` have reached.
template <typename PositionOf>
Lsn reached_by_majority(const StoreSet& stores, PositionOf position_of) {
  absl::InlinedVector<Lsn, 8> positions;
  stores.for_each([&](size_t store) { positions.push_back(position_of(store)); });
  std::ranges::sort(positions, std::greater());
  return positions[majority_of(stores) - 1];
}

}  // namespace

void FleetTracker::on_own_report(const StoreReport& report, const SharedPlacement& placement) {
  own_ = report;
  placement_ = placement;
}

void FleetTracker::on_report(const StoreReport& report, io::Instant now) {
  (report.store.role == StoreRole::backup ? backups_ : others_)[report.store.address] = {report, now};
  if (backups_.size() > most_backups_remembered)
    backups_.erase(std::ranges::min_element(backups_, {}, [](const auto& entry) { return entry.second.at; }));
}

void FleetTracker::on_log(Lsn start, Bytes groups, const Layout& layout, uint64_t log_limit_bytes) {
  if (placement_ && placement_->is_spread()) shard_bytes_.count(start, groups, layout, log_limit_bytes);
}

void FleetTracker::on_read_by_standby(Lsn position, io::Instant now) {
  Lsn& least = standbys_.try_emplace(std::chrono::floor<std::chrono::seconds>(now), position).first->second;
  least = std::min(least, position);
}

void FleetTracker::keep_only_history(const log::Lineage& lineage) {
  for (auto* reports : {&others_, &backups_})
    std::erase_if(*reports, [&](const auto& entry) { return !lineage.includes(entry.second.report.point); });
}

void FleetTracker::forget_strangers(io::Instant now) {
  std::erase_if(others_, [&](const auto& entry) {
    return now - entry.second.at > strangers_remembered_for &&
           !(placement_ && placement_->index_of(entry.first));
  });
  std::erase_if(backups_, [&](const auto& entry) { return now - entry.second.at > backups_remembered_for; });
  standbys_.erase(standbys_.begin(), standbys_.lower_bound(now - standbys_remembered_for));
}

log::StoreProgress FleetTracker::progress(Lsn oldest) {
  log::StoreProgress progress{.replay_from = own_.replay_from,
                              .can_apply_until = own_.can_apply_until,
                              .wanted_from = wanted_from(oldest)};
  if (placement_ && placement_->is_spread()) {
    add_holders(progress);
    progress.checkpoint = std::max(progress.checkpoint, std::min(oldest, own_.applied));  // FT4.
    progress.wants_spare_room = true;  // For the placements that replace two lost holders (B5).
  } else if (own_.sound == ShardSet::all()) {
    progress.checkpoint = own_.replay_from;
  }
  progress.checkpoint = checkpoint_ = std::max(checkpoint_, progress.checkpoint);
  return progress;
}

void FleetTracker::add_holders(log::StoreProgress& progress) const {
  static const StoreReport unheard_of;
  std::vector<const StoreReport*> reports;
  for (const Placement::Store& store : placement_->stores) {
    const io::Address& address = store.identity.address;
    const auto heard = others_.find(address);
    const bool is_heard = heard != others_.end();
    reports.push_back(address == own_.store.address ? &own_ : is_heard ? &heard->second.report : &unheard_of);
  }

  const std::vector<Lsn> promises = promises_of(reports);
  progress.checkpoint = own_.applied;  // FT2.
  progress.can_apply_until = max_lsn;
  for (Shard shard = 0; shard < shard_count; ++shard) {
    const Placement::Holders& holders = placement_->shards[shard];
    const auto checkpoint = [&](size_t store) { return reports[store]->checkpoint_of(shard); };
    const auto room = [&](size_t store) { return promises[store]; };
    progress.checkpoint = std::min(progress.checkpoint, reached_by_majority(holders.current, checkpoint));
    if (holders.is_joint()) {
      progress.checkpoint = std::min(progress.checkpoint, reached_by_majority(holders.next, checkpoint));
    }
    progress.can_apply_until = std::min(progress.can_apply_until, reached_by_majority(holders.current, room));
  }
}

// FT6. The log that is yet to be written may all be a store's own, so only what has been seen counts.
std::vector<Lsn> FleetTracker::promises_of(std::span<const StoreReport* const> reports) const {
  std::vector<ShardSet> held(reports.size());
  for (Shard shard = 0; shard < shard_count; ++shard) {
    const Placement::Holders& holders = placement_->shards[shard];
    (holders.current | holders.next).for_each([&](size_t store) { held[store].insert(shard); });
  }
  std::vector<Lsn> promises;
  for (size_t store = 0; store < reports.size(); ++store) {
    const StoreReport& report = *reports[store];
    const bool has_promised = report.can_apply_until != no_lsn;
    const ShardSet of_others = ~(held[store] | report.kept);
    promises.push_back(report.can_apply_until +
                       (has_promised ? shard_bytes_.since(report.applied, of_others) : 0));
  }
  return promises;
}

Lsn FleetTracker::wanted_from(Lsn oldest) const {
  // This node may have restarted while a store is away, and then does not know how far that had come.
  const auto is_unheard_of = [this](const Placement::Store& store) {
    const io::Address& address = store.identity.address;
    return !store.is_vacant() && address != own_.store.address && !others_.contains(address);
  };
  if (!placement_ || std::ranges::any_of(placement_->stores, is_unheard_of)) return oldest;

  Lsn wanted = max_lsn;
  for (const auto* reports : {&others_, &backups_}) {
    for (const auto& [address, heard] : *reports) {
      // With the first it can restart, and with the second at least go on, without comparing its pages.
      for (const Lsn position : {heard.report.replay_from, heard.report.applied}) {
        if (position >= oldest) wanted = std::min(wanted, position);
      }
    }
  }
  for (const auto& [second, position] : standbys_) {
    if (position >= oldest) wanted = std::min(wanted, position);  // FT7.
  }
  return wanted;
}

FleetView FleetTracker::view(io::Instant now) const {
  FleetView view{.own = own_, .placement = placement_};
  for (const auto& [address, heard] : others_) view.others.push_back({heard.report, now - heard.at});
  return view;
}

}  // namespace spillway::storage
