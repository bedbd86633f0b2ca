// The pool when nothing fails.
#include "pool/buffer_pool.h"

#include "base/testing/status_matchers.h"
#include "io/tasks/priority.h"
#include "pool/testing/simulated_pool.h"

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

uint64_t misses(const SimulatedPool& rig) {
  return rig.statistics().remote_reads + rig.statistics().storage_reads;
}

void change_a_page_in_every_frame(SimulatedPool& rig) {
  for (uint64_t id = 0; id < SimulatedPool::Options().frames; ++id) {
    ASSERT_OK(rig.pages().check_whole(PageId{id}));
    ASSERT_OK(rig.pages().change(PageId{id}, 0));
  }
}

TEST(BufferPool, WorksFromStorageAlone) {
  SimulatedPool::run({.memory_nodes = 0}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.work_for(1s));
    EXPECT_GT(rig.storage_reads_to_check_all(), 300);
  });
}

TEST(BufferPool, LoadedAndChangedPagesComeBackFromMemoryNodes) {
  SimulatedPool::run({.refill_pages_per_second = 0}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.work_for(1s));
    ASSERT_OK(rig.pages().check_all());
    EXPECT_GT(rig.statistics().remote_reads, 2000);
    EXPECT_EQ(rig.statistics().storage_reads, 0);
    EXPECT_EQ(rig.statistics().remote_copies_rejected, 0);
  });
}

TEST(BufferPool, APageWhoseCopyIsCurrentIsNotSentAgain) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.work_for(200ms));
    const double parked = rig.metric("parked_pages_total");
    const uint64_t evictions = rig.statistics().evictions;
    ASSERT_OK(rig.pages().check_all());
    EXPECT_GT(rig.statistics().evictions, evictions + 300);
    EXPECT_EQ(rig.metric("parked_pages_total"), parked);
  });
}

TEST(BufferPool, APageDoesNotLeaveBeforeItsRedoIsDurable) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    rig.storage().pause();
    change_a_page_in_every_frame(rig);
    EXPECT_CODE(rig.pool().pin(PageId{100}, Need::whole(), io::after(100ms)), Code::timed_out);
    rig.storage().resume();
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
  });
}

TEST(BufferPool, TheWaitForAFrameOutlastsAStallOfTheLogButNotAnOutage) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    const io::Instant lease_end = io::after(1s);
    rig.storage().end_leases_at(lease_end);
    rig.take_over();
    rig.storage().pause();
    change_a_page_in_every_frame(rig);
    EXPECT_CODE(rig.pool().pin(PageId{100}, Need::whole(), lease_end + 400ms), Code::timed_out);
    EXPECT_CODE(rig.pool().pin(PageId{100}, Need::whole(), lease_end + 1s), Code::unavailable);
  });
}

TEST(BufferPool, NorALogThatStandsStillAlthoughTheLeaseHolds) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    rig.storage().pause();
    change_a_page_in_every_frame(rig);
    rig.storage().tail().set_space_limit({no_lsn, Code::unavailable, "the disks hang"});
    EXPECT_CODE(rig.pool().pin(PageId{100}, Need::whole(), io::after(400ms)), Code::timed_out);
    const Status waited = rig.pool().pin(PageId{100}, Need::whole(), io::after(1s)).status();
    EXPECT_CODE(waited, Code::unavailable);
    EXPECT_NE(waited.message().find("the disks hang"), std::string_view::npos);
  });
}

TEST(BufferPool, OneFrameAmongManyThatArePinnedIsEnoughForAMiss) {
  SimulatedPool::run({.frames = 256, .refill_pages_per_second = 0}, [](SimulatedPool& rig) {
    std::vector<PinnedPage> pins;
    for (uint64_t id = 0; id < 255; ++id) {
      pins.push_back(must(rig.pool().pin(PageId{id}, Need::whole(), io::after(1s))));
    }
    for (uint64_t id = 255; id < 400; ++id) {
      ASSERT_OK(rig.pool().pin(PageId{id}, Need::whole(), io::after(50ms)));
    }
  });
}

TEST(BufferPool, APageThatWasNeverFormattedIsNotFound) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    EXPECT_CODE(rig.pool().pin(PageId{5000}, Need::whole(), io::no_deadline), Code::not_found);
    ASSERT_OK(rig.pool().create(PageId{5000}, io::no_deadline));
    EXPECT_CODE(rig.pool().pin(PageId{5000}, Need::whole(), io::no_deadline), Code::not_found);
  });
}

