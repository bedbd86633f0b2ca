#include "log/keeper/control_file.h"

#include "base/checksum.h"
#include "log/keeper/sector.h"
#include "log/protocol/encoding.h"
#include "log/testing/simulated_keepers.h"

namespace spillway::log {
namespace {

// As version 1 of the format had it.
std::string copy_of_version_1(const EpochHistory& history, Lsn durable, Lsn base) {
  std::string state;
  Encoder fields(state);
  fields.put(uint64_t{MiB}).put(history.last_epoch()).put(WriterId{1}).put_vector(history.entries);
  encoding::write(fields.put(Epoch{}).put(uint64_t{0}).put(uint8_t{1}), io::Address{"a", 1});
  fields.put(uint8_t{0});
  encoding::write(fields, io::Address{"a", 1});
  fields.put(uint8_t{0}).put(Lsn{}).put(durable).put(base);

  std::string checked;
  Encoder(checked).put(uint32_t{1}).put_raw("SPILLLOG").put(ClusterId{1}).put(uint64_t{1});
  Encoder(checked).put(uint64_t{state.size()}).put_raw(state);
  std::string copy;
  Encoder(copy).put(crc32c(checked)).put_raw(checked);
  return copy;
}

TEST(ControlFile, OneOfVersion1ThatFailedTakeoversHaveFilledHasRoomAgain) {
  EpochHistory history{{{Epoch{1}, Lsn{0}}}};
  Lsn end{1000};
  for (; copy_of_version_1(history, Lsn{900}, end).size() + 16 <= 32 * KiB; end += 8) {
    history.entries.push_back({next(history.last_epoch()), end});
  }
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Environment& environment = simulation.environment();
    std::string file = copy_of_version_1(history, Lsn{900}, end);
    file.resize(64 * KiB);
    ASSERT_OK(environment.disk().create_directories("/log"));
    ASSERT_OK(environment.disk().replace_file("/log/control", file));

    ControlFile control(environment, ClusterId{1}, "/log");
    ControlState state = must(control.load()).value();
    EXPECT_EQ(state.acceptor.history, history);
    EXPECT_EQ(state.cuts.limit_for(stamp_of(Epoch{1}), history.last_epoch()), Lsn{1000});

    state.acceptor.history = history.continued(next(history.last_epoch()), end, Lsn{900});
    ASSERT_OK(control.save(state));
    EXPECT_EQ(must(ControlFile(environment, ClusterId{1}, "/log").load()), state);
  });
}

TEST(ControlFile, GrowsWithTheLineageAndEitherCopyIsEnough) {
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Environment& environment = simulation.environment();
    ASSERT_OK(environment.disk().create_directories("/log"));
    ControlFile control(environment, ClusterId{1}, "/log");
    ControlState state{.segment_bytes = MiB};
    for (const size_t count : {size_t{1}, size_t{2100}, Lineage::max_timelines}) {
      std::vector<Lineage::Timeline>& timelines = state.acceptor.lineage.timelines;
      while (timelines.size() < count) timelines.push_back({TimelineId{timelines.size()}, Lsn{8} + count});
      ASSERT_OK(control.save(state));
      EXPECT_TRUE(must(ControlFile(environment, ClusterId{1}, "/log").load()) == state);
    }
    for (const uint64_t block : {10, 11}) {
      ASSERT_OK(must(environment.disk().open("/log/control", {}))->write(block * 32 * KiB, "damage"));
      EXPECT_TRUE(must(ControlFile(environment, ClusterId{1}, "/log").load()) == state);
      EXPECT_FALSE(control.is_whole());
      ASSERT_OK(control.save(state));
      EXPECT_TRUE(control.is_whole());
    }
  });
}

TEST(ControlFile, ASyncThatFindsTheDiskFullFailsTheSaveAndStopsNobody) {
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Machine& machine = simulation.add_machine("keeper");
    ASSERT_OK(machine.disk().create_directories("/log"));
    ControlFile control(machine, ClusterId{1}, "/log");
    const ControlState state{.segment_bytes = MiB};
    machine.disk().fail_next_sync(Code::disk_full);
    EXPECT_CODE(control.save(state), Code::disk_full);
    machine.disk().set_too_full_to_sync_names(true);
    EXPECT_CODE(control.save(state), Code::disk_full);
    ASSERT_TRUE(machine.is_up());

    machine.disk().set_too_full_to_sync_names(false);
    ASSERT_OK(control.save(state));
    machine.crash();
    machine.restart();
    EXPECT_TRUE(must(ControlFile(machine, ClusterId{1}, "/log").load()).has_value());
  });
}

TEST(ControlFile, IsNotTakenForDamagedForWantOfADescriptor) {
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Machine& machine = simulation.add_machine("keeper");
    machine.run([&] {
      ASSERT_OK(machine.disk().create_directories("/log"));
      ControlFile control(machine, ClusterId{1}, "/log");
      const ControlState state{.segment_bytes = MiB};
      ASSERT_OK(control.save(state));

      machine.disk().set_out_of_descriptors(true);
      EXPECT_TRUE(control.is_whole());
      EXPECT_OK(control.save(state)) << "no promise could be given";
    });
  });
}

}  // namespace
}  // namespace spillway::log
