#include "storage/fleet/planner.h"

#include <algorithm>
#include <cstdlib>
#include <numeric>

#include "base/check.h"
#include "io/random.h"

namespace spillway::storage {
namespace {

// When several stores are added, the first to report would otherwise be sent all that belongs on the others.
// A repair has no such limit.
constexpr size_t max_shards_joining_a_store = 64;

// Small databases fill only the first shards. Any regular order of moves spreads those badly for some
// number of stores.
std::array<Shard, shard_count> shuffled_shards() {
  std::array<Shard, shard_count> order{};
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [](Shard shard) { return io::Random(shard).next(); });
  return order;
}

// Missing copies, surplus or missing holders, holders that are going, those of them that are lost, and pairs
// that share a zone.
using Faults = std::tuple<size_t, int, size_t, size_t, size_t>;

class Planner {
 public:
  Planner(Placement& placement, std::span<const StoreState> states) : placement_(placement), states_(states) {
    for (size_t store = 0; store < states.size(); ++store) {
      const Placement::Store& listed = placement.stores[store];
      if (listed.is_vacant()) continue;
      if (states[store].health == Health::up) up_.insert(store);
      if (states[store].health == Health::lost) lost_.insert(store);
      if (states[store].can_write()) writing_.insert(store);
      if (states[store].is_fit()) fit_.insert(store);
      if (states[store].has_long_been_unfit) long_unfit_.insert(store);
      const bool is_going = listed.is_draining || states[store].is_leaving;
      if (states[store].health != Health::lost && !is_going) staying_.insert(store);
    }
  }

  void advance_moves() {
    for (Shard shard = 0; shard < shard_count; ++shard) {
      Placement::Holders& holders = placement_.shards[shard];
      if (!holders.is_moving()) continue;
      if (is_spoilt(holders)) {
        holders = {holders.current, holders.current};
      } else if (unfit_joiners(holders).empty() &&
                 next_holders_have_checkpointed(shard, holders.joint_since)) {
        holders = holders.is_joint() ? Placement::Holders{holders.next, holders.next}
                                     : Placement::Holders{holders.current, holders.next, max_lsn};
      }
    }
  }

  void begin_moves() {
    for (const Placement::Holders& holders : placement_.shards) count(holders, 1);
    const std::array order = shuffled_shards();
    for (size_t store = 0; store < states_.size(); ++store) await(store, order);
    // Repairs come first.
    for (const bool only_repairs : {true, false}) {
      for (const Shard shard : order) {
        Placement::Holders& holders = placement_.shards[shard];
        if (holders.is_moving() || (only_repairs && (holders.current - staying_).empty())) continue;
        count(holders, -1);
        const size_t most_joining = only_repairs ? shard_count : max_shards_joining_a_store;
        holders.next = best_holders(shard, fit_, most_joining);
        if (only_repairs && !holders.is_moving()) holders.next = best_holders(shard, writing_, most_joining);
        CHECK(unfit_joiners(holders).empty());  // N5.
        count(holders, 1);
      }
    }
  }

 private:
  // N4.
  void await(size_t store, std::span<const Shard> order) {
    Placement::Store& listed = placement_.stores[store];
    const StoreState& state = states_[store];
    if (listed.is_vacant() || listed.is_draining || state.is_leaving || state.is_gone_for_good) {
      listed.is_awaited = false;
    } else if (state.health == Health::lost) {
      listed.is_awaited |= !placement_.shards_of(listed.identity).empty();
    } else if (listed.is_awaited && state.health == Health::up) {
      // Until it has read the log up to here, the checkpoint could come to wait for it (N2).
      listed.is_awaited = state.report.applied < placement_.version || !state.is_fit();
      const bool may_join = !listed.is_awaited;
      for (const Shard shard : order) {
        // One that is unfit may stay so, and each move away from it would be given up and begun for ever.
        if (state.is_fit() && state.report.kept.contains(shard)) take_back(store, shard, may_join);
      }
    }
    if (listed.is_awaited) awaited_.insert(store);
  }

  void take_back(size_t store, Shard shard, bool may_join) {
    Placement::Holders& holders = placement_.shards[shard];
    if (holders.next.contains(store) || !(holders.current.contains(store) || may_join)) return;
    count(holders, -1);
    if (holders.current.contains(store)) {
      holders = {holders.current, holders.current};
    } else if (const StoreSet next = best_holders_with(store, holders.current);
               faults(next) <= faults(holders.next)) {
      holders = {holders.current, next};
    }
    count(holders, 1);
  }

  StoreSet best_holders_with(size_t store, const StoreSet& current) const {
    std::vector<StoreSet> choices = remainders_of(current);
    for (StoreSet& choice : choices) choice.insert(store);
    return std::ranges::min(choices, {}, [this](const StoreSet& choice) { return cost(choice); });
  }

  // The set itself, and each that lacks one of its stores.
  static std::vector<StoreSet> remainders_of(const StoreSet& holders) {
    std::vector<StoreSet> remainders{holders};
    holders.for_each([&](size_t leaving) { remainders.emplace_back(holders).erase(leaving); });
    return remainders;
  }

