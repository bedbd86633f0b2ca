#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "cluster.h"
#include "operator.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;

TEST(RemovedPageStore, GetsNoShardsWhenItIsStartedAfterThePlacementHasForgottenIt) {
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Random random(1);
    simulation::Setup setup = simulation::Setup::draw(random);
    setup.keepers = 3;
    setup.page_stores = 0;
    setup.database_nodes = 1;
    Tally tally;
    Bank bank(simulation, setup, tally);
    Cluster cluster(simulation, setup, bank);
    Operator the_operator(simulation, cluster, bank, tally);
    NodeMachine& store = cluster.add_page_store();
    EXPECT_OK(io::sleep_for(5s));
    bank.close();
    the_operator.remove_dead_node(store);
    EXPECT_OK(io::sleep_for(20s));
    ASSERT_OK(the_operator.check_is_idle());
    the_operator.tidy_up();
    EXPECT_OK(io::sleep_for(65s));
    ASSERT_THAT(bank.leader()->page_stores(), testing::SizeIs(3));

    store.start_if_down();
    EXPECT_OK(io::sleep_for(3s));
    EXPECT_THAT(bank.leader()->page_stores(), testing::SizeIs(3));

    // Nor from a primary that has only the orders in the database to tell it of the removal.
    NodeMachine& primary = *cluster.primary();
    primary.crash();
    primary.machine().disk().wipe();
    primary.start_if_down();
    EXPECT_OK(io::sleep_for(5s));
    ASSERT_NE(bank.leader(), nullptr);
    EXPECT_THAT(bank.leader()->page_stores(), testing::SizeIs(3));

    cluster.add_page_store();
    EXPECT_OK(io::sleep_for(3s));
    EXPECT_THAT(bank.leader()->page_stores(), testing::SizeIs(4));
  });
}

}  // namespace
}  // namespace spillway::simulation
