#include "btree/verifier.h"

#include <gmock/gmock.h>

#include <array>

#include "base/readings.h"
#include "base/testing/status_matchers.h"
#include "btree/access/node.h"
#include "btree/testing/test_forest.h"
#include "io/sim/simulation.h"

namespace spillway::btree {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// Long keys make tall trees out of few entries.
std::string key_of(uint64_t number) { return std::string(1000, 'k') + std::to_string(1000 + number); }

void fill(TestForest& forest, RootId root, uint64_t count) {
  for (uint64_t i = 0; i < count; ++i) ASSERT_OK(forest.apply(root, {{key_of(i), std::string(1000, 'v')}}));
}

// What verify() says after `damage` has been done, in one group, to a root and its second child.
template <typename Damage>
std::string complaint_after(Damage damage, bool is_cached) {
  io::Simulation simulation(1);
  std::string complaint;
  simulation.run([&] {
    TestForest forest(simulation.environment(), 32);
    fill(forest, first_root, 12);
    auto workshop = std::make_unique<Workshop>(forest.pool(), forest.tail());
    ASSERT_OK(workshop->allocator.open(first_root, io::no_deadline));
    const PageId root = page_of(first_root);
    const PageId child =
        child_at(*must(workshop->navigator.latch(root, pool::Need::whole(), io::no_deadline)), 1);
    {
      PageGroup group = workshop->new_group(io::no_deadline);
      ASSERT_OK(prepare_to_retire(child, {root}, group));
      damage(workshop->allocator, group, group[root], group[child]);
      group.commit();
    }
    if (!is_cached) {
      ASSERT_OK(forest.tail().wait_durable(forest.tail().end(), io::no_deadline));
      workshop.reset();
      forest.crash_and_recover();
    }
    complaint = forest->verify(io::no_deadline).status().message();
    EXPECT_EQ(metric_of(*forest, "outlined_pages_total") == 0, is_cached);
  });
  return complaint;
}

// It must be the same whether the primary checks the leaves or the stores do (V3).
template <typename Damage>
std::string complaint_after(Damage damage) {
  const std::string complaint = complaint_after(damage, /*is_cached=*/true);
  EXPECT_EQ(complaint_after(damage, /*is_cached=*/false), complaint);
  return complaint;
}

TEST(Verifier, FindsAChildThatItsParentHasLost) {
  EXPECT_THAT(complaint_after([](Allocator&, PageGroup& group, const page::Page& root, const page::Page&) {
                group.redo().begin_change(root.id(), root.lsn(), no_root);
                group.redo().erase(root.key(1), root.value(1));
              }),
              HasSubstr("has other fences"));
}

TEST(Verifier, FindsAFreePageInATree) {
  EXPECT_THAT(
      complaint_after([](Allocator& allocator, PageGroup& group, const page::Page&, const page::Page& child) {
        ASSERT_OK(allocator.record(std::array{child.id()}, Use::part, Use::free, group));
      }),
      HasSubstr("is free"));
}

TEST(Verifier, FindsPagesThatAreInNoTree) {
  EXPECT_THAT(complaint_after([](Allocator&, PageGroup& group, const page::Page& root, const page::Page&) {
                group.redo().begin_format(root.id(), {.root = first_root});
              }),
              HasSubstr("is allocated, but in no tree"));
}

TEST(Verifier, FindsALeafOfAnotherTree) {
  EXPECT_THAT(complaint_after([](Allocator&, PageGroup& group, const page::Page&, const page::Page& child) {
                group.redo().begin_format(child.id(), {.root = RootId{999}, .fences = child.fences()});
              }),
              HasSubstr("is not the node expected"));
}

TEST(Verifier, CountsEveryLeafAndReadsNone) {
  io::Simulation simulation(1);
  simulation.run([&] {
    TestForest forest(simulation.environment(), 48, 64 * MiB);
    fill(forest, first_root, 1000);
    ASSERT_OK(forest.tail().wait_durable(forest.tail().end(), io::no_deadline));
    forest.crash_and_recover();
    const uint64_t reads_before = forest.storage().pages_read();
    const TreeSummary summary = must(forest->verify(io::no_deadline));
    EXPECT_EQ(summary.entries, 1000);
    EXPECT_GT(summary.leaves, 5 * summary.inner_nodes);
    EXPECT_LE(forest.storage().pages_read() - reads_before, summary.inner_nodes + 2);
  });
}

TEST(Verifier, HoldsUpNoSplit) {
  io::Simulation simulation(1);
  simulation.run([&] {
    TestForest forest(simulation.environment(), 48, 64 * MiB);
    fill(forest, first_root, 1000);
    io::TaskGroup check(simulation.environment());
    check.spawn([&] { EXPECT_OK(forest->verify(io::no_deadline)); });
    while (metric_of(*forest, "verified_pages_total") == 0) io::yield();
    const uint64_t pages_before = forest->allocated_pages();
    for (uint64_t i = 1000; forest->allocated_pages() == pages_before; ++i) {
      ASSERT_OK(forest.apply(first_root, {{key_of(i), std::string(1000, 'v')}}));
    }
    EXPECT_EQ(check.size(), 1);
    check.join();
  });
}

class VerifierUnderChange : public testing::TestWithParam<uint64_t> {};

TEST_P(VerifierUnderChange, RaisesNoFalseAlarm) {
  io::Simulation simulation(GetParam());
  simulation.run([&] {
    io::Random& random = simulation.random();
    TestForest forest(simulation.environment(), 48, 256 * MiB);
    io::TaskGroup writers(simulation.environment());
    writers.spawn([&] {
      for (int step = 0; step < 2000; ++step, io::yield()) {
        const bool grows = random.chance(step / 500 % 2 == 0 ? 0.9 : 0.05);
        ASSERT_OK(forest.apply(first_root, {{key_of(random.below(200)),
                                             grows ? std::optional(std::string(1000, 'v')) : std::nullopt}}));
      }
    });
    writers.spawn([&] {
      for (int round = 0; round < 20; ++round, io::yield()) {
        const RootId root = must(forest->create_tree(io::no_deadline));
        fill(forest, root, random.below(100));
        for (uint64_t turns = random.below(50); turns > 0; --turns) io::yield();
        ASSERT_OK(forest->destroy_tree(root, io::no_deadline));
      }
    });

    while (writers.size() > 0) {
      ASSERT_OK(forest->verify(io::no_deadline));
      ASSERT_OK(io::sleep_for(1us));
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, VerifierUnderChange, testing::Range<uint64_t>(0, 12));

}  // namespace
}  // namespace spillway::btree
