// Commits to leaves that are not in the cache, and the readers that come for those leaves straight
// afterwards.
#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>

#include "io/real/environment.h"
#include "io/testing/temporary_directory.h"
#include "txn/testing/memory_nodes.h"
#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

class AbsentLeaves : public Story {
 protected:
  static constexpr uint64_t row_count = 6000;
  static TestOptions options() { return {.frames = 32}; }

  // Scattered keys are loaded with room to grow.
  static std::string key(uint64_t number) { return key_of(number) + "-account"; }

  void load() {
    for (uint64_t first = 0; first < row_count; first += 200) {
      Rows rows;
      for (uint64_t number = first; number < first + 200; ++number) rows[key(number)] = std::string(300, 'a');
      commit_rows(rows);
      expected.merge(rows);
    }
    evict();
  }

  void evict() {
    ASSERT_OK(io::sleep_for(10ms));
    committed_rows();
  }

  uint64_t pages_read_by(absl::FunctionRef<void()> work) {
    const uint64_t before = database().storage().pages_read();
    work();
    return database().storage().pages_read() - before;
  }

  void expect_rows_now_and_after_a_crash() {
    EXPECT_TRUE(committed_rows() == expected);
    database().crash();
    database().recover();
    EXPECT_TRUE(committed_rows() == expected);
  }

  Rows expected;
};

TEST_F(AbsentLeaves, TakeACommitOfMoreLeavesThanTheCacheHasWithoutBeingFetched) {
  tell(options(), [&] {
    load();
    {
      const Rows before = expected;
      Client earlier = client();
      earlier.start(Isolation::snapshot).value(key(0));
      Client payroll = client();
      payroll.start();
      for (const char* suffix : {"+", ""}) {
        for (uint64_t number = 0; number < row_count / 2; number += 40) {
          expected[key(number) + suffix] = "paid";
          ASSERT_OK(payroll.put(first_tree, key(number) + suffix, "paid"));
        }
      }
      evict();
      EXPECT_LT(pages_read_by([&] { EXPECT_OK(payroll.commit()); }), 10);  // Some leaves are full.
      EXPECT_GT(database().metric("blind_writes_total"), 40);
      EXPECT_EQ(database().metric("write_set_spills_total"), 0);
      EXPECT_TRUE(earlier.rows() == before);
    }
    expect_rows_now_and_after_a_crash();
  });
}

TEST_F(AbsentLeaves, TakeDerivedEntriesUnreadAlsoIfTheyHoldSomethingElse) {
  tell(options(), [&] {
    load();
    const double blind_writes = database().metric("blind_writes_total");
    const double short_batches = database().metric("short_batches_total");
    const uint64_t pages = pages_read_by([&] {
      Client writer = client();
      writer.start();
      ASSERT_OK(writer.add_derived(first_tree, key(1100) + "+", "new"));
      ASSERT_OK(writer.add_derived(first_tree, key(1300), "was a stray"));
      ASSERT_OK(writer.erase_derived(first_tree, key(1500), std::string(300, 'a')));
      ASSERT_OK(writer.erase_derived(first_tree, key(1700) + "+", "was missing"));
      ASSERT_OK(writer.commit());
    });
    EXPECT_EQ(pages, 0);
    EXPECT_EQ(database().metric("blind_writes_total"), blind_writes + 4);
    EXPECT_EQ(database().metric("short_batches_total"), short_batches + 1);
    expected[key(1100) + "+"] = "new";
    expected[key(1300)] = "was a stray";
    expected.erase(key(1500));
    expect_rows_now_and_after_a_crash();
  });
}

TEST_F(AbsentLeaves, AreStillSplitAndMerged) {
  tell(options(), [&] {
    load();
    const double splits = database().metric("node_splits_total");
    const std::string value(300, 'a');
    for (uint64_t round = 0; round < 50; ++round) {
      Client writer = client();
      writer.start();
      for (uint64_t number = round; number < row_count / 2; number += 50) {
        ASSERT_OK(writer.erase_derived(first_tree, key(number), value));
        expected.erase(key(number));
        ASSERT_OK(writer.add_derived(first_tree, key(row_count / 2 + number) + "+", value));
        expected[key(row_count / 2 + number) + "+"] = value;
      }
      ASSERT_OK(writer.commit());
    }
    let_others_run();
    EXPECT_GT(database().metric("node_splits_total"), splits + 50);
    EXPECT_GT(database().metric("node_merges_total"), 50);
    expect_rows_now_and_after_a_crash();
  });
}

// Batches change rows and an index of them, while readers compare the two through slices and whole pages.
class IndexedRows {
 public:
  static constexpr uint64_t row_count = 3000;

