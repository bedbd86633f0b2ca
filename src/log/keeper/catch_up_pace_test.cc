#include "log/keeper/catch_up_pace.h"

#include <gtest/gtest.h>

namespace spillway::log {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t missed_bytes = 480 * MiB;

// How long a keeper that could take a mebibyte a millisecond needs to make up for what it has missed.
io::Duration time_to_catch_up(uint64_t log_bytes_per_ms, io::Duration log_stops_after = 1h,
                              Standing standing = Standing::admitted) {
  constexpr io::Instant start{1h};
  CatchUpPace pace;
  Lsn end{};
  Lsn durable{missed_bytes};
  io::Instant now = start;
  for (io::Instant turn = now; end < durable; now += 1ms) {
    if (now - start < log_stops_after) durable += log_bytes_per_ms;
    pace.on_durable(durable, now);
    if (turn > now) continue;
    end += MiB;
    turn = pace.turn_for(MiB, end, standing, now + 1ms);
  }
  return now - start;
}

TEST(CatchUpPace, AKeeperTakesItsTimeWhileCommitsGoOnWithoutIt) {
  EXPECT_GT(time_to_catch_up(20 * KiB), 8s);
  EXPECT_LT(time_to_catch_up(20 * KiB), 10s);
}

TEST(CatchUpPace, AKeeperThatIsBeingRebuiltTakesLonger) {
  EXPECT_GT(time_to_catch_up(20 * KiB, 1h, Standing::incomplete), 15s);
  EXPECT_LT(time_to_catch_up(20 * KiB, 1h, Standing::incomplete), 18s);
}

// After a while of fetching one piece after another, each of which takes `round_trip` to come.
size_t settled_window_bytes(io::Duration round_trip) {
  CatchUpPace pace;
  Lsn end{};
  io::Instant now{1h};
  for (uint64_t piece = 0; piece < 200; ++piece) {
    now += round_trip;
    pace.on_durable(Lsn{missed_bytes + piece}, now);
    const size_t bytes = pace.window_bytes();
    now = std::max(now, pace.turn_for(bytes, end, Standing::admitted, now));
    end += bytes;
  }
  return pace.window_bytes();
}

TEST(CatchUpPace, LittleIsAskedForAtOnceUnlessTheLinkIsTooLongForThat) {
  EXPECT_EQ(settled_window_bytes(200us), 128 * KiB);
  EXPECT_GT(settled_window_bytes(50ms), 1 * MiB);
  EXPECT_EQ(settled_window_bytes(500ms), 8 * MiB);
}

TEST(CatchUpPace, AKeeperGainsOnALogThatGrowsFast) { EXPECT_LT(time_to_catch_up(400 * KiB), 10s); }

TEST(CatchUpPace, AKeeperHurriesOnceTheLogStandsStill) {
  EXPECT_LT(time_to_catch_up(20 * KiB, /*log_stops_after=*/1s), 1700ms);
}

}  // namespace
}  // namespace spillway::log