TEST(BufferPool, CreatingAPageFetchesNothingAndLosesNothing) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.pool().create(PageId{1}, io::no_deadline));
    ASSERT_OK(rig.pool().create(PageId{200}, io::no_deadline));
    EXPECT_EQ(misses(rig), 0);
    EXPECT_OK(rig.pages().check_all());
  });
}

TEST(BufferPool, APageThatIsFormattedAndEvictedDuringItsPrefetchIsNotUndone) {
  SimulatedPool::run({.memory_nodes = 1}, [](SimulatedPool& rig) {
    rig.simulation().network().slow_down("memory-0", {5ms, 5ms});
    rig.pool().prefetch(PageId{3}, Need::whole());
    ASSERT_OK(rig.pages().format(PageId{3}));
    for (uint64_t id = 100; id < 200; ++id) ASSERT_OK(rig.pages().format(PageId{id}));
    EXPECT_OK(rig.pages().check_whole(PageId{3}));
  });
}

TEST(BufferPool, MissesOfDifferentTasksShareMessagesAndMissesOfOnePageShareAFetch) {
  SimulatedPool::run({.frames = 128, .memory_nodes = 1}, [](SimulatedPool& rig) {
    const double requests = rig.metric("remote_requests_total");
    io::TaskGroup clients(rig.primary());
    for (uint64_t client = 0; client < 60; ++client) {
      clients.spawn([&rig, client] { EXPECT_OK(rig.pages().check_whole(PageId{client / 2})); });
    }
    clients.join();
    EXPECT_EQ(misses(rig), 30);
    EXPECT_LE(rig.metric("remote_requests_total") - requests, 5);
  });
}

TEST(BufferPool, PagesThatWereReadAheadAreThereWithoutWaiting) {
  SimulatedPool::run({.frames = 128}, [](SimulatedPool& rig) {
    const std::vector<PageId> ids{PageId{9}, PageId{3}, PageId{70}};
    rig.pool().prefetch(ids);
    ASSERT_OK(io::sleep_for(5ms));
    for (const PageId id : ids) EXPECT_TRUE(rig.pool().try_shared(id, Need::scan()));
    EXPECT_FALSE(rig.pool().try_shared(PageId{71}));
  });
}

TEST(BufferPool, NeitherAScanNorAStreamOfColdMissesDisplacesTheHotPages) {
  SimulatedPool::run({.frames = 64, .pages = 1000}, [](SimulatedPool& rig) {
    const auto use_hot_pages = [&rig] {
      for (uint64_t id = 0; id < 30; ++id) ASSERT_OK(rig.pages().check_whole(PageId{id}));
    };
    for (int round = 0; round < 10; ++round) use_hot_pages();
    ASSERT_OK(rig.pages().check_all());
    for (uint64_t id = 30; id < 900; ++id) ASSERT_OK(rig.pages().change(PageId{id}, 0));
    const uint64_t before = misses(rig);
    use_hot_pages();
    EXPECT_EQ(misses(rig), before);
  });
}

TEST(BufferPool, FullNodesTakeANewHotSetAndKeepItThroughAScanAndColdMisses) {
  SimulatedPool::run({.pages = 1000, .node_pages = 100}, [](SimulatedPool& rig) {
    const auto read = [&rig](uint64_t first, uint64_t end, const Need& need) {
      for (uint64_t id = first; id < end; ++id) EXPECT_OK(rig.pages().check_whole(PageId{id}, need));
    };
    for (int round = 0; round < 20; ++round) read(0, 100, Need::whole());
    const double parked = rig.metric("parked_pages_total");
    for (int round = 0; round < 5; ++round) read(100, 160, Need::scan());
    read(160, 1000, Need::whole());
    EXPECT_EQ(rig.metric("parked_pages_total"), parked);
    const uint64_t storage_reads = rig.statistics().storage_reads;
    read(0, 100, Need::whole());
    // A node may have given up a page earlier, while that was in the local cache and nobody fetched it.
    EXPECT_LE(rig.statistics().storage_reads, storage_reads + 5);
  });
}

TEST(BufferPool, LongWorkThatUsesEachPageOftenDoesNotDisplaceTheHotPages) {
  SimulatedPool::run({.frames = 64, .pages = 1000}, [](SimulatedPool& rig) {
    const auto use_each_ten_times = [&rig](uint64_t first, uint64_t end) {
      for (uint64_t use = 10 * first; use < 10 * end; ++use)
        ASSERT_OK(rig.pages().check_whole(PageId{use / 10}));
    };
    use_each_ten_times(0, 30);
    {
      const io::BackgroundScope long_work;
      use_each_ten_times(30, 900);
    }
    const uint64_t before = misses(rig);
    use_each_ten_times(0, 30);
    EXPECT_EQ(misses(rig), before);
  });
}