  explicit IndexedRows(TestDatabase& database) : database_(database) {
    Client maker(*database_);
    index_ = must(maker.start().create_tree());
    CHECK_OK(maker.commit());
  }

  void write_a_batch(io::Random& random) {
    std::set<std::string> keys;
    for (uint64_t count = 1 + random.below(80); count > 0; --count)
      keys.insert(key_of(random.below(row_count)));
    Client writer(*database_);
    writer.start();
    Rows written;
    std::string old_value;
    for (const std::string& key : keys) {
      CHECK_OK(writer.lock_key(first_tree, key));
      if (must(writer.get_for_update(first_tree, key, old_value)))
        CHECK_OK(writer.erase_derived(index_, old_value + key, key));
      const std::string& value = written[key] =
          key_of(random.below(1'000'000)) + std::string(random.below(500), 'v');
      CHECK_OK(writer.put(first_tree, key, value));
      CHECK_OK(writer.add_derived(index_, value + key, key));
    }
    CHECK_OK(writer.commit([&] {
      const std::lock_guard guard(latch_);
      for (const auto& [key, value] : written) committed_[key] = value;
    }));
  }

  void check_a_few(io::Random& random) {
    Client reader(*database_);
    reader.start(Isolation::snapshot);
    for (int count = 0; count < 10; ++count) {
      const std::string key = key_of(random.below(row_count));
      if (const std::optional<std::string> value = reader.value(key))
        EXPECT_EQ(reader.value(*value + key, index_), key);
    }
  }

  void run_clients(io::Environment& environment, int batches,
                   absl::FunctionRef<void(int batches_left)> before_batch) {
    io::TaskGroup clients(environment);
    std::atomic<int> batches_left = batches;
    for (int client = 0; client < 3; ++client) {
      clients.spawn([&] {
        io::Random random(environment.random());
        for (int left = --batches_left; left > 0; left = --batches_left) {
          before_batch(left);
          write_a_batch(random);
        }
      });
      clients.spawn([&] {
        io::Random random(environment.random());
        while (batches_left > 0 && io::sleep_for(2ms).ok()) check_a_few(random);
      });
    }
    clients.join();
  }

  void check_all() {
    Rows entries;
    for (const auto& [key, value] : committed_) entries[value + key] = key;
    Client reader(*database_);
    EXPECT_TRUE(reader.start().rows() == committed_);
    EXPECT_TRUE(reader.rows(index_) == entries);
  }

 private:
  TestDatabase& database_;
  TreeId index_{};
  Latch latch_;
  Rows committed_;
};

using RandomBlindWrites = testing::TestWithParam<uint64_t>;

TEST_P(RandomBlindWrites, AreSeenAtOnceAndMakeNoCopyLookStale) {
  io::Simulation simulation(GetParam());
  simulation.run([&] {
    SimulatedMemoryNodes memory(simulation, test_cluster, 2);
    io::Machine& primary = simulation.add_machine("primary", 3);
    io::Random& random = simulation.random();
    primary.run([&] {
      TestDatabase database(primary, {.frames = 24 + random.below(60), .memory_nodes = memory.members()});
      IndexedRows rows(database);
      const bool loses_a_node = GetParam() % 3 == 0;
      rows.run_clients(primary, 200, [&](int batches_left) {
        if (loses_a_node && batches_left == 60) memory.crash_one(random);
      });
      rows.check_all();
      EXPECT_GT(database.metric("blind_writes_total"), 500);
      EXPECT_GT(database.metric("slice_reads_total"), 200);
      // The old holder of a page that is being refilled may rightly be found stale.
      if (!loses_a_node) EXPECT_EQ(database.metric("remote_copies_rejected_total"), 0);
      database.crash();
      database.recover();
      rows.check_all();
    });
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomBlindWrites, testing::Range<uint64_t>(1, 1 + seed_count(6)));

TEST(Threads, SeeEachOthersBlindWrites) {
  const io::TemporaryDirectory directory;
  io::RealEnvironment environment({.workers = 4});
  environment.run([&] {
    const auto node = must(memory::Node::start(environment, {{"127.0.0.1", 0}, test_cluster, 8 * MiB}));
    TestDatabase database(environment, {.frames = 48,
                                        .memory_nodes = {{"memory", node->address(), 8 * MiB}},
                                        .temporary_directory = directory.path()});
    IndexedRows rows(database);
    rows.run_clients(environment, 300, [](int /*batches_left*/) {});
    rows.check_all();
    EXPECT_GT(database.metric("blind_writes_total"), 100);
  });
}

}  // namespace
}  // namespace spillway::txn
