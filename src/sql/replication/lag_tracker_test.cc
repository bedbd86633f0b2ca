#include "sql/replication/lag_tracker.h"

#include <gtest/gtest.h>

namespace spillway::sql {
namespace {

using std::chrono::seconds;

io::Instant at_second(int64_t second) { return io::Instant() + seconds(second); }

TEST(LagTracker, TheLagGrowsWhileAConsumerIsStuckAndEndsOnceItIsIdle) {
  LagTracker tracker;
  tracker.note_sent(FeedPosition{10}, at_second(1));
  tracker.note_sent(FeedPosition{20}, at_second(2));
  EXPECT_EQ(tracker.take_report(FeedPosition{5}, at_second(4)), seconds(3));
  EXPECT_EQ(tracker.take_report(FeedPosition{5}, at_second(8)), seconds(7));
  EXPECT_EQ(tracker.take_report(FeedPosition{20}, at_second(8)), seconds(6));
  EXPECT_EQ(tracker.take_report(FeedPosition{20}, at_second(9)), std::nullopt);
}

TEST(LagTracker, AFullOneErrsOnTheLongSide) {
  constexpr int64_t most = LagTracker::most_samples;
  LagTracker tracker;
  for (int64_t i = 1; i <= 2 * most; ++i) tracker.note_sent(static_cast<FeedPosition>(i), at_second(i));
  EXPECT_EQ(tracker.take_report(FeedPosition{2 * most}, at_second(2 * most)), seconds(most));
}

}  // namespace
}  // namespace spillway::sql
