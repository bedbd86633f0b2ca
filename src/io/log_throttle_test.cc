#include "io/log_throttle.h"

#include <gtest/gtest.h>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"

namespace spillway::io {
namespace {

using namespace std::chrono_literals;

TEST(LogThrottle, AllowsOneLineAnIntervalAndNoneDuringAGrace) {
  Simulation simulation(1);
  simulation.run([] {
    LogThrottle throttle(10s);
    EXPECT_TRUE(throttle.allows());
    ASSERT_OK(sleep_for(9s));
    EXPECT_FALSE(throttle.allows());
    ASSERT_OK(sleep_for(1s));
    EXPECT_TRUE(throttle.allows());

    throttle.keep_quiet_for(1s);
    EXPECT_FALSE(throttle.allows());
    ASSERT_OK(sleep_for(1s));
    EXPECT_TRUE(throttle.allows());
  });
}

}  // namespace
}  // namespace spillway::io
