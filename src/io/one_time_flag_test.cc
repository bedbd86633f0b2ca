#include "io/one_time_flag.h"

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"

namespace spillway::io {
namespace {

TEST(OneTimeFlag, CountsAgainOnlyAfterAStartWithoutIt) {
  Simulation simulation(1);
  simulation.run([&] {
    Machine& machine = simulation.add_machine("node");
    const auto starts_with_effect = [&](std::string_view flag, bool is_given) {
      const bool counts =
          must(machine.run([&] { return ask_for_confirmation(machine.disk(), "/data", flag, is_given); }));
      machine.crash();
      machine.restart();
      return counts;
    };
    EXPECT_FALSE(starts_with_effect("trust-disk", false));
    EXPECT_TRUE(starts_with_effect("trust-disk", true));
    EXPECT_FALSE(starts_with_effect("trust-disk", true));
    EXPECT_TRUE(starts_with_effect("adopt-users", true));
    EXPECT_FALSE(starts_with_effect("trust-disk", true));
    EXPECT_FALSE(starts_with_effect("trust-disk", false));
    EXPECT_TRUE(starts_with_effect("trust-disk", true));
  });
}

TEST(OneTimeFlag, IsConfirmedByRemovingItsFileAndNotByEmptyingTheDirectory) {
  for (const bool is_emptied : {false, true}) {
    Simulation simulation(1);
    simulation.run([&] {
      Machine& machine = simulation.add_machine("node");
      machine.run([&] {
        Disk& disk = machine.disk();
        ASSERT_TRUE(must(ask_for_confirmation(disk, "/data", "trust-disk", true)));
        bool counts = false;
        TaskGroup waiting(machine);
        waiting.spawn([&] { counts = wait_for_confirmation(disk, "/data", "trust-disk").ok(); });
        sleep_for(std::chrono::seconds(1)).ignore();
        EXPECT_FALSE(counts);
        if (is_emptied) ASSERT_OK(disk.remove("/data/trust-disk.used"));
        ASSERT_OK(disk.remove(confirmation_path("/data", "trust-disk")));
        sleep_for(std::chrono::seconds(1)).ignore();
        EXPECT_EQ(counts, !is_emptied);
      });
    });
  }
}

}  // namespace
}  // namespace spillway::io
