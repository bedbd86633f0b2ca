#include "memory/pace.h"

#include <gtest/gtest.h>

namespace spillway::memory {
namespace {

using namespace std::chrono_literals;

TEST(Pace, AFewLinksDoNotWaitOutALongRoundTrip) { EXPECT_EQ(send_interval_for(7ms, 4), 2ms); }

TEST(Pace, ManyLinksDo) {
  EXPECT_GT(send_interval_for(6ms, 16), 6ms);
  EXPECT_EQ(send_interval_for(7ms, 64), longest_send_interval);
}

TEST(Pace, AShortRoundTripIsWaitedOutByAnyNumber) { EXPECT_GT(send_interval_for(1ms, 1), 1ms); }

}  // namespace
}  // namespace spillway::memory
