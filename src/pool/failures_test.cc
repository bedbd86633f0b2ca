// The pool while memory nodes fail, lie, come and go. Time is simulated, so waits are exact.
#include "base/testing/status_matchers.h"
#include "memory/testing/lying_proxy.h"
#include "pool/testing/simulated_pool.h"

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;
using memory::Health;
using memory::Lie;

Health health_of(SimulatedPool& rig, size_t node) { return rig.pool().memory_nodes()[node].health; }

TEST(MemoryNodeFailure, TheChangedPagesOfADeadNodeAreRebuiltAndRefilledElsewhere) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.work_for(500ms));
    rig.kill_node(1);
    EXPECT_LT(must(rig.work_for(20ms)), 30ms);
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_GT(rig.statistics().refilled_pages, 40);
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
  });
}

TEST(MemoryNodeFailure, KeptPagesAreUsedAtOnceAfterARestartOfAllNodes) {
  // Without a refill there is no inventory either, which would find them in the end.
  SimulatedPool::run({.refill_pages_per_second = 0, .keeps_memory = true}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.work_for(500ms));
    ASSERT_OK(io::sleep_for(50ms));
    for (size_t node = 0; node < 4; ++node) rig.kill_node(node);
    ASSERT_OK(io::sleep_for(1s));
    for (size_t node = 0; node < 4; ++node) rig.start_node(node);
    ASSERT_OK(io::sleep_for(200ms));
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
  });
}

TEST(MemoryNodeFailure, KeptPagesAreNotRefilledElsewhereWhileTheirNodesReturnOneByOne) {
  SimulatedPool::run({.keeps_memory = true}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.wait_until_balanced());
    const uint64_t refilled = rig.statistics().refilled_pages;
    for (size_t node = 0; node < 4; ++node) rig.kill_node(node);
    for (size_t node = 0; node < 4; ++node) {
      ASSERT_OK(io::sleep_for(1s));
      rig.start_node(node);
    }
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_EQ(rig.statistics().refilled_pages, refilled);

    rig.kill_node(0);
    ASSERT_OK(io::sleep_for(6s));
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
  });
}

TEST(MemoryNodeFailure, AMemoryNodeThatPausesBrieflyTwiceASecondKeepsItsPages) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.wait_until_balanced());
    const uint64_t refilled = rig.statistics().refilled_pages;
    for (size_t pause = 0; pause < 120; ++pause) {
      rig.machine(1).pause();
      ASSERT_OK(io::sleep_for(40ms));
      rig.machine(1).resume();
      ASSERT_OK(io::sleep_for(430ms));
    }
    EXPECT_EQ(rig.statistics().refilled_pages, refilled);
  });
}

TEST(MemoryNodeFailure, KeptPagesThatHaveMissedRedoAreNeverUsed) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SimulatedPool::run({.seed = seed, .keeps_memory = true}, [](SimulatedPool& rig) {
      for (size_t round = 0; round < 4; ++round) {
        const size_t node = rig.simulation().random().below(4);
        ASSERT_OK(rig.work_for(100ms));
        rig.kill_node(node);
        ASSERT_OK(rig.work_for(100ms));
        if (round % 2 == 1) rig.take_over();
        rig.start_node(node);
        ASSERT_OK(rig.work_for(150ms));
      }
      ASSERT_OK(rig.pages().check_all());
    });
  }
}

TEST(MemoryNodeFailure, APageIsRefilledAlsoWhileABlankFrameStandsInItsPlace) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    for (uint64_t id = 0; id < 16; ++id) ASSERT_OK(rig.pool().create(PageId{id}, io::after(1s)));
    rig.kill_node(1);
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
  });
}

TEST(MemoryNodeFailure, TheLastOfManyNodesBecomesHomeToEveryPageAndGivesThemBack) {
  SimulatedPool::run({.memory_nodes = 8}, [](SimulatedPool& rig) {
    for (size_t node = 1; node < 8; ++node) rig.kill_node(node);
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
    for (size_t node = 1; node < 8; ++node) rig.start_node(node);
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_LT(rig.pages_on(0), 100);
  });
}

