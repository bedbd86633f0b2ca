#include "sql/activity/wait_graph.h"

#include <gtest/gtest.h>

#include <functional>

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

TEST(WaitGraph, BlamesTheHeadOfTheQueueAndNotWhoeverWaitsInItsMiddle) {
  WaitGraph graph;
  graph.add({.backend_id = 10, .waited = 5s}, {{3, 2}});  // A schema change, behind two idle transactions.
  for (int32_t payment = 11; payment < 20; ++payment)
    graph.add({.backend_id = payment, .waited = 1s}, {{10}});
  graph.add({.backend_id = 20, .waited = 9s}, {{1}});

  const std::vector<WaitGraph::Root> roots = graph.roots(std::less<int32_t>());
  ASSERT_EQ(roots.size(), 2);
  EXPECT_EQ(roots[0].backend_id, 2);
  EXPECT_EQ(roots[0].waiters, 10);
  EXPECT_EQ(roots[0].longest.backend_id, 10);
  EXPECT_EQ(roots[1].backend_id, 1);
}

// The sessions are not all looked at in the same instant.
TEST(WaitGraph, ACircleThatNeverExistedDoesNoHarm) {
  WaitGraph graph;
  graph.add({.backend_id = 2}, {{1, 3}});
  graph.add({.backend_id = 3}, {{2}});
  const std::vector<WaitGraph::Root> roots = graph.roots(std::less<int32_t>());
  ASSERT_EQ(roots.size(), 1);
  EXPECT_EQ(roots[0].waiters, 2);
}

}  // namespace
}  // namespace spillway::sql
