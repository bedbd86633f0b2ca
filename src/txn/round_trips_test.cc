// Short transactions on cold leaves wait for pages once, and then never with their rows locked.
#include "txn/testing/memory_nodes.h"
#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t loaded_rows = 6000;

// A leaf holds about 50 of the rows, and the cache has whole only the leaves that were loaded last.
void tell_on_cold_leaves(absl::FunctionRef<void(TestDatabase&, io::Machine&)> story) {
  io::Simulation simulation(1);
  simulation.run([&] {
    const SimulatedMemoryNodes memory(simulation, test_cluster, 2);
    io::Machine& primary = simulation.add_machine("primary");
    primary.run([&] {
      TestDatabase database(primary, {.frames = 32, .memory_nodes = memory.members()});
      for (uint64_t first = 0; first < loaded_rows; first += 200) {
        Client loader(*database);
        ASSERT_OK(loader.start().put_all(numbered_rows(first, 200, 300)));
        ASSERT_OK(loader.commit());
      }
      ASSERT_OK(io::sleep_for(100ms));
      story(database, primary);
    });
  });
}

double fetches_of(const TestDatabase& database) { return database.metric("remote_reads_total"); }

TEST(RoundTrips, TwoClientsThatMeetInALeafEachGetTheirRowAtOnce) {
  tell_on_cold_leaves([](TestDatabase& database, io::Machine& primary) {
    io::TaskGroup clients(primary);
    for (const uint64_t number : {1010, 1012}) {
      clients.spawn([&, number] {
        const std::string key = key_of(number);
        Client client(*database);
        client.start().fetch(std::array{TreeKey{first_tree, key}});
        client.rollback();
        const io::Instant fetched_at = io::now();
        std::string value;
        EXPECT_TRUE(must(client.start().get_for_update(first_tree, key, value)));
        ASSERT_OK(client.put(first_tree, key, std::string(300, 'n')));
        EXPECT_EQ(io::now(), fetched_at);
        ASSERT_OK(client.commit());
      });
    }
    clients.join();
    EXPECT_EQ(fetches_of(database), 2);
    EXPECT_EQ(Client(*database).start().value(key_of(1012)), std::string(300, 'n'));
  });
}

TEST(RoundTrips, AShortRangeThatStraddlesTwoLeavesFetchesBothAhead) {
  tell_on_cold_leaves([](TestDatabase& database, io::Machine&) {
    constexpr uint64_t ranges = 30;
    // The ranges lie in different leaves, and at different places in them.
    for (uint64_t first = 0; first < ranges * 130; first += 130) {
      const std::string lower = key_of(first);
      const std::string upper = key_of(first + 12);
      Client client(*database);
      client.start().prefetch_scan(first_tree, {lower, upper});
      ASSERT_OK(io::sleep_for(20ms));
      const double fetched_ahead = fetches_of(database);
      EXPECT_EQ(must(read_all(client.scan(first_tree, {lower, upper}))).size(), 12);
      EXPECT_EQ(fetches_of(database), fetched_ahead);
    }
    EXPECT_GT(fetches_of(database), ranges);
  });
}

TEST(RoundTrips, AColdLeafIsSplitBeforeTheInsertThatWouldNotFit) {
  tell_on_cold_leaves([](TestDatabase& database, io::Machine&) {
    io::Random random(1);
    Rows expected = numbered_rows(0, loaded_rows, 300);
    int splits_in_commits = 0;
    const auto insert_at_random = [&](int count) {
      for (int i = 0; i < count; ++i) {
        const std::string key = fmt::format("{} {:016x}", key_of(random.below(loaded_rows)), random.next());
        const double splits = database.metric("node_splits_total");
        Client client(*database, Confirmation::deferred);
        ASSERT_OK(client.start().insert(first_tree, key, expected[key] = std::string(1000, 'n')));
        ASSERT_OK(client.commit());
        splits_in_commits += database.metric("node_splits_total") > splits ? 1 : 0;
        ASSERT_OK(io::sleep_for(5ms));
      }
    };
    insert_at_random(800);  // The load has left the leaves full.
    splits_in_commits = 0;
    const double splits_before = database.metric("node_splits_total");
    insert_at_random(1000);
    EXPECT_LT(splits_in_commits, (database.metric("node_splits_total") - splits_before) / 3);
    EXPECT_TRUE(Client(*database).start().rows() == expected);
  });
}

}  // namespace
}  // namespace spillway::txn