TEST(BufferPool, PagesThatWereReadAheadOutlastAStreamOfMissesUntilTheyAreRead) {
  SimulatedPool::run({.frames = 64, .pages = 1000}, [](SimulatedPool& rig) {
    const auto miss = [&rig](uint64_t first) {
      for (uint64_t id = first; id < first + 300; ++id) ASSERT_OK(rig.pages().check_whole(PageId{id}));
    };
    const std::vector<PageId> ids{PageId{9}, PageId{3}, PageId{70}};
    rig.pool().prefetch(ids);
    miss(100);
    for (const PageId id : ids) EXPECT_TRUE(rig.pool().try_shared(id, Need::scan()));
    miss(400);
    for (const PageId id : ids) EXPECT_FALSE(rig.pool().try_shared(id, Need::scan()));
  });
}

TEST(BufferPool, AMissFindsFewPagesOfScansAheadOfItEvenIfAScanHasAskedForTheSamePage) {
  SimulatedPool::run({.frames = 512, .pages = 2000, .memory_nodes = 1, .node_pages = 2048},
                     [](SimulatedPool& rig) {
                       for (uint64_t id = 0; id < 400; ++id) rig.pool().prefetch(PageId{id}, Need::scan());
                       ASSERT_OK(rig.pages().check(PageId{399}, 0));
                       EXPECT_LE(misses(rig), 40);
                       ASSERT_OK(rig.pages().check(PageId{400}, 0));
                       EXPECT_LE(misses(rig), 120);
                       ASSERT_OK(io::sleep_for(100ms));
                       EXPECT_EQ(rig.statistics().remote_reads, 401);
                     });
}

TEST(BufferPool, ANewHotSetReplacesTheOldOne) {
  SimulatedPool::run({.frames = 64}, [](SimulatedPool& rig) {
    const auto misses_in_rounds = [&rig](uint64_t first, int rounds) {
      const uint64_t before = misses(rig);
      for (int i = 0; i < rounds * 40; ++i) {
        EXPECT_OK(rig.pages().check(PageId{first + rig.simulation().random().below(40)}, i % 32));
      }
      return misses(rig) - before;
    };
    misses_in_rounds(0, 30);
    misses_in_rounds(100, 30);
    EXPECT_LT(misses_in_rounds(100, 10), 5);
  });
}

TEST(BufferPool, PagesStayLongerOnProbationWhileManyTasksAreAtWork) {
  SimulatedPool::run({.frames = 256, .pages = 4000}, [](SimulatedPool& rig) {
    for (int round = 0; round < 10; ++round) {
      for (uint64_t id = 0; id < 200; ++id) ASSERT_OK(rig.pages().check_whole(PageId{id}));
    }
    const auto miss_until = [&rig](io::Instant end) {
      while (io::now() < end) {
        EXPECT_OK(rig.pages().check_whole(PageId{200 + rig.simulation().random().below(3800)}));
      }
    };
    miss_until(io::after(1s));
    EXPECT_GT(rig.metric("protected_cache_bytes"), 180 * page::page_bytes);

    io::TaskGroup tasks(rig.primary());
    for (int task = 0; task < 24; ++task) tasks.spawn([&] { miss_until(io::after(600ms)); });
    tasks.join();
    EXPECT_LT(rig.metric("protected_cache_bytes"), 100 * page::page_bytes);
  });
}

TEST(BufferPool, ReservationsAreBoundedAndServedInOrder) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    BufferPool& pool = rig.pool();
    const size_t limit = pool.reservable_frames();
    EXPECT_CODE(pool.reserve_frames(limit + 1, io::no_deadline), Code::too_large);
    FrameReservation small = must(pool.reserve_frames(1, io::no_deadline));
    io::TaskGroup large(rig.primary());
    large.spawn([&] { EXPECT_OK(pool.reserve_frames(limit, io::after(1s))); });
    io::yield();
    EXPECT_CODE(pool.reserve_frames(1, io::after(10ms)), Code::timed_out);
    small.reset();
    large.join();
    EXPECT_OK(pool.reserve_frames(limit, io::now()));
  });
}

}  // namespace
}  // namespace spillway::pool
