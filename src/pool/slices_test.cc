// Slices, and the redo that keeps remote copies current.
#include "base/testing/status_matchers.h"
#include "pool/local/pool_state.h"
#include "pool/misses/loader.h"
#include "pool/testing/simulated_pool.h"

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

constexpr PageId cold_page{5};

bool is_resident_slice(SimulatedPool& rig, size_t row) {
  const std::string key = CounterPages::key_of(row);
  const SharedPage page = rig.pool().try_shared(cold_page, Need::key(key));
  return page && page->is_slice();
}

TEST(Slices, ChangingOneRowOfAColdPageMovesLessThanAKilobyte) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    const auto bytes_moved = [&rig] {
      return rig.metric("remote_sent_bytes_total") + rig.metric("remote_received_bytes_total");
    };
    const double before = bytes_moved();
    for (uint64_t id = 100; id < 200; ++id) ASSERT_OK(rig.pages().change(PageId{id}, 3));
    ASSERT_OK(io::sleep_for(20ms));
    EXPECT_LT((bytes_moved() - before) / 100, 1024);
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
  });
}

TEST(Slices, OneForReadingBackwardMustHoldTheEndOfTheRange) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    const std::string keys[] = {CounterPages::key_of(1), CounterPages::key_of(4), CounterPages::key_of(6)};
    ASSERT_OK(rig.pool().pin(cold_page, Need::span_from_end({keys[0], keys[1]}), io::no_deadline));
    EXPECT_TRUE(is_resident_slice(rig, 3));
    EXPECT_TRUE(rig.pool().try_shared(cold_page, Need::span_from_end({"", keys[1]})));
    EXPECT_FALSE(rig.pool().try_shared(cold_page, Need::span_from_end({keys[0], keys[2]})));
  });
}

bool is_resident_whole(SimulatedPool& rig) {
  return static_cast<bool>(rig.pool().try_shared(cold_page, Need::whole()));
}

TEST(Slices, RepeatedMissesFetchTheWholePageOnlyIfSomebodyElseHadUsedIt) {
  const std::string key = CounterPages::key_of(3);
  const auto returns_as_slice = [&](int misses, bool was_used, const Need& need) {
    bool is_slice = false;
    SimulatedPool::run({}, [&](SimulatedPool& rig) {
      for (int miss = 0; miss < misses; ++miss) {
        rig.pool().prefetch(cold_page, Need::key(key));
        ASSERT_OK(io::sleep_for(20ms));
        if (was_used) ASSERT_OK(rig.pages().check(cold_page, 3));
        // A scan pushes it out, and leaves no trace that could hide its own.
        for (uint64_t id = 100; id < 400; ++id) ASSERT_OK(rig.pages().check_whole(PageId{id}, Need::scan()));
      }
      is_slice = must(rig.pool().pin(cold_page, need, io::no_deadline)).shared()->is_slice();
    });
    return is_slice;
  };
  constexpr int enough = Loader::misses_before_whole_page;
  EXPECT_FALSE(returns_as_slice(enough, true, Need::key(key)));
  EXPECT_TRUE(returns_as_slice(enough - 1, true, Need::key(key)));
  EXPECT_TRUE(returns_as_slice(enough, true, Need::key(key).again()));
  EXPECT_TRUE(returns_as_slice(enough, false, Need::key(key)));
}

TEST(Slices, MissesOnOtherRowsReplaceTheSliceUntilThePageHasShownItselfHot) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    size_t row = 0;
    ASSERT_OK(rig.pages().check(cold_page, row));
    while (++row < Loader::misses_before_whole_page) {
      ASSERT_OK(rig.pages().check(cold_page, row));
      EXPECT_TRUE(is_resident_slice(rig, row));
      EXPECT_FALSE(is_resident_slice(rig, row - 1));
    }
    ASSERT_OK(rig.pages().check(cold_page, row));
    EXPECT_TRUE(is_resident_whole(rig));
  });
}

