// The refill, with real memory nodes on simulated machines. pool/failures_test.cc has the plain cases.
#include "base/readings.h"
#include "base/testing/status_matchers.h"
#include "pool/testing/simulated_pool.h"

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

void restart_all_nodes(SimulatedPool& rig) {
  for (size_t node = 0; node < rig.members().size(); ++node) rig.kill_node(node);
  for (size_t node = 0; node < rig.members().size(); ++node) rig.start_node(node);
}

// Unlike SimulatedPool::wait_until_balanced(), it looks while the clients are at work.
Status work_until_balanced(SimulatedPool& rig) {
  Status worked;
  io::TaskGroup clients(rig.primary());
  bool is_over = false;
  clients.spawn([&] {
    while (!is_over && worked.ok()) worked = rig.work_for(100ms).status();
  });
  const Status balanced = rig.wait_until_balanced();
  is_over = true;
  clients.join();
  return worked.ok() ? balanced : worked;
}

void wait_until_awaited(SimulatedPool& rig, size_t node) {
  const io::Deadline deadline = io::after(5s);
  while (metric_of(rig.node(node), "memory_awaited_pages") == 0) {
    ASSERT_LT(io::now(), deadline);
    ASSERT_OK(io::sleep_for(100us));
  }
}

TEST(Refill, EveryPageComesBackWithoutPassingThroughThePrimaryAndSoDoThoseInItsCache) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.wait_until_balanced());
    const double received_before = rig.metric("remote_received_bytes_total");
    const double parked_before = rig.metric("parked_pages_total");
    restart_all_nodes(rig);
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_EQ(rig.pages_on_all_nodes(), 400);
    EXPECT_EQ(rig.statistics().storage_reads, 0);
    EXPECT_EQ(rig.metric("parked_pages_total"), parked_before);
    EXPECT_LT(rig.metric("remote_received_bytes_total") - received_before, 2 * page::page_bytes);
    rig.take_over();
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
  });
}

void stutter(SimulatedPool& rig, size_t first_node, size_t end_node, io::Duration duration) {
  for (const io::Deadline end = io::after(duration); io::now() < end;) {
    for (size_t node = first_node; node < end_node; ++node) rig.machine(node).pause();
    ASSERT_OK(io::sleep_for(50ms));
    for (size_t node = first_node; node < end_node; ++node) rig.machine(node).resume();
    ASSERT_OK(io::sleep_for(50ms));
  }
}

size_t nodes_left_out(SimulatedPool& rig) {
  return std::ranges::count_if(rig.pool().memory_nodes(), &memory::MemberStatus::is_left_out);
}

TEST(Refill, ANodeThatFlapsIsLeftOutUntilItIsSteady) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.wait_until_balanced());
    io::TaskGroup clients(rig.primary());
    clients.spawn([&] { EXPECT_OK(rig.work_for(11s).status()); });
    stutter(rig, 0, 1, 8s);
    EXPECT_EQ(nodes_left_out(rig), 1);
    const uint64_t reads_before = rig.statistics().storage_reads;
    const double changes_before = rig.metric("remote_health_changes_total");
    stutter(rig, 0, 1, 3s);
    EXPECT_EQ(rig.statistics().storage_reads, reads_before);
    EXPECT_EQ(rig.metric("remote_health_changes_total"), changes_before);
    clients.join();

    ASSERT_OK(io::sleep_for(30s));
    EXPECT_EQ(nodes_left_out(rig), 0);
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_GT(rig.pages_on(0), 50);
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
  });
}

TEST(Refill, SoIsOneThatKeepsRestarting) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    for (int restarts = 1; restarts <= 3; ++restarts) {
      rig.kill_node(0);
      rig.start_node(0);
      ASSERT_OK(io::sleep_for(3s));
      EXPECT_EQ(nodes_left_out(rig), restarts == 3 ? 1 : 0);
    }
  });
}

TEST(Refill, NoNodeIsLeftOutIfAllFlapAlike) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    io::TaskGroup clients(rig.primary());
    clients.spawn([&] { EXPECT_OK(rig.work_for(8s).status()); });
    stutter(rig, 0, 4, 8s);
    EXPECT_EQ(nodes_left_out(rig), 0);
    clients.join();
  });
}

// As when whole pages from storage fill the primary's link. Only the refill can end that, so it must go on.
TEST(Refill, GoesOnWhileEveryAnswerIsLate) {
  SimulatedPool::run({.pages = 2000}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.wait_until_balanced());
    rig.simulation().network().set_delay({60ms, 90ms});
    restart_all_nodes(rig);
    io::TaskGroup clients(rig.primary());
    clients.spawn([&] { EXPECT_OK(rig.work_for(20s).status()); });
    ASSERT_OK(io::sleep_for(20s));
    EXPECT_GT(rig.pages_on_all_nodes(), 1800);
    clients.join();
  });
}