TEST(MemoryNodeFailure, AFrozenNodeHoldsUpNothingAndIsUsedAgainWhenItWakes) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    rig.machine(2).pause();
    EXPECT_LT(must(rig.work_for(3s)), 30ms);
    ASSERT_OK(io::sleep_for(17s));
    rig.machine(2).resume();
    ASSERT_OK(rig.work_for(1s));
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_EQ(health_of(rig, 2), Health::up);
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
  });
}

TEST(MemoryNodeFailure, TheFetchesOfAScanThatWereStillHeldBackGoToStorage) {
  for (const bool is_killed : {true, false}) {
    SimulatedPool::run({.frames = 256, .pages = 800, .memory_nodes = 1}, [&](SimulatedPool& rig) {
      rig.simulation().network().isolate(rig.machine(0).name());
      for (uint64_t id = 0; id < 100; ++id) rig.pool().prefetch(PageId{id}, Need::scan());
      if (is_killed) rig.simulation().network().reset_connections(rig.machine(0).name());
      const io::Instant start = io::now();
      EXPECT_OK(rig.pages().check_whole(PageId{99}, Need::scan()));
      EXPECT_LT(io::now() - start, 200ms);
    });
  }
}

TEST(MemoryNodeFailure, NoNodeIsTakenForLateBecauseOfAllThatScansHaveAskedOfIt) {
  SimulatedPool::run(
      {.frames = 256, .pages = 2000, .memory_nodes = 2, .node_pages = 2048}, [](SimulatedPool& rig) {
        rig.simulation().network().set_delay({4ms, 4ms});  // A link then carries some 200 MB a second.
        ASSERT_OK(io::sleep_for(1s));
        const double changes = rig.metric("remote_health_changes_total");
        for (uint64_t id = 0; id < 1700; ++id) rig.pool().prefetch(PageId{id}, Need::scan());
        ASSERT_OK(io::sleep_for(1s));
        EXPECT_EQ(rig.metric("remote_health_changes_total"), changes);
        EXPECT_EQ(rig.statistics().storage_reads, 0);
      });
}

TEST(MemoryNodeFailure, ASlowNodeIsAvoidedWithoutFlapping) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    rig.simulation().network().slow_down("memory-0", {7ms, 8ms});
    ASSERT_OK(rig.work_for(500ms));
    EXPECT_EQ(health_of(rig, 0), Health::late);
    EXPECT_LT(must(rig.work_for(1s)), 7ms);
    rig.simulation().network().slow_down("memory-0", {});
    ASSERT_OK(rig.work_for(1s));
    EXPECT_EQ(health_of(rig, 0), Health::up);
  });
}

TEST(MemoryNodeFailure, WhenAllNodesAreSlowTheirLoadDoesNotFallOnStorage) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    rig.simulation().network().slow_down("primary", {4ms, 6ms});
    ASSERT_OK(rig.work_for(1s));
    const uint64_t before = rig.statistics().storage_reads;
    ASSERT_OK(rig.work_for(2s));
    EXPECT_EQ(rig.statistics().storage_reads, before);
  });
}

TEST(MemoryNodeFailure, NorDoesOneThatFreezesAmongSlowOnesHoldUpAnything) {
  for (const io::Duration storage_delay : {1ms, 50ms}) {
    SimulatedPool::run({.frames = 64}, [&](SimulatedPool& rig) {
      rig.simulation().network().slow_down("primary", {22ms, 25ms});
      ASSERT_OK(rig.work_for(10s));
      rig.storage().delay_answers(storage_delay);
      rig.machine(2).pause();
      EXPECT_LT(must(rig.work_for(3s)), 500ms);
    });
  }
}

TEST(MemoryNodeFailure, NodesThatAllRestartEmptyRefillByThemselvesAtTheirPace) {
  SimulatedPool::run({.refill_pages_per_second = 100}, [](SimulatedPool& rig) {
    for (size_t node = 0; node < 4; ++node) rig.kill_node(node);
    for (size_t node = 0; node < 4; ++node) rig.start_node(node);
    ASSERT_OK(io::sleep_for(2s));
    EXPECT_LE(rig.statistics().refilled_pages, 200);
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
  });
}

TEST(MemoryNodeFailure, NodesTooSmallForTheDataAreNotRefilledInCircles) {
  SimulatedPool::run({.node_pages = 40}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.work_for(1s));
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_EQ(rig.statistics().refilled_pages, 0);
    EXPECT_GT(rig.storage_reads_to_check_all(), 100);
  });
}

