#include "sql/executor/temporary_space.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "io/sim/simulation.h"
#include "io/tasks/task.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

TEST(TemporaryFiles, NothingIsAppendedBehindHalfOfAnAppend) {
  io::Simulation simulation(1);
  io::Machine& machine = simulation.environment();
  simulation.run([&] {
    TemporarySpace space(machine.disk(), "/spills", 1 * GiB, 100);
    TemporaryFile file(space, User());
    file.append("kept");
    machine.disk().set_delay({1ms, 1ms});
    io::TaskGroup neighbour(machine);
    neighbour.spawn([&] {
      io::sleep_for(1500us).ignore();  // The append takes four writes.
      machine.disk().set_capacity(0);
    });
    EXPECT_THROW(file.append(std::string(400 * KiB, 'x')), SqlError);
    machine.disk().set_capacity(1 * GiB);
    EXPECT_THROW(file.append("misplaced"), SqlError);
    std::string start(4, '\0');
    file.read(0, start);
    EXPECT_EQ(start, "kept");
  });
}

}  // namespace
}  // namespace spillway::sql
