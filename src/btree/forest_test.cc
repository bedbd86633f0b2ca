#include <random>

#include "base/page_reads.h"
#include "base/testing/status_matchers.h"
#include "btree/structure/splitter.h"
#include "btree/testing/test_forest.h"
#include "io/real/environment.h"
#include "io/sim/simulation.h"

namespace spillway::btree {
namespace {

using namespace std::chrono_literals;

std::string key_of(uint64_t number) { return fmt::format("{:012}", number); }

Writes rows(uint64_t first, uint64_t count, const std::optional<std::string>& value) {
  Writes changes;
  for (uint64_t i = first; i < first + count; ++i) changes[key_of(i)] = value;
  return changes;
}

double leaf_fill(TestForest& forest) {
  const TreeSummary summary = must(forest->verify(io::no_deadline));
  return static_cast<double>(summary.leaf_bytes_used) /
         static_cast<double>(summary.leaves * page::page_bytes);
}

void with_forest(size_t frames, absl::FunctionRef<void(TestForest&)> story) {
  io::Simulation simulation(1);
  simulation.run([&] {
    TestForest forest(simulation.environment(), frames);
    story(forest);
  });
}

const std::string row(100, 'r');

TEST(Forest, AscendingInsertsLeaveFullLeaves) {
  with_forest(64, [](TestForest& forest) {
    for (uint64_t i = 0; i < 20000; ++i) ASSERT_OK(forest.apply(first_root, rows(i, 1, row)));
    EXPECT_GT(leaf_fill(forest), 0.97);
  });
}

TEST(Forest, ABatchThatLosesEveryRaceAgainstASplittingLeafIsSentBackAsTooLarge) {
  with_forest(1024, [](TestForest& forest) {
    const std::string large(4000, 'v');
    for (uint64_t i = 0; i < 1200; ++i) ASSERT_OK(forest.apply(first_root, rows(i, 1, large)));
    // Its first row lies beyond a stream of ascending keys, so its leaf is a new one after each split.
    const RootId events = must(forest->create_tree(io::no_deadline));
    const std::string tomorrow = key_of(1'000'000);
    std::vector<std::string> keys;
    for (uint64_t i = 0; i < 1200; i += 4) keys.push_back(key_of(i));
    std::vector<Mutation> batch{{events, tomorrow, row}};
    for (const std::string& key : keys) batch.push_back({first_root, key, row});

    io::TaskGroup traffic(forest.environment());
    uint64_t next_event = 0;
    traffic.spawn([&] {
      for (; next_event < 2000; io::yield()) must(forest.apply(events, rows(next_event++, 1, large)));
    });
    EXPECT_CODE(forest->apply(batch, io::no_deadline), Code::too_large);
    EXPECT_LT(next_event, 200);
    EXPECT_OK(forest->apply(std::span(batch).first(10), io::no_deadline));
    traffic.join();
  });
}

TEST(Forest, PagesAreCountedExactlyOrFromASampleThatReadsNoLeaf) {
  with_forest(256, [](TestForest& forest) {
    const RootId root = must(forest->create_tree(io::no_deadline));
    const uint64_t other_pages = forest->allocated_pages() - 1;
    EXPECT_EQ(must(forest->count_pages(root, io::no_deadline)), 1);
    // Long keys that differ only at their ends make for many inner nodes.
    for (uint64_t i = 0; i < 12000; ++i) {
      ASSERT_OK(
          forest.apply(root, {{std::string(600, 'k') + key_of(i * 7919 % 12000), std::string(1500, 'v')}}));
    }
    const uint64_t pages = forest->allocated_pages() - other_pages;
    EXPECT_EQ(must(forest->count_pages(root, io::no_deadline)), pages);

    const PageReads before = PageReads::current();
    EXPECT_NEAR(must(forest->count_pages(root, io::no_deadline, 16)), pages, pages / 10);
    const PageReads reads = PageReads::current().since(before);
    EXPECT_LT(reads.local_hits + reads.remote_reads + reads.storage_reads, 30);
  });
}

TEST(Forest, SeveralAscendingStreamsLeaveFullLeavesToo) {
  with_forest(64, [](TestForest& forest) {
    for (uint64_t i = 0; i < 40000; ++i) {
      ASSERT_OK(forest.apply(first_root, rows(i % 8 * 1000000 + i, 1, row)));
    }
    EXPECT_GT(leaf_fill(forest), 0.9);
  });
}

TEST(Forest, LargeBatchesInAnyOrderLeaveFullLeavesAndLogEachRowAboutOnce) {
  with_forest(256, [](TestForest& forest) {
    for (const uint64_t batch : {3, 0, 2, 5, 1, 4}) {
      ASSERT_OK(forest.apply(first_root, rows(batch * 8000, 8000, row)));
    }
    EXPECT_GT(leaf_fill(forest), 0.95);
    EXPECT_LT(raw(forest.tail().end()), 48000 * 112 * 5 / 4);
  });
}

TEST(Forest, SplitsAndMergesLogLittleOfRowsThatRepeatThemselves) {
  with_forest(256, [](TestForest& forest) {
    constexpr uint64_t count = 4000;
    const auto log_for_each_row = [&](const std::optional<std::string>& value) {
      const Lsn start = forest.tail().end();
      for (uint64_t i = 0; i < count; ++i)
        EXPECT_OK(forest.apply(first_root, rows(i * 1777 % count, 1, value)));
      return (forest.tail().end() - start) / count;
    };
    // A row takes 134 bytes in a group of its own, and would take some 100 more in the leaves that move.
    EXPECT_LT(log_for_each_row(row), 155);
    const Lsn full = forest.tail().end();
    EXPECT_LT(log_for_each_row(std::nullopt), 155);
    EXPECT_EQ(must(forest.read(first_root, full)).size(), count);
    EXPECT_EQ(must(forest.read(first_root)).size(), 0);
  });
}

TEST(Forest, InsertsAmongLoadedKeysSplitLeavesAtAnEvenRate) {
  with_forest(1024, [](TestForest& forest) {
    constexpr uint64_t loaded = 30000;
    constexpr uint64_t spacing = 1000000;
    Writes load;
    for (uint64_t i = 0; i < loaded; ++i) load[key_of(i * spacing)] = row;
    ASSERT_OK(forest.apply(first_root, load));
    EXPECT_GT(leaf_fill(forest), 0.6);

    // Each round adds a tenth. After a load that filled every leaf, the first would split them all.
    std::mt19937_64 random(1);
    const uint64_t loaded_pages = forest->allocated_pages();
    for (int round = 0; round < 10; ++round) {
      const uint64_t pages = forest->allocated_pages();
      for (uint64_t i = 0; i < loaded / 10; ++i) {
        ASSERT_OK(forest.apply(first_root, rows(random() % (loaded * spacing), 1, row)));
      }
      EXPECT_LT(forest->allocated_pages() - pages, loaded_pages / 5) << "in round " << round;
    }
  });
}

TEST(Forest, ABatchThatOutgrowsThePoolIsRefusedWhole) {
  with_forest(32, [](TestForest& forest) {
    EXPECT_CODE(forest.apply(first_root, rows(0, 8000, row)), Code::too_large);
    EXPECT_TRUE(must(forest.read(first_root)).empty());
  });
}

TEST(Forest, ErasingEverythingShrinksTheTreeAndThePagesAreUsedAgain) {
  with_forest(64, [](TestForest& forest) {
    const uint64_t empty_pages = forest->allocated_pages();
    const std::string padding(1500, 'k');  // Long keys make a tall tree.
    for (const std::optional<std::string>& value : {std::optional(row), std::optional<std::string>()}) {
      for (uint64_t i = 0; i < 3000; ++i) ASSERT_OK(forest.apply(first_root, {{padding + key_of(i), value}}));
      io::sleep_for(1s).ignore();
      ASSERT_OK(forest->verify(io::no_deadline));
    }
    EXPECT_EQ(forest->allocated_pages(), empty_pages);
    EXPECT_EQ(raw(must(forest->create_tree(io::no_deadline))), empty_pages);
  });
}

TEST(Forest, LargeTreesThatGrowSideBySideShareNoBlockOfTheDirectory) {
  with_forest(64, [](TestForest& forest) {
    constexpr uint64_t block_pages = pool::DirectoryOptions().block_pages;
    const std::string large(4000, 'v');
    const RootId other = must(forest->create_tree(io::no_deadline));
    for (uint64_t i = 0; forest->allocated_pages() < 6 * block_pages; i += 4) {
      for (const RootId root : {first_root, other}) ASSERT_OK(forest.apply(root, rows(i, 4, large)));
    }
    const auto tree_of = [&](uint64_t id) {
      return must(forest.pool().pin(PageId{id}, pool::Need::whole(), io::no_deadline)).shared()->root();
    };
    for (uint64_t id = 3 * block_pages; id < 5 * block_pages; ++id)
      ASSERT_EQ(tree_of(id), tree_of(round_down(id, block_pages))) << id;
  });
}

// After a restart both wait for the map, and the split is then given the page that the merge has freed.
TEST(Forest, ASplitWhoseLeafIsMergedAwayMeanwhileTriesAgain) {
  for (io::Duration head_start = 0ms; head_start < 20ms; head_start += 2ms) {
    with_forest(64, [&](TestForest& forest) {
      const std::string large(4000, 'v');
      for (uint64_t i = 0; i < 12; ++i) ASSERT_OK(forest.apply(first_root, rows(i, 1, large)));
      ASSERT_OK(io::sleep_for(1s));
      forest.crash_and_recover();
      ASSERT_OK(forest.read(first_root));
      forest.storage().delay_answers(10ms);

      ASSERT_OK(forest.apply(first_root, rows(6, 5, std::nullopt)));
      ASSERT_OK(io::sleep_for(head_start));
      ASSERT_OK(forest.apply(first_root, rows(12, 8, large)));
      EXPECT_EQ(must(forest.read(first_root)).size(), 15);
      EXPECT_OK(forest->verify(io::no_deadline));
    });
  }
}

TEST(Forest, ACrowdAtOneFullLeafLeavesTheFramesToOthersWhileTheFirstSplitsIt) {
  with_forest(256, [](TestForest& forest) {
    const std::string value(1000, 'v');
    for (uint64_t i = 0; i < 100; ++i) ASSERT_OK(forest.apply(first_root, rows(i, 1, value)));
    // The log fills, so that a split has to wait once it has its frames.
    forest.storage().pause();
    io::TaskGroup tasks(forest.environment());
    std::atomic<bool> is_over = false;
    tasks.spawn([&] {
      for (uint64_t i = 0; !is_over; ++i)
        EXPECT_OK(forest.apply(first_root, rows(0, 5, std::string(1000, static_cast<char>('a' + i % 2)))));
    });
    ASSERT_OK(io::sleep_for(1ms));

    const Writes new_rows = rows(100, 20, value);
    std::vector<Mutation> more_than_fit;
    for (const auto& [key, new_value] : new_rows) more_than_fit.push_back({first_root, key, value});
    Splitter splitter(forest->workshop());
    for (int count = 0; count < 100; ++count)
      tasks.spawn([&] { EXPECT_OK(splitter.make_room(more_than_fit, 0, io::no_deadline)); });
    ASSERT_OK(io::sleep_for(1ms));
    EXPECT_EQ(splitter.splits(), 0);
    EXPECT_OK(forest.pool().reserve_frames(forest.pool().reservable_frames() / 2, io::after(1ms)).status());

    is_over = true;
    forest.storage().resume();
    tasks.join();
    EXPECT_GT(splitter.splits(), 0);
    EXPECT_OK(forest->verify(io::no_deadline));
  });
}

TEST(Forest, ADestructionThatACrashInterruptsCanBeFinished) {
  io::Simulation simulation(1);
  simulation.run([&] {
    TestForest forest(simulation.environment(), 64);
    const uint64_t empty_pages = forest->allocated_pages();
    const RootId root = must(forest->create_tree(io::no_deadline));
    for (uint64_t i = 0; i < 2000; ++i) {
      ASSERT_OK(forest.apply(root, {{std::string(1500, 'k') + key_of(i), row}}));
    }
    const uint64_t full_pages = forest->allocated_pages();
    {
      io::TaskGroup destroyer(simulation.environment());
      destroyer.spawn([&] { forest->destroy_tree(root, io::no_deadline).ignore(); });
      while (forest->allocated_pages() > full_pages / 2) io::yield();
      forest.storage().pause();
    }
    forest.crash_and_recover();
    EXPECT_GT(forest->allocated_pages(), empty_pages + 1);
    EXPECT_LT(forest->allocated_pages(), full_pages);
    EXPECT_OK(forest->verify(io::no_deadline));
    EXPECT_EQ(must(forest->list_trees(io::no_deadline)), (std::vector{first_root, root}));
    ASSERT_OK(forest->destroy_tree(root, io::no_deadline));
    EXPECT_EQ(forest->allocated_pages(), empty_pages);
    EXPECT_OK(forest->verify(io::no_deadline));
  });
}

TEST(Forest, AValidatorSeesWhatChangedAndCanRefuseTheBatch) {
  with_forest(64, [](TestForest& forest) {
    const Lsn snapshot = forest.tail().end();
    ASSERT_OK(forest.apply(first_root, rows(0, 1000, row)));
    TailHistory history(forest.tail());
    size_t changed_keys = 0;
    const Mutation mutation{first_root, "key", "value"};
    const auto validator = [&](Lsn end) {
      CHECK_OK(for_each_changed_key(history, snapshot, end,
                                    [&](RootId, Bytes) { return ++changed_keys, Status(); }));
      return error(Code::conflict, "refused");
    };
    EXPECT_CODE(forest->apply({&mutation, 1}, io::no_deadline, validator), Code::conflict);
    EXPECT_EQ(changed_keys, 1000);
    EXPECT_FALSE(must(forest.read(first_root)).contains("key"));
    EXPECT_TRUE(must(forest->has_changed_since(first_root, key_of(5), snapshot, io::no_deadline)));
    EXPECT_FALSE(must(forest->has_changed_since(first_root, "key", snapshot, io::no_deadline)));
  });
}

TEST(Forest, ASnapshotOlderThanTheHistoryGetsAnErrorAndNoWrongRows) {
  with_forest(64, [](TestForest& forest) {
    const Lsn snapshot = must(forest.apply(first_root, rows(0, 1, row)));
    for (int i = 0; i < 6000; ++i) {
      ASSERT_OK(forest.apply(first_root, rows(0, 1, std::string(2000, "ab"[i % 2]))));
    }
    EXPECT_CODE(forest.read(first_root, snapshot), Code::snapshot_too_old);
  });
}

TEST(Forest, AnOldSnapshotGetsTheRowsOfAMassErasureInBoundedBatches) {
  io::Simulation simulation(1);
  simulation.run([&] {
    TestForest forest(simulation.environment(), 256, 128 * MiB);
    const std::string long_row(2000, 'r');
    constexpr uint64_t count = 8000;
    for (uint64_t i = 0; i < count; i += 100) ASSERT_OK(forest.apply(first_root, rows(i, 100, long_row)));
    const Lsn snapshot = forest.tail().end();
    const Contents before = must(forest.read(first_root));
    for (uint64_t i = 0; i < count; i += 100) ASSERT_OK(forest.apply(first_root, rows(i, 100, std::nullopt)));
    ASSERT_OK(forest.apply(first_root, rows(count / 2, 3, "newer")));
    io::sleep_for(10s).ignore();
    ASSERT_EQ(must(forest->verify(io::no_deadline)).leaves, 1);

    RangeReader reader = forest->range_reader();
    for (const Order order : {Order::ascending, Order::descending}) {
      EXPECT_TRUE(must(forest.read(first_root, snapshot, {}, order)) == before);
      for (reader.start(first_root, {}, order, snapshot); !reader.is_finished();) {
        EXPECT_LE(must(reader.next(1000, io::no_deadline)).size() * long_row.size(), 4 * MiB);
      }
    }
  });
}

TEST(Forest, AnOldSnapshotReadsTheHistoryOfAQueueOnce) {
  with_forest(64, [](TestForest& forest) {
    const Lsn snapshot = must(forest.apply(first_root, rows(0, 300, row)));
    constexpr size_t turns = 20000;
    for (uint64_t i = 0; i < turns; ++i) {
      ASSERT_OK(forest.apply(first_root, {{key_of(i), std::nullopt}, {key_of(i + 300), row}}));
      ASSERT_OK(io::sleep_for(1us));  // For the merger.
    }
    ASSERT_OK(forest.apply(first_root, rows(turns, 300, std::nullopt)));
    ASSERT_OK(io::sleep_for(1s));
    EXPECT_EQ(must(forest.read(first_root, snapshot)).size(), 300);

    std::string value;
    const Lookup root = must(forest->get(first_root, key_of(0), max_lsn, value, io::no_deadline));
    TailHistory history(forest.tail());
    size_t edits = 0;
    const size_t passed = must(
        for_each_edit_since(history, snapshot, root.leaf_version, {}, [&](const page::Edit&) { ++edits; }));
    EXPECT_EQ(edits, 2 * turns + 300);
    EXPECT_LT(passed, 3 * turns);
  });
}

TEST(Forest, TheVersionsOfLeavesCanShowThatKeysAreUnchanged) {
  with_forest(64, [](TestForest& forest) {
    ASSERT_OK(forest.apply(first_root, rows(0, 1000, row)));
    const Lsn snapshot = forest.tail().end();
    ASSERT_OK(forest.apply(first_root, rows(500, 1, "changed")));
    const auto is_unchanged = [&](uint64_t first, uint64_t end) {
      return forest->is_plainly_unchanged(first_root, {key_of(first), key_of(end)}, snapshot);
    };
    EXPECT_TRUE(is_unchanged(0, 200));
    EXPECT_FALSE(is_unchanged(300, 501));
    EXPECT_FALSE(is_unchanged(500, 501));

    for (uint64_t i = 1; i < 30; ++i) ASSERT_OK(forest.apply(first_root, rows(i * 1000, 1000, row)));
    EXPECT_TRUE(is_unchanged(0, 200));  // These leaves have left the cache.
    EXPECT_FALSE(is_unchanged(500, 501));
  });
}

// Writers move money between rows whose sizes keep changing, so that nodes split and merge all the
// time, while readers sum the rows at recent positions.
TEST(Forest, SnapshotsStayConsistentWhileThreadsSplitAndMerge) {
  constexpr uint64_t writers = 4;
  constexpr uint64_t rows_each = 150;
  io::RealEnvironment environment({.workers = 4});
  environment.run([&] {
    TestForest forest(environment, 48, 128 * MiB);
    const auto value_of = [](int balance, size_t padding) {
      return std::to_string(balance) + std::string(padding, ' ');
    };
    ASSERT_OK(forest.apply(first_root, rows(0, writers * rows_each, "0")));
    std::atomic<uint64_t> writers_left = writers;
    const auto write = [&](uint64_t writer) {
      io::Random random(writer);
      std::vector<int> balances(rows_each);
      for (int step = 0; step < 3000; ++step) {
        const size_t padding = step / 500 % 2 == 0 ? random.below(3000) : 0;
        const uint64_t from = random.below(rows_each);
        const uint64_t to = (from + 1 + random.below(rows_each - 1)) % rows_each;
        EXPECT_OK(
            forest.apply(first_root, {{key_of(from * writers + writer), value_of(--balances[from], padding)},
                                      {key_of(to * writers + writer), value_of(++balances[to], padding)}}));
        io::yield();
      }
      --writers_left;
    };
    const auto audit = [&](Order order) {
      do {
        const Contents contents = must(forest.read(first_root, forest.tail().end(), {}, order));
        int sum = 0;
        for (const auto& [key, value] : contents) sum += std::stoi(value);
        ASSERT_EQ(sum, 0);
        ASSERT_EQ(contents.size(), writers * rows_each);
        io::yield();
      } while (writers_left > 0);
    };
    io::TaskGroup tasks(environment);
    for (uint64_t writer = 0; writer < writers; ++writer) {
      tasks.spawn_on(writer, [&, writer] { write(writer); });
    }
    tasks.spawn_on(1, [&] { audit(Order::ascending); });
    tasks.spawn_on(2, [&] { audit(Order::descending); });
    tasks.join();
    EXPECT_OK(forest->verify(io::no_deadline));
  });
}

}  // namespace
}  // namespace spillway::btree
