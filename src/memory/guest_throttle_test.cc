#include "memory/guest_throttle.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "io/random.h"

namespace spillway::memory {
namespace {

using namespace std::chrono_literals;

class ScanOfAGuest : public testing::Test {
 protected:
  // A primary logs so much in a tick, give or take `swing_bytes`, and loses a share of it to the full pace.
  double share_at_full_pace(uint64_t bytes, uint64_t swing_bytes, double loss) {
    constexpr int ticks = 4000;
    int fast_ticks = 0;
    for (int tick = 0; tick < ticks; ++tick) {
      const auto logged = static_cast<double>(bytes - swing_bytes + random_.below(2 * swing_bytes + 1));
      fast_ticks += throttle_.holds_back() ? 0 : 1;
      throttle_.on_tick(50ms, static_cast<uint64_t>(logged * (throttle_.holds_back() ? 1 : 1 - loss)), true);
    }
    return static_cast<double>(fast_ticks) / ticks;
  }

  GuestThrottle throttle_;
  io::Random random_{1};
};

TEST_F(ScanOfAGuest, RunsAtFullPaceBesideAPrimaryThatDoesNotFeelIt) {
  EXPECT_GT(share_at_full_pace(0, 0, 0), 0.85);
  EXPECT_GT(share_at_full_pace(2 * KiB, 2 * KiB, 0), 0.85);
  EXPECT_GT(share_at_full_pace(1300 * KiB, 65 * KiB, 0), 0.8);
}

TEST_F(ScanOfAGuest, CostsABusyPrimaryLittleAndSpeedsUpAgainAfterwards) {
  for (const double loss : {0.1, 0.3, 0.9}) {
    EXPECT_LT(loss * share_at_full_pace(4 * MiB, 200 * KiB, loss), 0.02);
    EXPECT_GT(share_at_full_pace(1300 * KiB, 65 * KiB, 0), 0.7);
  }
}

TEST_F(ScanOfAGuest, BeginsSlowlyHoweverLongTheStandbyWasIdle) {
  for (int tick = 0; tick < 100; ++tick) {
    throttle_.on_tick(50ms, 1 * MiB, /*has_scanned=*/false);
    EXPECT_TRUE(throttle_.holds_back());
  }
}

}  // namespace
}  // namespace spillway::memory