TEST(Refill, PagesThatChangeWhileTheyAreUnderWayNeedNoSecondTransfer) {
  SimulatedPool::run({.frames = 512}, [](SimulatedPool& rig) {
    rig.storage().delay_transfers(300ms);
    restart_all_nodes(rig);
    ASSERT_OK(work_until_balanced(rig));
    EXPECT_LE(rig.storage().pages_read(), 400);
    ASSERT_OK(io::sleep_for(50ms));  // For the last redo to be forwarded.
    rig.take_over();
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
  });
}

class MoveUnderLoad : public testing::TestWithParam<uint64_t> {};

// W5. The pages are held up on their way, so that many change, leave the cache and are missed again
// meanwhile.
TEST_P(MoveUnderLoad, ANodeLeavesAndReturnsAndStorageIsNeverAsked) {
  SimulatedPool::run({.seed = GetParam(), .pages = 120, .memory_nodes = 2}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.wait_until_balanced());
    for (const bool draining : {true, false}) {
      rig.members()[0].draining = draining;
      rig.announce_members();
      wait_until_awaited(rig, draining ? 1 : 0);
      rig.simulation().network().cut("memory-0", "memory-1");
      ASSERT_OK(rig.work_for(400ms));
      rig.simulation().network().heal();
      ASSERT_OK(work_until_balanced(rig));
      EXPECT_EQ(rig.pages_on(0) == 0, draining);
    }
    EXPECT_EQ(rig.storage().pages_read(), 0);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, MoveUnderLoad, testing::Range<uint64_t>(0, 10));

TEST(Refill, ThePagesThatAreMissedMostGoFirst) {
  SimulatedPool::run({.pages = 2000, .refill_pages_per_second = 200}, [](SimulatedPool& rig) {
    const auto miss_the_hot_pages = [&rig] {
      const uint64_t before = rig.statistics().storage_reads;
      for (uint64_t id = 7; id < 2000; id += 10) EXPECT_OK(rig.pages().check(PageId{id}, 0));
      return rig.statistics().storage_reads - before;
    };
    for (int round = 0; round < 4; ++round) miss_the_hot_pages();
    restart_all_nodes(rig);
    ASSERT_OK(io::sleep_for(2s));
    EXPECT_LT(rig.pages_on_all_nodes(), 500);
    EXPECT_EQ(miss_the_hot_pages(), 0);
  });
}

TEST(Refill, SaysHowMuchIsLeftAndHowLongThatTakesAlsoAfterATakeover) {
  SimulatedPool::run({.pages = 2000, .refill_pages_per_second = 200}, [](SimulatedPool& rig) {
    restart_all_nodes(rig);
    for (int look = 0; look < 2; ++look) {
      ASSERT_OK(io::sleep_for(3s));
      const PoolStatistics seen = rig.statistics();
      const auto missing = static_cast<double>(2000 - rig.pages_on_all_nodes());
      EXPECT_FALSE(seen.is_balanced);
      EXPECT_NEAR(static_cast<double>(seen.pages_to_refill), missing, 80);
      EXPECT_NEAR(static_cast<double>(seen.refill_seconds_left), missing / 200, 2);
      rig.take_over();
      EXPECT_FALSE(rig.statistics().is_balanced);
    }
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_EQ(rig.statistics().pages_to_refill, 0);
    EXPECT_EQ(rig.pages_on_all_nodes(), 2000);
  });
}

TEST(Refill, AddingAndDrainingEndUnderLoadAlthoughTheDataExceedsTheNodes) {
  SimulatedPool::run({.node_pages = 40}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.work_for(300ms));
    rig.add_node();
    rig.announce_members();
    ASSERT_OK(work_until_balanced(rig));
    EXPECT_GT(rig.pages_on(4), 35);
    rig.members()[0].draining = true;
    rig.announce_members();
    ASSERT_OK(work_until_balanced(rig));
    EXPECT_EQ(rig.statistics().pages_to_refill, 0);
  });
}

TEST(Refill, ASuccessorFindsTheCopiesOfADrainThatIsHalfDone) {
  SimulatedPool::run({.pages = 2000, .refill_pages_per_second = 100}, [](SimulatedPool& rig) {
    rig.members()[0].draining = true;
    rig.announce_members();
    ASSERT_OK(io::sleep_for(2s));
    ASSERT_NEAR(rig.pages_on(0), 280, 100);
    rig.take_over();
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_EQ(rig.pages_on(0), 0);
    EXPECT_EQ(rig.pages_on_all_nodes(), 2000);
    EXPECT_EQ(rig.storage().pages_read(), 0);
  });
}