TEST(Membership, ANewNodeGetsItsShareFromTheOthersAndNotFromStorage) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    const double parked_before = rig.metric("parked_pages_total");
    rig.add_node();
    rig.announce_members();
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_NEAR(rig.pages_on(4), 400.0 / 5, 35);
    // Each page moved once, only to the new node, and not by way of the primary.
    EXPECT_EQ(rig.metric("parked_pages_total"), parked_before);
    EXPECT_EQ(rig.statistics().refilled_pages, rig.pages_on(4));
    EXPECT_EQ(rig.pages_on_all_nodes(), 400);
    ASSERT_OK(rig.pages().check_all());
    EXPECT_EQ(rig.storage().pages_read(), 0);
  });
}

TEST(Membership, ADrainedNodeLeavesWithoutAReadFromStorage) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    rig.members().back().draining = true;
    rig.announce_members();
    ASSERT_OK(rig.work_for(300ms));
    ASSERT_OK(rig.wait_until_balanced());
    rig.members().pop_back();
    rig.announce_members();
    rig.kill_node(3);
    ASSERT_OK(rig.pages().check_all());
    EXPECT_EQ(rig.storage().pages_read(), 0);
  });
}

TEST(Takeover, ANewPrimaryUsesTheWarmCopiesAndRefusesTheStaleOnes) {
  SimulatedPool::run({.refill_pages_per_second = 0}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.work_for(300ms));
    rig.simulation().network().isolate("memory-0");
    ASSERT_OK(rig.work_for(300ms));
    rig.simulation().network().reset_connections("memory-0");
    rig.simulation().network().heal();
    rig.take_over();
    EXPECT_LT(rig.storage_reads_to_check_all(), 150);
    EXPECT_GT(rig.statistics().remote_copies_rejected, 20);
  });
}

TEST(Takeover, StaleCopiesAreCountedAlsoWhenTheRefillMeetsThemBeforeAnyRead) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    rig.simulation().network().isolate("memory-0");
    ASSERT_OK(rig.work_for(300ms));
    rig.simulation().network().reset_connections("memory-0");
    rig.simulation().network().heal();
    rig.take_over();
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
    EXPECT_GT(rig.statistics().remote_copies_rejected, 20);
  });
}

TEST(Takeover, ANewPrimaryFindsOutWhichCopiesAreMissingAndRefillsThose) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    const uint64_t lost = rig.pages_on(0);
    rig.kill_node(0);
    rig.start_node(0);
    rig.take_over();
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_LE(rig.statistics().refilled_pages, lost + 32);
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);
  });
}

class LyingNode : public testing::TestWithParam<Lie> {};

TEST_P(LyingNode, NeverChangesAnAnswer) {
  SimulatedPool::run({.pages = 100, .memory_nodes = 1}, [](SimulatedPool& rig) {
    io::Machine& host = rig.simulation().add_machine("liar");
    memory::LyingProxy liar(host,
                            {{"liar", 7000}, rig.members()[0].address, SimulatedPool::cluster, GetParam()});
    rig.members()[0].address = liar.address();
    rig.announce_members();
    EXPECT_LT(must(rig.work_for(3s)), 30ms);
    EXPECT_OK(rig.pages().check_all());
    EXPECT_GT(liar.lies_told(), 0);
    if (GetParam() < Lie::silence) {
      EXPECT_GT(rig.statistics().remote_copies_rejected, liar.lies_told() * 9 / 10);
    }
  });
}

INSTANTIATE_TEST_SUITE_P(, LyingNode,
                         testing::Values(Lie::old_version, Lie::other_page, Lie::half_written,
                                         Lie::flipped_bit, Lie::cut_short, Lie::silence, Lie::nonsense));

void inflict_a_fault(SimulatedPool& rig) {
  io::Random& random = rig.simulation().random();
  const size_t node = random.below(3);
  io::Machine& machine = rig.machine(node);
  io::SimulatedNetwork& network = rig.simulation().network();
  const std::vector<std::function<void()>> faults{
      [&] { machine.is_up() ? rig.kill_node(node) : rig.start_node(node); },
      [&] { machine.is_paused() || !machine.is_up() ? machine.resume() : machine.pause(); },
      [&] { network.cut_one_way(machine.name(), "primary"); },
      [&] { network.cut_one_way("primary", machine.name()); },
      [&] { network.heal(); },
      [&] { network.reset_connections(machine.name()); },
      [&] { network.slow_down(machine.name(), {0ms, random.between(0ms, 30ms)}); },
      [&] {
        rig.members()[node].draining = random.chance(0.5);
        rig.announce_members();
      },
      [&] { rig.take_over(); },
  };
  faults[random.below(faults.size())]();
}

