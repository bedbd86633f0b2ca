#include "memory/health_monitor.h"

#include <gtest/gtest.h>

#include <utility>
#include <vector>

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

TEST(HealthMonitor, OnABusyLinkANodeThatTakesFiveTimesAsLongAsTheRestIsNotRaced) {
  const auto is_late = [](io::Duration round_trip, io::Duration typical) {
    HealthMonitor monitor;
    for (int i = 0; i < 100; ++i) monitor.on_reply(round_trip);
    for (const io::Duration wait : {round_trip, round_trip + 5ms})
      monitor.judge(start + wait, start, typical);
    return monitor.is_late();
  };
  EXPECT_FALSE(is_late(30ms, 6ms));
  EXPECT_TRUE(is_late(30ms, 3ms));
  EXPECT_TRUE(is_late(90ms, 6ms));
}

TEST(HealthMonitor, AStallOfOurOwnIsNotBlamedOnTheNode) {
  HealthMonitor monitor;
  monitor.judge(start + 500ms, start, 200us);
  EXPECT_FALSE(monitor.is_late());
  monitor.on_reply(500ms);
  monitor.judge(start + 503ms, std::nullopt, 200us);
  EXPECT_FALSE(monitor.is_late());
}

// A request goes out each millisecond, and the node stands still at the start of each period.
HealthMonitor after_stalls(io::Duration stall, io::Duration period, double typical_share = 0,
                           io::Duration time = 5s) {
  HealthMonitor monitor;
  std::vector<io::Instant> unanswered;
  for (io::Duration now{}; now < time; now += 1ms) {
    unanswered.push_back(start + now);
    if (now % period >= stall) {
      for (const io::Instant made_at : std::exchange(unanswered, {})) monitor.on_reply(start + now - made_at);
    }
    monitor.judge(start + now, unanswered.empty() ? std::nullopt : std::optional(unanswered.front()), 200us,
                  typical_share);
  }
  return monitor;
}

TEST(HealthMonitor, ANodeThatKeepsStallingIsLateAlthoughItsMeanIsGood) {
  for (const auto& [stall, period] : {std::pair(18ms, 80ms), std::pair(15ms, 30ms)}) {
    const HealthMonitor monitor = after_stalls(stall, period);
    EXPECT_LT(monitor.round_trip(), 6ms);
    EXPECT_TRUE(monitor.is_slow());
  }
}

TEST(HealthMonitor, ButNotForShortOrRareStallsOrOnesThatAllNodesHave) {
  EXPECT_FALSE(after_stalls(4ms, 10ms).is_slow());
  EXPECT_FALSE(after_stalls(30ms, 250ms).is_slow());
  EXPECT_FALSE(after_stalls(900ms, 2500ms).is_slow());
  EXPECT_FALSE(after_stalls(18ms, 80ms, /*typical_share=*/0.1).is_slow());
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
