#include "cluster/election/election.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/testing/status_matchers.h"
#include "cluster/election/fitness.h"
#include "io/sim/simulation.h"
#include "log/testing/simulated_keepers.h"
#include "txn/testing/test_database.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

// Its questions to etcd and to the keepers fail, as they do when they wait behind thousands of clients.
TEST(Leading, APrimaryWhoseQuestionsGoUnansweredStaysForAsLongAsItsLease) {
  spdlog::set_level(spdlog::level::off);
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Environment& environment = simulation.environment();
    txn::TestDatabase database(environment);
    const io::Instant lease_end = io::after(20s);
    database.storage().end_leases_at(lease_end);
    database.crash();
    database.recover();
    Registry registry(environment, {{"etcd", 2379}}, txn::test_cluster);
    Watcher watcher(environment, registry, "/roster.json", {});
    Election election(environment, {"primary", txn::test_cluster, {{"keeper", 7000}}}, registry, watcher);

    while (election.check_still_leading(*database).ok()) {
      ASSERT_LT(io::now(), lease_end + 5s);
      ASSERT_OK(io::sleep_for(100ms));
    }
    EXPECT_GT(io::now(), lease_end);
  });
}

TEST(StandingBy, ItGetsItsTurnOverAnyLinkOnWhichALeaseCanBeHeld) {
  spdlog::set_level(spdlog::level::off);
  io::Simulation simulation(1);
  simulation.run([&] {
    log::SimulatedKeepers keepers(simulation, {});
    log::SimulatedPrimary& primary = keepers.elect();
    io::Machine& standby = simulation.add_machine("standby", 1);
    simulation.network().slow_down(standby.name(), {145ms, 145ms});
    standby.run([&] {
      Registry registry(standby, {{"etcd", 2379}}, keepers.cluster);
      Watcher watcher(standby, registry, "/roster.json", {});
      Election election(standby,
                        {"standby",
                         keepers.cluster,
                         {keepers.node(0).address, keepers.node(1).address, keepers.node(2).address}},
                        registry, watcher);
      bool has_turn = false;
      io::TaskGroup waiting(standby);
      waiting.spawn([&] { has_turn = election.wait_for_turn().ok(); });
      ASSERT_OK(io::sleep_for(5s));
      EXPECT_FALSE(has_turn);
      EXPECT_EQ(election.trouble(), "");
      const storage::SharedPlacement unspread;
      Fitness fitness(standby, keepers.cluster, election, unspread);
      EXPECT_FALSE(fitness.check().ok());  // It is too slow for a switchover.

      primary.crash();
      ASSERT_OK(io::sleep_for(5s));
      EXPECT_TRUE(has_turn);
      waiting.cancel_and_join();
    });
  });
}

TEST(StandingBy, TwoKeepersThatDisagreeForAMomentDoNotLeaveItWaitingForASilentThird) {
  spdlog::set_level(spdlog::level::off);
  io::Simulation simulation(1);
  simulation.run([&] {
    log::SimulatedKeepers keepers(simulation, {});
    log::SimulatedPrimary& primary = keepers.elect();
    io::Machine& standby = simulation.add_machine("standby", 1);
    standby.run([&] {
      Registry registry(standby, {}, keepers.cluster);
      Watcher watcher(standby, registry, "/roster.json", {});
      Election::Options options{"standby", keepers.cluster};
      for (size_t index = 0; index < 3; ++index) options.storage_nodes.push_back(keepers.node(index).address);
      Election election(standby, options, registry, watcher);
      io::TaskGroup waiting(standby);
      waiting.spawn([&] { EXPECT_OK(election.wait_for_turn([] { return Candidate::Rank::only_standby; })); });
      EXPECT_CODE(waiting.join_until(io::after(2s)), Code::timed_out);

      keepers.node(2).machine.pause();
      keepers.cut(primary, {0});
      ASSERT_OK(io::sleep_for(200ms));
      keepers.cut(primary, {1});
      EXPECT_OK(waiting.join_until(io::after(1200ms)));
    });
  });
}

TEST(StandingBy, ItWaitsForEtcdOnlyOnceWhicheverKeepersAnswerFirst) {
  spdlog::set_level(spdlog::level::off);
  io::Simulation simulation(1);
  simulation.run([&] {
    log::SimulatedKeepers keepers(simulation, {});
    log::SimulatedPrimary& primary = keepers.elect();
    ASSERT_OK(io::sleep_for(1s));
    primary.crash();
    keepers.restart(0);
    io::Machine& standby = simulation.add_machine("standby", 1);
    simulation.network().slow_down(standby.name(), {1ms, 10ms});
    standby.run([&] {
      Registry registry(standby, {{"etcd", 2379}}, keepers.cluster);
      Watcher watcher(standby, registry, "/roster.json", {});
      Election::Options options{"standby", keepers.cluster};
      for (size_t index = 0; index < 3; ++index) options.storage_nodes.push_back(keepers.node(index).address);
      Election election(standby, options, registry, watcher);
      io::TaskGroup waiting(standby);
      waiting.spawn([&] { EXPECT_OK(election.wait_for_turn()); });
      EXPECT_OK(waiting.join_until(io::after(6s)));
    });
  });
}

}  // namespace
}  // namespace spillway::cluster
