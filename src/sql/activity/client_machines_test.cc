#include "sql/activity/client_machines.h"

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"
#include "io/tasks/task.h"

namespace spillway::sql {
namespace {

TEST(ClientMachines, AMachineKeepsItsWeightWhileItsLastSessionsRunOutButNotForEver) {
  io::Simulation simulation(1);
  simulation.run([] {
    ClientMachines machines;
    const auto work = [&](uint64_t sessions, int seconds) {
      for (int second = 0; second < seconds; ++second) {
        ASSERT_OK(io::sleep_for(std::chrono::seconds(1)));
        machines.note_work({{"till", {.last_heard = io::now(), .sessions = sessions}}});
      }
    };
    work(50, 30);
    work(2, 3);
    EXPECT_EQ(machines.all().at("till").sessions, 50);
    EXPECT_EQ(machines.all().at("till").last_heard, io::now());
    work(2, 10);
    EXPECT_EQ(machines.all().at("till").sessions, 2);

    ASSERT_OK(io::sleep_for(std::chrono::minutes(2)));
    machines.note_login("monitor");
    machines.note_work({});
    EXPECT_FALSE(machines.all().contains("till"));
    EXPECT_EQ(machines.all().at("monitor").sessions, 1);
  });
}

}  // namespace
}  // namespace spillway::sql
