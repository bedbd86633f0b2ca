#include "sql/executor/temporary_space.h"

#include <absl/functional/function_ref.h>
#include <gtest/gtest.h>

#include "io/sim/simulation.h"
#include "io/tasks/task.h"
#include "sql/executor/spill_file.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

class TemporaryFiles : public testing::Test {
 protected:
  // The disk is full from its second write on, and has room again afterwards.
  void fail_half_way(absl::FunctionRef<void(Bytes)> append) {
    machine_.disk().set_delay({1ms, 1ms});
    io::TaskGroup neighbour(machine_);
    neighbour.spawn([&] {
      io::sleep_for(1500us).ignore();
      machine_.disk().set_capacity(0);
    });
    EXPECT_THROW(append(std::string(400 * KiB, 'x')), SqlError);
    machine_.disk().set_capacity(1 * GiB);
  }

  io::Simulation simulation_{1};
  io::Machine& machine_ = simulation_.environment();
  TemporarySpace space_{machine_.disk(), "/spills", 1 * GiB};
};

TEST_F(TemporaryFiles, AnAppendIsFoundBehindHalfOfAnother) {
  simulation_.run([&] {
    TemporaryFile file(space_, User());
    fail_half_way([&](Bytes bytes) { std::ignore = file.append(bytes); });
    const uint64_t offset = file.append("kept");
    EXPECT_GT(offset, 0);
    std::string found(4, ' ');
    file.read(offset, found);
    EXPECT_EQ(found, "kept");
  });
}

TEST_F(TemporaryFiles, ARunHasNothingOfOneThatFailed) {
  simulation_.run([&] {
    SpillFile file(space_, User());
    file.append({.payload = "given up"});
    fail_half_way([&](Bytes bytes) { file.append({.payload = bytes}); });
    file.append({.payload = "kept"});
    SpillFile::Reader reader(file, file.finish_run());
    ASSERT_TRUE(reader.next());
    EXPECT_EQ(reader.record().payload, "kept");
    EXPECT_FALSE(reader.next());
  });
}

}  // namespace
}  // namespace spillway::sql