TEST(Slices, AnotherKeyWidensTheSliceAndKeepsItsChanges) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.pages().change(cold_page, 3));
    ASSERT_OK(io::sleep_for(20ms));
    rig.storage().pause();
    ASSERT_OK(rig.pages().change(cold_page, 3));
    ASSERT_TRUE(is_resident_slice(rig, 3));

    // The node's copy has the first change, but not the second.
    ASSERT_OK(rig.pages().change(cold_page, 5));
    ASSERT_OK(rig.pages().change(cold_page, 2));
    for (size_t row = 1; row <= 6; ++row) EXPECT_EQ(is_resident_slice(rig, row), row >= 2 && row <= 5) << row;
    for (size_t row = 2; row <= 5; ++row) EXPECT_OK(rig.pages().check(cold_page, row));
    EXPECT_OK(rig.pages().check_whole(cold_page));
    EXPECT_EQ(rig.statistics().storage_reads, 0);
  });
}

TEST(Slices, AChangedSliceWhoseNodeHasDiedIsWidenedFromStorage) {
  SimulatedPool::run({.memory_nodes = 1}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.pages().change(cold_page, 3));
    ASSERT_OK(io::sleep_for(20ms));
    rig.kill_node(0);
    rig.storage().pause();
    ASSERT_OK(rig.pages().change(cold_page, 3));
    ASSERT_TRUE(is_resident_slice(rig, 3));

    // Storage no longer has the version that the slice was cut from, and not yet its newest.
    io::TaskGroup log(rig.primary());
    log.spawn([&rig] {
      io::sleep_for(50ms).ignore();
      rig.storage().resume();
    });
    EXPECT_OK(rig.pages().check_whole(cold_page));
  });
}

TEST(Slices, StoragesLateAnswerToAWideningDoesNotFailALaterFetch) {
  SimulatedPool::run({.memory_nodes = 1}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.pages().check(cold_page, 3));
    ASSERT_OK(io::sleep_for(20ms));
    rig.storage().pause();
    ASSERT_OK(rig.pages().change(cold_page, 3));
    ASSERT_TRUE(is_resident_slice(rig, 3));

    // The node is late, so storage is asked too, for the version before the change. The node is first.
    rig.storage().delay_answers(2s);
    rig.machine(0).pause();
    rig.pool().prefetch(cold_page, Need::whole());
    ASSERT_OK(io::sleep_for(100ms));
    ASSERT_EQ(rig.metric("raced_reads_total"), 1);
    rig.machine(0).resume();
    ASSERT_OK(rig.pages().check_whole(cold_page));
    rig.storage().resume();
    ASSERT_OK(io::sleep_for(500ms));

    // The page leaves, and is wanted from storage again before that answer has come.
    for (uint64_t first = 100; first < 400; first += 30) {
      for (uint64_t count = 0; count < 150; ++count)
        ASSERT_OK(rig.pages().check_whole(PageId{first + count % 30}));
    }
    ASSERT_FALSE(rig.pool().try_shared(cold_page, Need::whole()));
    ASSERT_EQ(rig.statistics().storage_reads, 0);
    rig.kill_node(0);
    EXPECT_OK(rig.pages().check_whole(cold_page));
  });
}

TEST(Slices, ACrowdThatWantsMoreOfEverySliceInTheCacheIsServed) {
  for (const bool has_lost_its_node : {false, true}) {
    SimulatedPool::run({.frames = 16, .memory_nodes = 1}, [&](SimulatedPool& rig) {
      io::TaskGroup crowd(rig.primary());
      const std::string key = CounterPages::key_of(3);
      std::vector<PinnedPage> slices;
      for (uint64_t id = 100; id < 116; ++id) {
        slices.push_back(must(rig.pool().pin(PageId{id}, Need::key(key), io::no_deadline)));
        ASSERT_TRUE(slices.back().shared()->is_slice());
      }
      if (has_lost_its_node) rig.kill_node(0);
      for (const PinnedPage& slice : slices) {
        crowd.spawn(
            [&rig, id = slice.id()] { EXPECT_OK(rig.pool().pin(id, Need::whole(), io::after(10s))); });
      }
      io::yield();
      slices.clear();
      crowd.join();
    });
  }
}

