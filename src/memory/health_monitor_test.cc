#include "memory/health_monitor.h"

#include <gtest/gtest.h>

namespace spillway::memory {
namespace {

using namespace std::chrono_literals;

constexpr io::Instant start{1h};

// When a node that never answers a request made at `start` is found to be late.
io::Duration time_to_suspect(io::Duration typical_round_trip) {
  HealthMonitor monitor;
  io::Instant now = start;
  for (monitor.judge(now, start, typical_round_trip); !monitor.is_late();) {
    now = monitor.next_judgement();
    monitor.judge(now, start, typical_round_trip);
  }
  return now - start;
}

TEST(HealthMonitor, AFrozenNodeIsLateWithinTensOfMilliseconds) { EXPECT_LT(time_to_suspect(200us), 30ms); }

TEST(HealthMonitor, PatienceGrowsWhenAllNodesAreSlowButHasALimit) {
  EXPECT_GT(time_to_suspect(15ms), 60ms);
  EXPECT_LT(time_to_suspect(5s), 110ms);
}

TEST(HealthMonitor, AStallOfOurOwnIsNotBlamedOnTheNode) {
  HealthMonitor monitor;
  monitor.judge(start + 500ms, start, 200us);
  EXPECT_FALSE(monitor.is_late());
  monitor.on_reply(500ms);
  monitor.judge(start + 503ms, std::nullopt, 200us);
  EXPECT_FALSE(monitor.is_late());
}

TEST(HealthMonitor, ANodeFarSlowerThanTheRestIsLateUntilItIsFastAgain) {
  HealthMonitor monitor;
  const auto answer_in = [&monitor](io::Duration round_trip) {
    for (int i = 0; i < 50; ++i) monitor.on_reply(round_trip);
    monitor.judge(start, std::nullopt, 200us);
  };
  answer_in(12ms);
  EXPECT_TRUE(monitor.is_late());
  answer_in(5ms);
  EXPECT_TRUE(monitor.is_late());
  answer_in(300us);
  EXPECT_FALSE(monitor.is_late());
}

}  // namespace
}  // namespace spillway::memory