TEST(Refill, ANodeThatWasCutOffKeepsNoStaleCopies) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    rig.simulation().network().isolate("memory-0");
    ASSERT_OK(rig.work_for(3s));
    rig.members()[0].draining = true;
    rig.announce_members();
    rig.simulation().network().heal();
    ASSERT_OK(io::sleep_for(3s));
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_EQ(rig.pages_on(0), 0);
  });
}

TEST(Refill, PagesComeFromStorageIfTheMemoryNodesCannotReachEachOther) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    rig.add_node();
    for (size_t node = 0; node < 4; ++node)
      rig.simulation().network().cut_one_way(rig.machine(node).name(), "memory-4");
    rig.announce_members();
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
    EXPECT_GT(rig.pages_on(4), 45);
    EXPECT_EQ(rig.metric("remote_copies_lost_total"), 0);
  });
}

// Each fault strikes between the announcement of a batch and its delivery.
class FaultInMidTransfer : public testing::TestWithParam<uint64_t> {};

TEST_P(FaultInMidTransfer, CostsTimeAndNothingElse) {
  const uint64_t seed = GetParam();
  SimulatedPool::run({.seed = seed, .pages = 200, .memory_nodes = 3}, [seed](SimulatedPool& rig) {
    io::SimulatedNetwork& network = rig.simulation().network();
    rig.storage().delay_transfers(20ms);
    ASSERT_OK(rig.work_for(50ms));
    // Pages go to node 1: from storage, or from node 0.
    if (seed % 2 == 0) rig.kill_node(0);
    rig.members()[0].draining = true;
    rig.announce_members();
    wait_until_awaited(rig, 1);
    const size_t victim = seed % 2 == 0 ? 1 : seed / 10 % 2;
    const std::string& name = rig.machine(victim).name();
    const std::vector<std::function<void()>> faults{
        [&] { rig.kill_node(victim), rig.start_node(victim); },
        [&] { rig.machine(victim).pause(); },
        [&] { network.isolate(name); },
        [&] { network.reset_connections(name); },
        [&] { rig.take_over(); },
    };
    faults[seed / 2 % faults.size()]();
    EXPECT_LT(must(rig.work_for(rig.simulation().random().between(10ms, 2500ms))), 250ms);
    rig.machine(victim).resume();
    network.heal();
    ASSERT_OK(io::sleep_for(5s));
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_EQ(rig.pages_on_all_nodes(), 200);
    EXPECT_EQ(metric_of(rig.node(1), "memory_awaited_pages"), 0);
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, FaultInMidTransfer, testing::Range<uint64_t>(0, 20));

void free_most_pages(SimulatedPool& rig) {
  for (uint64_t id = 100; id < 400; ++id) ASSERT_OK(rig.pages().free(PageId{id}));
}

TEST(FreedPages, LeaveEveryTierAndAreNeverRefilled) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    free_most_pages(rig);
    EXPECT_FALSE(rig.pool().try_shared(PageId{399}));
    ASSERT_OK(io::sleep_for(50ms));
    EXPECT_EQ(rig.pages_on_all_nodes(), 100);
    for (const bool with_takeover : {false, true}) {
      const uint64_t read_before = rig.storage().pages_read();
      restart_all_nodes(rig);
      if (with_takeover) rig.take_over();
      ASSERT_OK(rig.wait_until_balanced());
      EXPECT_EQ(rig.storage().pages_read() - read_before, 100);
      EXPECT_EQ(rig.metric("remote_copies_lost_total"), 0);
    }
  });
}

TEST(FreedPages, AreFoundFreeByAStalePointerAndCanBeUsedAgain) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    const PinnedPage held = must(rig.pool().pin(PageId{200}, Need::whole(), io::no_deadline));
    rig.pool().prefetch(PageId{201}, Need::whole());
    free_most_pages(rig);
    for (int lap = 0; lap < 2; ++lap) {
      for (uint64_t id = 100; id < 400; ++id) {
        EXPECT_EQ(must(rig.pool().pin(PageId{id}, Need::whole(), io::no_deadline)).shared()->kind(),
                  page::Kind::free);
      }
    }
    EXPECT_EQ(rig.storage().pages_read(), 0);
    for (uint64_t id = 100; id < 400; ++id) ASSERT_OK(rig.pages().format(PageId{id}));
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
  });
}

TEST(FreedPages, LeaveANodeThatWasAwayWhenTheyWereFreed) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    rig.simulation().network().isolate("memory-0");
    ASSERT_OK(io::sleep_for(3s));
    free_most_pages(rig);
    rig.simulation().network().heal();
    ASSERT_OK(io::sleep_for(3s));
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_EQ(rig.pages_on_all_nodes(), 100);
  });
}

}  // namespace
}  // namespace spillway::pool