TEST(Slices, APageThatIsCreatedWhileItsSliceIsOnTheWayCanStillBeRead) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    rig.pool().prefetch(cold_page, Need::key("b"));
    ASSERT_OK(rig.pool().create(cold_page, io::no_deadline));
    EXPECT_OK(rig.pages().check_whole(cold_page));
  });
}

uint64_t misses(const SimulatedPool& rig) {
  return rig.statistics().remote_reads + rig.statistics().storage_reads;
}

TEST(SmallFrames, HotRowsOfTenTimesAsManyPagesAsThereAreFramesOutlastAScan) {
  SimulatedPool::run({.frames = 64, .pages = 2000}, [](SimulatedPool& rig) {
    const auto read_hot_rows = [&rig] {
      for (uint64_t id = 0; id < 640; ++id) ASSERT_OK(rig.pages().check(PageId{id}, id % 32));
    };
    read_hot_rows();
    for (uint64_t id = 640; id < 700; ++id) ASSERT_OK(rig.pages().check(PageId{id}, 0));
    const uint64_t first_misses = misses(rig);
    read_hot_rows();
    EXPECT_EQ(misses(rig), first_misses);
    for (uint64_t id = 640; id < 2000; ++id) ASSERT_OK(rig.pages().check_whole(PageId{id}, Need::scan()));
    const uint64_t before = misses(rig);
    read_hot_rows();
    EXPECT_EQ(misses(rig), before);
  });
}

TEST(SmallFrames, AMissOnAnotherRowMuchLaterReplacesTheSliceUnlessThatIsPinned) {
  for (const bool is_pinned : {false, true}) {
    SimulatedPool::run({}, [&](SimulatedPool& rig) {
      ASSERT_OK(rig.pages().change(cold_page, 3));
      const std::string key = CounterPages::key_of(3);
      PinnedPage pin = must(rig.pool().pin(cold_page, Need::key(key), io::no_deadline));
      if (!is_pinned) pin.release();
      for (uint64_t id = 100; id < 130; ++id) ASSERT_OK(rig.pages().check(PageId{id}, 0));
      ASSERT_OK(io::sleep_for(20ms));
      ASSERT_TRUE(is_resident_slice(rig, 3));

      ASSERT_OK(rig.pages().check(cold_page, 9));
      EXPECT_TRUE(is_resident_slice(rig, 9));
      EXPECT_EQ(static_cast<bool>(rig.pool().try_shared(cold_page, Need::key(key))), is_pinned);
      EXPECT_OK(rig.pages().check_whole(cold_page));
    });
  }
}

TEST(SmallFrames, ASliceThatNobodyHasReadYetMakesNoWayForAnother) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    const std::string key = CounterPages::key_of(3);
    rig.pool().prefetch(cold_page, Need::key(key));
    for (uint64_t id = 100; id < 130; ++id) ASSERT_OK(rig.pages().check(PageId{id}, 0));
    ASSERT_OK(rig.pages().check(cold_page, 9));
    EXPECT_TRUE(is_resident_slice(rig, 3));
  });
}

TEST(SmallFrames, ASliceThatNobodyHasReadYetStaysForOneMoreLap) {
  const auto misses_until_it_leaves = [](bool is_read) {
    uint64_t count = 0;
    SimulatedPool::run({.frames = 16, .pages = 3000, .node_pages = 2048}, [&](SimulatedPool& rig) {
      const std::string key = CounterPages::key_of(3);
      rig.pool().prefetch(cold_page, Need::key(key));
      ASSERT_OK(io::sleep_for(20ms));
      if (is_read) ASSERT_OK(rig.pages().check(cold_page, 3));
      const Residence& residence = rig.pool().state()->directory[cold_page].residence;
      while (residence.is_resident() && count < 2900) ASSERT_OK(rig.pages().check(PageId{100 + count++}, 0));
    });
    return count;
  };
  EXPECT_GT(misses_until_it_leaves(false), misses_until_it_leaves(true) * 3 / 2);
  EXPECT_LT(misses_until_it_leaves(false), misses_until_it_leaves(true) * 3);
}

