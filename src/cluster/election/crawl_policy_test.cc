#include "cluster/election/crawl_policy.h"

#include <gtest/gtest.h>

#include <array>

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

TEST(CrawlPolicy, APrimaryHandsOverWhenItIsOutdoneTwiceInARow) {
  CrawlPolicy policy;
  EXPECT_FALSE(policy.should_hand_over(0.1, 1));
  EXPECT_FALSE(policy.should_hand_over(std::nullopt, 1));
  EXPECT_FALSE(policy.should_hand_over(0.1, 1));
  EXPECT_TRUE(policy.should_hand_over(0.1, 1));
}

TEST(CrawlPolicy, ItStaysBesideAStandbyThatIsSlowToo) {
  CrawlPolicy policy;
  for (int round = 0; round < 10; ++round) EXPECT_FALSE(policy.should_hand_over(0.05, 0.2));
  for (int round = 0; round < 10; ++round) EXPECT_FALSE(policy.should_hand_over(0.24, 0.6));
}

TEST(CrawlPolicy, AStandbyOnABusyMachineWillDoIfItDoesNotCrawl) {
  CrawlPolicy policy;
  EXPECT_FALSE(policy.should_hand_over(0.05, 0.4));
  EXPECT_TRUE(policy.should_hand_over(0.05, 0.4));
}

TEST(CrawlPolicy, ANodeThatLeadsWellBetweenItsCrawlsNeverRests) {
  CrawlPolicy policy;
  for (io::Instant now; now < io::Instant(1h); now += 2min) {
    policy.note_leading_well(true, now);
    policy.note_leading_well(true, now + 1min);
    policy.note_leading_well(false, now + 61s);
    policy.note_handover(now + 65s);
    EXPECT_FALSE(policy.is_resting(now + 65s));
  }
}

TEST(CrawlPolicy, SlownessThatFollowsTheLeadMovesItOnlyAFewTimesAnHour) {
  std::array<CrawlPolicy, 2> nodes;
  size_t leader = 0;
  int handovers_after_first_hour = 0;
  for (io::Instant now; now < io::Instant(11h); now += 3s) {
    if (!nodes[leader].should_hand_over(0.1, nodes[1 - leader].is_resting(now) ? 0 : 1)) continue;
    nodes[leader].note_handover(now);
    leader = 1 - leader;
    handovers_after_first_hour += now > io::Instant(1h);
  }
  EXPECT_LE(handovers_after_first_hour, 21);
}

}  // namespace
}  // namespace spillway::cluster
