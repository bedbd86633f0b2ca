#include "storage/backup/copy/shared_disk_pace.h"

#include <gtest/gtest.h>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"

namespace spillway::storage {
namespace {

TEST(SharedDiskPace, ABackupGivesWayToABusyLogAndComesBack) {
  io::Simulation simulation(1);
  simulation.run([] {
    SharedDiskPace pace;
    Lsn end{1};
    const auto mib_beside = [&](uint64_t payments_per_second) {
      for (int step = 0; step < 10; ++step) {
        EXPECT_OK(io::sleep_for(std::chrono::milliseconds(100)));
        pace.note_end_of_log(end += payments_per_second * 200 / 10);
      }
      return pace.pacer().rate() / MiB;
    };
    EXPECT_GT(mib_beside(50'000), 400);
    EXPECT_NEAR(mib_beside(110'000), 180, 10);
    EXPECT_GT(mib_beside(1'000'000), 160);
    EXPECT_GT(mib_beside(0), 480);
  });
}

}  // namespace
}  // namespace spillway::storage
