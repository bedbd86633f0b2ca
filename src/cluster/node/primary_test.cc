#include "cluster/node/primary.h"

#include <gtest/gtest.h>

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

Histogram::Totals commits(size_t quick, size_t slow = 0) {
  Histogram times;
  for (size_t i = 0; i < quick + slow; ++i) times.record(i < quick ? 1ms : 50ms);
  return times.totals();
}

TEST(Throttling, APacedBulkChangeAmongQuickPaymentsIsNoTrouble) {
  EXPECT_FALSE(is_throttling_felt(99, commits(1000)));
  EXPECT_FALSE(is_throttling_felt(5, commits(995, 5)));
}

TEST(Throttling, IsTroubleIfItTouchesATenthOfTheCommits) {
  EXPECT_TRUE(is_throttling_felt(100, commits(1000)));
  EXPECT_TRUE(is_throttling_felt(1, commits(0)));  // A lone client, whose commit has not ended yet.
}

TEST(Throttling, IsTroubleIfItShowsInTheTail) { EXPECT_TRUE(is_throttling_felt(20, commits(980, 20))); }

TEST(Throttling, IsNotBlamedForWhatItDidNotDo) {
  EXPECT_FALSE(is_throttling_felt(0, commits(0)));
  EXPECT_FALSE(is_throttling_felt(0, commits(0, 100)));
}

}  // namespace
}  // namespace spillway::cluster
