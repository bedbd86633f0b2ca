#include "log/writer/congestion_watch.h"

#include <gtest/gtest.h>

namespace spillway::log {
namespace {

using namespace std::chrono_literals;

class Congestion : public ::testing::Test {
 protected:
  // Whether the log counts as congested at the end.
  bool run(io::Duration length, uint64_t commits_per_second, io::Duration batch_time) {
    for (const io::Instant end = now_ + length; now_ < end; now_ += 100ms) {
      for (int batch = 0; batch < 20; ++batch) watch_.on_batch(batch_time);
      watch_.on_heartbeat(groups_ += commits_per_second / 10, now_);
    }
    return watch_.is_congested();
  }

 private:
  CongestionWatch watch_;
  io::Instant now_{1h};
  uint64_t groups_ = 0;
};

TEST_F(Congestion, DistantKeepersAreNoneButAQueueOnTheWayToThemIs) {
  EXPECT_FALSE(run(1s, 100'000, 30ms));
  EXPECT_TRUE(run(1s, 100'000, 32ms));
  EXPECT_FALSE(run(100ms, 100'000, 30ms));
}

TEST_F(Congestion, AFewCommitsCanAffordTheSameDelay) {
  EXPECT_FALSE(run(1s, 1000, 500us));
  EXPECT_FALSE(run(1s, 1000, 2500us));
}

TEST_F(Congestion, ALastingDelayBecomesTheUsualOne) {
  EXPECT_FALSE(run(1s, 100'000, 500us));
  EXPECT_TRUE(run(10s, 100'000, 3ms));
  EXPECT_FALSE(run(30s, 100'000, 3ms));
}

}  // namespace
}  // namespace spillway::log
