#include "storage/fleet/planner.h"

#include <set>

#include "base/testing/status_matchers.h"
#include "log/protocol/encoding.h"
#include "storage/fleet/fleet_tracker.h"

namespace spillway::storage {
namespace {

StoreSet set_of(std::initializer_list<size_t> stores) {
  StoreSet set;
  for (const size_t store : stores) set.insert(store);
  return set;
}

// Stores that copy and checkpoint only when the test lets them.
class Planning : public testing::Test {
 protected:
  void add_stores(const std::vector<std::string>& zones) {
    for (const std::string& zone : zones) {
      const StoreIdentity identity{StoreRole::pages_only, {fmt::format("store-{}", states_.size()), 1}, zone};
      placement_.stores.push_back({identity});
      states_.push_back({Health::up, {.store = identity}});
    }
    if (!placement_.is_spread()) {
      placement_.shards.assign(shard_count, {set_of({0, 1, 2}), set_of({0, 1, 2})});
    }
  }

  // Through the log's format, which gives the placement its version.
  bool plan() {
    const Placement next = plan_moves(placement_, states_);
    if (next == placement_) return false;
    const std::string group = next.to_group();
    placement_ = must(Placement::from_record(page::RecordReader(group, end_).next().value()));
    end_ += group.size();
    return true;
  }

  void checkpoint(size_t store) {
    StoreReport& report = states_[store].report;
    report.applied = report.replay_from = end_;
    report.kept = report.sound = placement_.shards_of(report.store);
  }

  void settle() {
    do {
      for (size_t store = 0; store < states_.size(); ++store) checkpoint(store);
    } while (plan());
  }

  size_t load(size_t store) const { return placement_.shards_of(placement_.stores[store].identity).size(); }

  Lsn checkpoint_of_fleet() const {
    FleetTracker tracker;
    tracker.on_own_report({.applied = end_}, std::make_shared<Placement>(placement_));
    for (const StoreState& state : states_) tracker.on_report(state.report, {});
    return tracker.progress({}).checkpoint;
  }

