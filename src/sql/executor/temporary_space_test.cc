#include "sql/executor/temporary_space.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "io/sim/simulation.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

TEST(TemporaryFiles, NothingIsAppendedBehindHalfOfAnAppend) {
  io::Simulation simulation(1);
  io::Machine& machine = simulation.environment();
  simulation.run([&] {
    ASSERT_TRUE(machine.disk().create_directories("/spills").ok());
    TemporarySpace space(machine.disk(), "/spills", 1 * GiB, 100);
    TemporaryFile file(space, User());
    file.append("kept");
    machine.disk().set_capacity(machine.disk().used_bytes() + 200 * KiB);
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