class RandomFaults : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomFaults, EveryReadSeesTheLatestChangeAndNoneWaitsLong) {
  const uint64_t seed = GetParam();
  SimulatedPool::run(
      {.seed = seed,
       .frames = 16 + seed % 3 * 16,
       .pages = 80,
       .memory_nodes = 3,
       .node_pages = 20 + seed % 2 * 80,
       .directory = seed < 100 ? DirectoryOptions() : DirectoryOptions{uint64_t{1} << seed % 3, 0, 1ms}},
      [](SimulatedPool& rig) {
        for (int fault = 0; fault < 15; ++fault) {
          inflict_a_fault(rig);
          const auto longest_wait = rig.work_for(rig.simulation().random().between(1ms, 150ms));
          ASSERT_OK(longest_wait);
          ASSERT_LT(*longest_wait, 250ms);
        }
        EXPECT_OK(rig.pages().check_all());
      });
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaults, testing::Range<uint64_t>(0, 140));

TEST(Outage, ManyMoreMissesThanThereAreReadersAllHearOfItWithinSeconds) {
  constexpr size_t misses = 1000;
  SimulatedPool::run({.pages = misses + 100, .memory_nodes = 0}, [](SimulatedPool& story) {
    story.storage().set_stores_silent(true);
    const io::Instant start = io::now();
    size_t failures = 0;
    io::TaskGroup clients(story.primary());
    for (uint64_t page = 1; page <= misses; ++page) {
      clients.spawn([&, page] {
        failures +=
            story.pool().pin(PageId{page}, Need::whole(), io::no_deadline).status().is(Code::unavailable);
      });
    }
    clients.join();
    EXPECT_GT(failures, 900);
    EXPECT_LT(io::now() - start, std::chrono::seconds(5));
    story.storage().set_stores_silent(false);
    EXPECT_OK(story.pages().check_all());
  });
}

TEST(Outage, AReadThatAMemoryNodeHasMadeNeedlessFailsNoLaterMiss) {
  SimulatedPool::run(
      {.frames = 16, .pages = 80, .memory_nodes = 1, .node_pages = 100}, [](SimulatedPool& story) {
        const auto miss_while_the_node_freezes = [&](io::Duration freeze) {
          for (uint64_t page = 20; page < 80; ++page)
            ASSERT_OK(story.pool().pin(PageId{page}, Need::whole(), io::no_deadline));
          story.machine(0).pause();
          io::TaskGroup client(story.primary());
          client.spawn([&] { EXPECT_OK(story.pool().pin(PageId{1}, Need::whole(), io::no_deadline)); });
          ASSERT_OK(io::sleep_for(freeze));
          story.machine(0).resume();
          client.join();
        };
        ASSERT_OK(story.wait_until_balanced());
        story.storage().set_stores_silent(true);
        miss_while_the_node_freezes(200ms);
        ASSERT_OK(io::sleep_for(3s));
        miss_while_the_node_freezes(1500ms);
        story.storage().set_stores_silent(false);
      });
}

TEST(Outage, AllWhoQueueForTheVersionsOfPagesHearOfItWithinSeconds) {
  SimulatedPool::run({}, [](SimulatedPool& story) {
    story.take_over();
    story.storage().set_stores_silent(true);
    const io::Instant start = io::now();
    io::TaskGroup clients(story.primary());
    for (uint64_t page = 1; page <= 20; ++page) {
      clients.spawn([&, page] {
        EXPECT_CODE(story.pool().pin(PageId{page}, Need::whole(), io::no_deadline).status(),
                    Code::unavailable);
      });
    }
    clients.join();
    EXPECT_LT(io::now() - start, std::chrono::seconds(5));
    story.storage().set_stores_silent(false);
    EXPECT_OK(story.pages().check_all());
  });
}

}  // namespace
}  // namespace spillway::pool
