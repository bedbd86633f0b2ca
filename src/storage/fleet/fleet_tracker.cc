#include "storage/fleet/fleet_tracker.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace spillway::storage {
namespace {

// Of the log's limit. A store's usual lag is under half of that, and the rest must leave room for commits.
constexpr double kept_for_stragglers = 0.6;
constexpr io::Duration stragglers_awaited_for = std::chrono::seconds(30);
constexpr io::Duration strangers_remembered_for = std::chrono::seconds(10);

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
  Heard& heard = others_.try_emplace(report.store.address, Heard{report, now, now}).first->second;
  const bool has_moved =
      report.applied != heard.report.applied || report.replay_from != heard.report.replay_from;
  heard = {report, now, has_moved ? now : heard.moved_at};
}

void FleetTracker::forget_strangers(io::Instant now) {
  std::erase_if(others_, [&](const auto& entry) {
    return now - entry.second.at > strangers_remembered_for &&
           !(placement_ && placement_->index_of(entry.first));
  });
}

log::StoreProgress FleetTracker::progress(io::Instant now) {
  log::StoreProgress progress{.replay_from = still_needed(now), .can_apply_until = own_.can_apply_until};
  if (placement_ && placement_->is_spread()) {
    add_holders(progress);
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
    // Whoever may take a backup must not be able to speak for a store by giving its address.
    const bool is_heard = heard != others_.end() && heard->second.report.store.role != StoreRole::backup;
    reports.push_back(address == own_.store.address ? &own_ : is_heard ? &heard->second.report : &unheard_of);
  }

  progress.checkpoint = own_.applied;  // K2.
  progress.can_apply_until = max_lsn;
  for (Shard shard = 0; shard < shard_count; ++shard) {
    const Placement::Holders& holders = placement_->shards[shard];
    const auto checkpoint = [&](size_t store) { return reports[store]->checkpoint_of(shard); };
    const auto room = [&](size_t store) { return reports[store]->can_apply_until; };
    progress.checkpoint = std::min(progress.checkpoint, reached_by_majority(holders.current, checkpoint));
    if (holders.is_joint()) {
      progress.checkpoint = std::min(progress.checkpoint, reached_by_majority(holders.next, checkpoint));
    }
    progress.can_apply_until = std::min(progress.can_apply_until, reached_by_majority(holders.current, room));
  }
}

Lsn FleetTracker::still_needed(io::Instant now) const {
  const auto kept_bytes = static_cast<uint64_t>(static_cast<double>(log_limit_bytes_) * kept_for_stragglers);
  // Not from this node's own position, which may be stuck for the very room that is being kept.
  Lsn front = own_.applied;
  for (const auto& [address, heard] : others_) front = std::max(front, heard.report.applied);

  Lsn needed = own_.replay_from;
  for (const auto& [address, heard] : others_) {
    if (now - heard.moved_at > stragglers_awaited_for) continue;
    // With the first it can restart, and with the second at least go on, without being seeded again.
    for (const Lsn position : {heard.report.replay_from, heard.report.applied}) {
      if (position + kept_bytes >= front) needed = std::min(needed, position);
    }
  }
  return needed;
}

FleetView FleetTracker::view(io::Instant now) const {
  FleetView view{.own = own_, .placement = placement_};
  for (const auto& [address, heard] : others_) view.others.push_back({heard.report, now - heard.at});
  return view;
}

}  // namespace spillway::storage
