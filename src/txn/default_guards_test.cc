// What a program gets from the library without setting any option.
#include "spillway/database.h"
#include "spillway/transaction.h"
#include "storage/testing/cluster.h"
#include "txn/testing/memory_nodes.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

TEST(DefaultGuards, NoMemoryNodeGetsAPageOfTheFirstTree) {
  io::Simulation simulation(1);
  simulation.run([&] {
    const storage::TestCluster storage(simulation.environment(), "/storage", {.host = "test"});
    const SimulatedMemoryNodes memory(simulation, storage.id(), 1);
    const DatabaseOptions options{.cluster = storage.id(),
                                  .storage_nodes = storage.addresses(),
                                  .memory_nodes = memory.members(),
                                  .local_cache_bytes = 1 * MiB,
                                  .temporary_directory = "/storage"};
    const auto database = must(Database::open(simulation.environment(), options, io::after(60s)));
    Transaction writer(*database);
    const auto pages_held_after_filling = [&](TreeId tree) {
      for (int row = 0; row < 1500; ++row) {
        CHECK_OK(writer.begin({}));
        CHECK_OK(writer.put(tree, fmt::format("{:04}", row), std::string(1500, 'x')));
        CHECK_OK(writer.commit());
      }
      CHECK_OK(io::sleep_for(5s));
      return database->memory_nodes().front().held_pages;
    };
    EXPECT_LT(pages_held_after_filling(first_tree), 5);  // The allocator's pages may be there.

    CHECK_OK(writer.begin({}));
    const TreeId other = must(writer.create_tree());
    CHECK_OK(writer.commit());
    EXPECT_GT(pages_held_after_filling(other), 50);
  });
}

TEST(DefaultGuards, NoPageStoreJoinsBeforeTheCallerHasSaidWhichAreBarred) {
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Environment& environment = simulation.environment();
    const storage::TestCluster storage(environment, "/storage", {.host = "test"});
    const DatabaseOptions options{
        .cluster = storage.id(), .storage_nodes = storage.addresses(), .temporary_directory = "/storage"};
    const auto database = must(Database::open(environment, options, io::after(60s)));
    const auto store = must(storage::Node::start(environment, {.cluster = storage.id(),
                                                               .listen = {"test", 9000},
                                                               .directory = "/store",
                                                               .keepers = storage.addresses()}));
    CHECK_OK(io::sleep_for(20s));
    EXPECT_TRUE(database->page_stores().empty());

    database->bar_page_stores({});
    CHECK_OK(io::sleep_for(20s));
    EXPECT_EQ(database->page_stores().size(), storage.addresses().size() + 1);
  });
}

}  // namespace
}  // namespace spillway::txn
