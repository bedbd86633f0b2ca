#include "truth.h"

#include <gtest/gtest.h>

#include "base/testing/status_matchers.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;

TEST(OwedService, DamageToADiskAddsNothingToIt) {
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Random random(1);
    simulation::Setup setup = simulation::Setup::draw(random);
    setup.keepers = 3;
    setup.page_stores = 0;
    setup.database_nodes = 2;
    Tally tally;
    Bank bank(simulation, setup, tally);
    Cluster cluster(simulation, setup, bank);
    DiskFaults disks(cluster, setup, random);
    const Truth truth(simulation.network(), setup, cluster, disks);
    ASSERT_OK(io::sleep_for(3s));
    disks.damage();
    Cluster::Nodes keepers = cluster.keepers();
    std::ranges::partition(keepers, [&](const NodeMachine* node) { return disks.is_damaged(*node); });
    ASSERT_TRUE(disks.is_damaged(*keepers[0]));

    simulation.network().cut(cluster.primary()->name(), keepers[1]->name());
    EXPECT_EQ(truth.owed_service(), Service::reads_and_writes);
    keepers[0]->fill_disk();
    EXPECT_NE(truth.owed_service(), Service::reads_and_writes);
  });
}

TEST(OwedService, BeginsWithATakeoverIfOnlyAStandbyHasAMajority) {
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Random random(1);
    simulation::Setup setup = simulation::Setup::draw(random);
    setup.keepers = 3;
    setup.page_stores = 0;
    setup.database_nodes = 2;
    Tally tally;
    Bank bank(simulation, setup, tally);
    Cluster cluster(simulation, setup, bank);
    DiskFaults disks(cluster, setup, random);
    const Truth truth(simulation.network(), setup, cluster, disks);
    ASSERT_OK(io::sleep_for(3s));
    const Cluster::Nodes keepers = cluster.keepers();

    simulation.network().cut(cluster.primary()->name(), keepers[0]->name());
    EXPECT_FALSE(truth.is_takeover_owed());
    keepers[1]->machine().disk().set_hung(true);
    EXPECT_TRUE(truth.is_takeover_owed());
    keepers[2]->fill_disk();
    EXPECT_FALSE(truth.is_takeover_owed());
  });
}

TEST(OwedService, EndsOnlyIfMostKeepersRestartBeforeAnEmptyOneHasItsSeat) {
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Random random(1);
    simulation::Setup setup = simulation::Setup::draw(random);
    setup.keepers = 3;
    setup.page_stores = 0;
    setup.database_nodes = 2;
    Tally tally;
    Bank bank(simulation, setup, tally);
    Cluster cluster(simulation, setup, bank);
    DiskFaults disks(cluster, setup, random);
    const Truth truth(simulation.network(), setup, cluster, disks);
    ASSERT_OK(io::sleep_for(3s));
    disks.wipe().start_if_down();
    EXPECT_NE(truth.owed_service(), Service::none);
    ASSERT_OK(io::sleep_for(3s));

    disks.wipe();
    for (NodeMachine* keeper : cluster.keepers()) keeper->restart();
    ASSERT_OK(io::sleep_for(3s));
    EXPECT_EQ(truth.owed_service(), Service::none);
  });
}

}  // namespace
}  // namespace spillway::simulation