TEST(SmallFrames, NoSliceLeavesBeforeItsRedoIsDurableHoweverFullTheSlabsAre) {
  SimulatedPool::run({.frames = 16, .pages = 1000}, [](SimulatedPool& rig) {
    rig.storage().pause();
    uint64_t changed = 0;
    while (changed < 1000 && rig.pages().change(PageId{changed}, 0).ok()) ++changed;
    EXPECT_GT(changed, 300);
    EXPECT_LT(changed, 1000);
    const uint64_t before = misses(rig);
    for (uint64_t id = 0; id < changed; ++id) ASSERT_OK(rig.pages().check(PageId{id}, 0));
    EXPECT_EQ(misses(rig), before);
    rig.storage().resume();
    EXPECT_OK(rig.pages().check_all());
  });
}

TEST(SmallFrames, ASliceMovesWhenItGrowsAndWhenItsPageIsFormatted) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    const auto extent = [&rig] {
      return rig.pool().try_shared(cold_page, Need::key(CounterPages::key_of(3)))->extent();
    };
    for (int change = 0; change < 2; ++change) ASSERT_OK(rig.pages().change(cold_page, 3));  // It is erased.
    ASSERT_OK(io::sleep_for(20ms));
    rig.take_over();
    ASSERT_OK(rig.pages().check(cold_page, 3));
    ASSERT_OK(rig.pages().check(cold_page + 1, 3));  // Its neighbour in the slab.
    const size_t empty_extent = extent();
    ASSERT_OK(rig.pages().change(cold_page, 3));
    EXPECT_GT(extent(), empty_extent);
    EXPECT_LT(extent(), page::page_bytes / 8);
    ASSERT_OK(rig.pages().format(cold_page));
    EXPECT_EQ(extent(), page::page_bytes);
    EXPECT_OK(rig.pages().check_all());
  });
}

TEST(Arrivals, OneWaitLastsUntilAllPagesHaveComeOrTheirNodeIsLate) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    const std::string key = CounterPages::key_of(3);
    const auto fetch_and_wait = [&](uint64_t first) {
      Arrivals arrivals;
      std::vector<PageFetch> fetches;
      for (uint64_t id = first; id < first + 40; ++id)
        fetches.push_back({PageId{id}, Need::key(key), {}, &arrivals});
      rig.pool().prefetch(fetches);
      EXPECT_OK(arrivals.wait(io::after(200ms)));
      return std::ranges::count_if(fetches, [&](const PageFetch& fetch) {
        return fetch.is_missing && rig.pool().try_shared(fetch.id, fetch.need);
      });
    };
    EXPECT_EQ(fetch_and_wait(100), 40);
    rig.machine(0).pause();
    EXPECT_GT(fetch_and_wait(200), 20);
  });
}

TEST(Forwarding, ANewPrimaryFindsCurrentCopiesEvenOfPagesThatNeverLeftTheOldOne) {
  SimulatedPool::run({.refill_pages_per_second = 0}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.work_for(300ms));
    ASSERT_OK(io::sleep_for(20ms));
    rig.take_over();
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
  });
}

TEST(Forwarding, RedoThatATakeoverCutsHasNotReachedTheMemoryNodes) {
  SimulatedPool::run({.refill_pages_per_second = 0}, [](SimulatedPool& rig) {
    const CounterPages durable_state = rig.pages();
    rig.storage().pause();
    for (uint64_t id = 0; id < 20; ++id) ASSERT_OK(rig.pages().change(PageId{id}, 0));
    ASSERT_OK(io::sleep_for(100ms));
    rig.pages() = durable_state;
    rig.take_over_at_once();

    // The same LSNs now stand for other changes.
    for (uint64_t id = 0; id < 20; ++id) ASSERT_OK(rig.pages().change(PageId{id}, 1));
    EXPECT_EQ(rig.storage_reads_to_check_all() + rig.storage_reads_to_check_all(), 0);
    EXPECT_EQ(rig.statistics().remote_copies_rejected, 0);
  });
}

}  // namespace
}  // namespace spillway::pool
