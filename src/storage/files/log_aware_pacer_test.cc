#include "storage/files/log_aware_pacer.h"

#include <gtest/gtest.h>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"

namespace spillway::storage {
namespace {

TEST(LogAwarePacer, GivesWayToABusyLogAndComesBack) {
  io::Simulation simulation(1);
  simulation.run([] {
    LogAwarePacer pace(480 * MiB, 180 * MiB);
    Lsn end{1};
    const auto mib_beside = [&](uint64_t payments_per_second) {
      for (int step = 0; step < 10; ++step) {
        EXPECT_OK(io::sleep_for(std::chrono::milliseconds(100)));
        pace.note_end_of_log(end += payments_per_second * 200 / 10);
      }
      return pace.pacer().rate() / MiB;
    };
    EXPECT_NEAR(mib_beside(50'000), 440, 10);
    EXPECT_EQ(mib_beside(110'000), 180);
    EXPECT_EQ(mib_beside(1'000'000), 180);
    EXPECT_EQ(mib_beside(0), 480);
  });
}

}  // namespace
}  // namespace spillway::storage