  Placement placement_{.extent_pages = 16};
  std::vector<StoreState> states_;
  Lsn end_{100};
};

TEST(FleetTracker, ReportsOfBackupsAreBoundedAndNeitherPassedOnNorTakenForAStores) {
  FleetTracker tracker;
  tracker.on_own_report({}, std::make_shared<Placement>());
  const io::Address store{"store", 1};
  tracker.on_report({.store = {StoreRole::pages_only, store}, .applied = Lsn{900}, .replay_from = Lsn{900}},
                    {});
  tracker.on_report({.store = {StoreRole::backup, store}, .applied = Lsn{100}, .replay_from = Lsn{100}}, {});
  EXPECT_EQ(tracker.progress(Lsn{8}).wanted_from, Lsn{100});
  for (uint16_t port = 1; port < 1000; ++port) {
    tracker.on_report({.store = {StoreRole::backup, {"backup", port}}, .applied = Lsn{500}},
                      io::Instant() + std::chrono::seconds(1));
  }
  EXPECT_EQ(tracker.progress(Lsn{8}).wanted_from, Lsn{500});
  const FleetView view = tracker.view({});
  ASSERT_EQ(view.others.size(), 1);
  EXPECT_EQ(view.others[0].report.applied, Lsn{900});
}

TEST_F(Planning, AStoreIsDispensableOnlyBesideAMajorityOfSoundAndCurrentCopies) {
  add_stores({"", "", ""});
  settle();
  EXPECT_TRUE(is_dispensable(placement_, states_, 0, end_));
  EXPECT_FALSE(is_dispensable(placement_, states_, 0, end_ + 1));
  states_[1].report.sound.erase(200);
  EXPECT_FALSE(is_dispensable(placement_, states_, 0, end_));
  EXPECT_TRUE(is_dispensable(placement_, states_, 1, end_));
  states_[2].health = Health::away;
  EXPECT_FALSE(is_dispensable(placement_, states_, 1, end_));
}

TEST_F(Planning, TwentyFourStoresEndUpEvenWithEachCopyInAnotherZone) {
  for (int round = 0; round < 8; ++round) add_stores({"a", "b", "c"});
  settle();
  for (size_t store = 0; store < 24; ++store) EXPECT_NEAR(load(store), 32, 1);
  for (const Placement::Holders& holders : placement_.shards) {
    std::set<std::string> zones;
    holders.current.for_each([&](size_t store) { zones.insert(placement_.stores[store].identity.zone); });
    ASSERT_EQ(zones.size(), 3);
  }
}

TEST_F(Planning, ADatabaseThatFillsHalfOfTheShardsIsSpreadEvenlyToo) {
  add_stores({"a", "b", "c"});
  settle();
  add_stores({"a", "b", "c"});
  settle();
  for (size_t store = 0; store < 6; ++store) {
    const auto holds = [store](const Placement::Holders& holders) { return holders.current.contains(store); };
    EXPECT_NEAR(std::ranges::count_if(std::span(placement_.shards).first(125), holds), 62, 8);
  }
}

TEST_F(Planning, AMoveWaitsForAStoreThatThePrimaryCannotReachAndIsGivenUpIfThatLasts) {
  add_stores({"", "", "", ""});
  states_[3].is_reached = false;
  EXPECT_FALSE(plan());
  states_[3].is_reached = true;
  ASSERT_TRUE(plan());

  states_[3].is_reached = false;
  settle();
  EXPECT_EQ(load(0) + load(1) + load(2), 3 * shard_count);
  EXPECT_GT(load(3), 0);
  states_[3].has_long_been_unfit = true;
  settle();
  EXPECT_EQ(load(3), 0);
}

TEST_F(Planning, ALostStoresCopiesGoElsewhereIfTheirTakerCannotWrite) {
  add_stores(std::vector<std::string>(6));
  settle();
  const size_t before = load(5);
  states_[3].health = Health::lost;
  ASSERT_TRUE(plan());
  ASSERT_GT(load(5), before);
  states_[5].report.cannot_write = states_[5].has_long_been_unfit = true;
  settle();
  EXPECT_EQ(load(3), 0);
  EXPECT_LE(load(5), before);
}

TEST_F(Planning, AStoreOutOfThePrimarysReachReplacesALostOneOnlyIfNoOtherCan) {
  add_stores(std::vector<std::string>(5));
  states_[0].health = Health::lost;
  states_[3].is_reached = false;
  states_[3].has_long_been_unfit = true;
  ASSERT_TRUE(plan());
  EXPECT_EQ(load(3), 0);
  states_[4].health = Health::lost;
  settle();
  EXPECT_EQ(load(0), 0);
  EXPECT_EQ(load(3), shard_count);
}

TEST_F(Planning, ManyStoresShareInReplacingALostOne) {
  add_stores(std::vector<std::string>(24));
  settle();
  states_[7].health = Health::away;
  EXPECT_FALSE(plan());

  states_[7].health = Health::lost;
  ASSERT_TRUE(plan());
  StoreSet sources;
  StoreSet targets;
  for (const Placement::Holders& holders : placement_.shards) {
    if (holders.is_moving()) sources = sources | (holders.current & holders.next);
    targets = targets | (holders.next - holders.current);
  }
  EXPECT_GE(sources.size(), 16);
  EXPECT_GE(targets.size(), 16);
  settle();
  EXPECT_EQ(load(7), 0);
}

TEST_F(Planning, AStoreLeavesOnlyAfterTheNextHoldersHaveCheckpointedInTheJointState) {
  add_stores({"", "", ""});
  settle();
  add_stores({""});
  placement_.shards[0].next = set_of({0, 1, 3});
  const auto shard = [&] { return placement_.shards[0]; };
  plan();
  EXPECT_FALSE(shard().is_joint());

  // While the newcomer copies, the old holders alone move the checkpoint.
  checkpoint(0);
  checkpoint(2);
  EXPECT_EQ(checkpoint_of_fleet(), end_);

  checkpoint(3);
  plan();
  ASSERT_TRUE(shard().is_joint());
  checkpoint(0);
  checkpoint(2);
  EXPECT_LT(checkpoint_of_fleet(), shard().joint_since);
  plan();
  EXPECT_EQ(shard().current, set_of({0, 1, 2}));

  checkpoint(3);
  plan();
  EXPECT_EQ(shard().current, set_of({0, 1, 3}));
}

TEST_F(Planning, TheMovesThatReplaceALostStoreAreGivenUpWhenItComesBack) {
  add_stores(std::vector<std::string>(6));
  settle();
  const Placement before = placement_;
  states_[4].health = Health::lost;
  ASSERT_TRUE(plan());
  states_[4].health = Health::up;
  ASSERT_TRUE(plan());
  EXPECT_TRUE(placement_.shards == before.shards);
}

TEST_F(Planning, MovesEndBesideALostStoreThatIsBackButOutOfThePrimarysReach) {
  add_stores({"", "", ""});
  states_[2].health = Health::lost;
  settle();
  states_[2].health = Health::up;
  states_[2].is_reached = false;
  add_stores({""});
  for (int step = 0; step < 50; ++step) {
    for (size_t store = 0; store < states_.size(); ++store) checkpoint(store);
    plan();
  }
  EXPECT_TRUE(std::ranges::none_of(placement_.shards, &Placement::Holders::is_moving));
  EXPECT_NEAR(load(3), 192, 1);
}

TEST_F(Planning, TheMovesGoOnIfItComesBackEmpty) {
  add_stores(std::vector<std::string>(6));
  settle();
  states_[4].health = Health::lost;
  ASSERT_TRUE(plan());
  states_[4] = {Health::up, {.store = placement_.stores[4].identity}};
  EXPECT_FALSE(plan());
}

TEST_F(Planning, AStoreThatHasBeenReplacedIsGivenTheVeryShardsThatItHasKept) {
  for (int round = 0; round < 4; ++round) add_stores({"a", "b", "c"});
  settle();
  const StoreReport before = states_[4].report;
  states_[4].health = Health::lost;
  settle();
  ASSERT_EQ(load(4), 0);

  states_[4] = {Health::up, before};
  EXPECT_FALSE(plan());  // It has yet to read the log.
  states_[4].report.applied = end_;
  ASSERT_TRUE(plan());
  EXPECT_FALSE(placement_.stores[4].is_awaited);
  settle();
  EXPECT_LE((placement_.shards_of(before.store) - before.kept).size(), 2);
  EXPECT_NEAR(load(4), 64, 1);
}

TEST_F(Planning, ALostStoreIsAwaitedUntilItIsDrainedOrGoneForGood) {
  add_stores(std::vector<std::string>(6));
  settle();
  states_[4].health = states_[5].health = Health::lost;
  settle();
  EXPECT_TRUE(placement_.stores[4].is_awaited && placement_.stores[5].is_awaited);
  placement_.stores[4].is_draining = states_[5].is_gone_for_good = true;
  settle();
  EXPECT_FALSE(placement_.stores[4].is_awaited || placement_.stores[5].is_awaited);
}

TEST_F(Planning, AMoveToAStoreThatIsLostIsGivenUp) {
  add_stores({"", "", "", ""});
  ASSERT_TRUE(plan());
  ASSERT_GT(load(3), 0);
  states_[3].health = Health::lost;
  plan();
  EXPECT_EQ(load(3), 0);
}

TEST_F(Planning, AMoveThatHasLostMostOfItsNextHoldersIsPlannedAnew) {
  add_stores(std::vector<std::string>(6));
  settle();
  placement_.shards[0] = {set_of({0, 1, 2}), set_of({0, 1, 3})};
  states_[0].health = states_[1].health = Health::lost;
  settle();
  EXPECT_EQ(load(0) + load(1), 0);
}

TEST_F(Planning, ALostHolderIsReplacedBeforeOneThatIsDraining) {
  add_stores(std::vector<std::string>(6));
  settle();
  states_[0].health = Health::lost;
  placement_.stores[1].is_draining = true;
  ASSERT_TRUE(plan());
  for (const Placement::Holders& holders : placement_.shards) ASSERT_FALSE(holders.next.contains(0));
}

TEST_F(Planning, ALostStoreIsNotDroppedWithoutAReplacement) {
  add_stores({"", "", ""});
  states_[0].health = Health::lost;
  settle();
  EXPECT_EQ(load(0), shard_count);
}

TEST_F(Planning, TheLargestPlacementFitsItsPage) {
  add_stores(std::vector(max_stores, std::string(Placement::max_name_bytes - 8, 'z')));
  placement_.removed.assign(Placement::max_removed, NodeId{800});
  EXPECT_TRUE(plan());
}

TEST_F(Planning, APlacementFromBeforeThereWereIdsIsReadAndOneFromTheFutureIsRefused) {
  add_stores({"", "rack-2", "rack-3"});
  std::string older;
  Encoder out(older);
  out.put(placement_.version)
      .put(placement_.restored_at)
      .put(placement_.extent_pages)
      .put_vector(placement_.shards);
  for (Placement::Store store : placement_.stores) {
    if (store.identity.zone != "rack-3") store.identity.zone.append(1, '\0').append(bytes_of(Lsn{800}));
    out.put_raw(encode_fields(store.identity)).put(uint16_t{0});
  }
  EXPECT_EQ(must(Placement::decode(older)), placement_);

  std::string later = placement_.encode();
  ++later[0];
  EXPECT_NE(Placement::decode(later).status().message().find("format version 3"), std::string::npos);
}

}  // namespace
}  // namespace spillway::storage
