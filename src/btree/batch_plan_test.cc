#include <gmock/gmock.h>

#include "base/readings.h"
#include "base/testing/status_matchers.h"
#include "btree/testing/test_forest.h"
#include "io/sim/simulation.h"

namespace spillway::btree {
namespace {

TEST(BatchPlan, SplitsNearlyFullLeavesOnlyForALongBatchOfScatteredKeys) {
  constexpr int leaves = 1100;
  constexpr int rows_in_a_leaf = 4;
  io::Simulation simulation(1);
  simulation.run([&] {
    TestForest forest(simulation.environment(), 4096);
    Contents expected;
    for (int row = 0; row < leaves * rows_in_a_leaf; ++row) {
      const auto& [key, value] = *expected.emplace(fmt::format("{:05}", row), std::string(3900, 'v')).first;
      ASSERT_OK(forest.apply(first_root, {{key, value}}));
    }
    const auto splits_to_insert = [&](int count, char suffix) {
      const Prior absent;
      std::vector<Mutation> batch;
      for (int leaf = 0; leaf < count; ++leaf) {
        const auto& [key, value] =
            *expected.emplace(fmt::format("{:05}{}", leaf * rows_in_a_leaf, suffix), std::string(100, 'n'))
                 .first;
        batch.push_back({.root = first_root, .key = key, .value = value, .prior = &absent});
      }
      const double before = metric_of(*forest, "node_splits_total");
      EXPECT_OK(forest->apply(batch, io::no_deadline));
      return metric_of(*forest, "node_splits_total") - before;
    };
    EXPECT_EQ(splits_to_insert(leaves / 2, 'a'), 0);
    EXPECT_GE(splits_to_insert(leaves, 'b'), leaves);  // PL3.
    EXPECT_EQ(splits_to_insert(leaves, 'c'), 0);
    EXPECT_TRUE(must(forest.read(first_root)) == expected);
  });
}

}  // namespace
}  // namespace spillway::btree