  // N5.
  StoreSet unfit_joiners(const Placement::Holders& holders) const {
    const bool replaces_lost_holder = !((holders.current - holders.next) & lost_).empty();
    return holders.next - holders.current - (replaces_lost_holder ? writing_ : fit_);
  }

  // By a store that has been lost, unfit or told to drain since the move began. Giving up is always safe.
  bool is_spoilt(const Placement::Holders& holders) const {
    if (!(unfit_joiners(holders) & long_unfit_).empty()) return true;
    const size_t good_copies = std::min((holders.current & staying_).size(), copies_per_shard);
    // It would never end (N1), whereas one that keeps the holder that was to leave may.
    const bool lacks_majority = (holders.next - lost_).size() < majority_of(holders.next) &&
                                !(holders.current - holders.next - lost_).empty();
    return lacks_majority || !(holders.next - holders.current - staying_).empty() ||
           (holders.next & staying_).size() < good_copies;
  }

  bool next_holders_have_checkpointed(Shard shard, Lsn beyond) const {
    const Placement::Holders& holders = placement_.shards[shard];
    StoreSet done;
    (holders.next & up_).for_each([&](size_t store) {
      if (states_[store].report.checkpoint_of(shard) > beyond) done.insert(store);
    });
    return (holders.next - holders.current - done).empty() && done.size() >= majority_of(holders.next);
  }

  // The best of the sets that differ from the current one by at most one store each way.
  StoreSet best_holders(Shard shard, const StoreSet& candidates, size_t most_joining) const {
    const StoreSet& current = placement_.shards[shard].current;
    StoreSet best = current;
    const auto consider = [&](const StoreSet& next) {
      if (next.empty() || !unfit_joiners({current, next}).empty() || !(cost(next) < cost(current))) return;
      if (best == current ||
          std::pair(cost(next), lot(shard, next)) < std::pair(cost(best), lot(shard, best))) {
        best = next;
      }
    };
    for (const StoreSet& remainder : remainders_of(current)) {
      consider(remainder);
      ((candidates & staying_) - awaited_ - current).for_each([&](size_t joining) {
        StoreSet next = remainder;
        next.insert(joining);
        if (joining_[joining] < static_cast<int>(most_joining)) consider(next);
      });
    }
    return best;
  }

  // N3. Lower is better.
  std::pair<Faults, int> cost(const StoreSet& holders) const {
    int load = 0;
    holders.for_each([&](size_t store) { load += load_[store]; });
    return {faults(holders), load};
  }

  Faults faults(const StoreSet& holders) const {
    const size_t good = (holders & staying_).size();
    size_t shared_zones = 0;
    holders.for_each([&](size_t store) {
      holders.for_each([&](size_t other) { shared_zones += other < store && share_zone(store, other); });
    });
    return {copies_per_shard - std::min(good, copies_per_shard),
            std::abs(static_cast<int>(holders.size()) - static_cast<int>(copies_per_shard)),
            holders.size() - good, (holders & lost_).size(), shared_zones};
  }

  bool share_zone(size_t one, size_t other) const {
    const std::string& zone = placement_.stores[one].identity.zone;
    return !zone.empty() && zone == placement_.stores[other].identity.zone;
  }

  // Ties are broken by lot, so that a store shares its shards with many others, and all help to replace it.
  static uint64_t lot(Shard shard, const StoreSet& holders) {
    return io::Random(io::Random(shard).next() ^ std::bit_cast<uint64_t>(holders)).next();
  }

  void count(const Placement::Holders& holders, int amount) {
    holders.next.for_each([&](size_t store) { load_[store] += amount; });
    (holders.next - holders.current).for_each([&](size_t store) { joining_[store] += amount; });
  }

  Placement& placement_;
  const std::span<const StoreState> states_;
  StoreSet up_;
  StoreSet writing_;
  StoreSet fit_;
  StoreSet long_unfit_;
  StoreSet lost_;
  StoreSet staying_;
  StoreSet awaited_;
  std::array<int, max_stores> load_{};
  std::array<int, max_stores> joining_{};
};

}  // namespace

Placement plan_moves(Placement placement, std::span<const StoreState> states) {
  Planner planner(placement, states);
  planner.advance_moves();
  planner.begin_moves();
  return placement;
}

bool is_dispensable(const Placement& placement, std::span<const StoreState> states, size_t store,
                    Lsn position) {
  for (Shard shard = 0; shard < shard_count; ++shard) {
    const StoreSet& holders = placement.shards[shard].current;
    if (!holders.contains(store)) continue;
    size_t copies = 0;
    holders.for_each([&](size_t other) {
      const StoreState& state = states[other];
      copies += other != store && state.health == Health::up && state.report.sound.contains(shard) &&
                state.report.replay_from >= position;
    });
    if (copies < majority_of(holders)) return false;
  }
  return true;
}

}  // namespace spillway::storage
