#include "io/sim/simulation.h"

#include <gmock/gmock.h>

#include <set>

#include "base/testing/status_matchers.h"

namespace spillway::io {
namespace {

using namespace std::chrono_literals;

struct Link {
  explicit Link(Simulation& simulation) : far(simulation.add_machine("far")) {
    listener = must(far.network().listen({"far", 1}));
    near_end = must(simulation.environment().network().connect({"far", 1}, no_deadline));
    far_end = must(listener->accept(no_deadline));
  }

  Machine& far;
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Socket> near_end;
  std::unique_ptr<Socket> far_end;
};

std::string order_of_events(uint64_t seed) {
  std::string order;
  Simulation simulation(seed);
  simulation.run([&] {
    Machine& machine = simulation.add_machine("machine", 4);
    TaskGroup group(machine);
    for (size_t task = 0; task < 8; ++task) {
      group.spawn_on(task, [&, task] {
        EXPECT_OK(machine.disk().replace_file(std::to_string(task), "content"));
        order += fmt::format("{}@{} ", task, now().time_since_epoch().count());
      });
    }
    group.join();
  });
  return order;
}

TEST(Simulation, TheSeedDecidesTheRun) {
  EXPECT_EQ(order_of_events(1), order_of_events(1));
  EXPECT_NE(order_of_events(1), order_of_events(2));
}

TEST(Simulation, ALinkCarriesNoMoreThanItsBandwidth) {
  Simulation simulation(1);
  simulation.run([&] {
    Link link(simulation);
    simulation.network().limit_bandwidth("far", 100'000);
    const Instant start = now();
    std::string bytes(300'000, 'a');
    ASSERT_OK(link.near_end->write(bytes, no_deadline));
    for (size_t left = bytes.size(); left > 0;) left -= must(link.far_end->read_some(bytes, no_deadline));
    EXPECT_GE(now() - start, 3s);
    EXPECT_LT(now() - start, 3010ms);
  });
}

TEST(Simulation, AHungDiskAnswersOnlyWhenItGoesOnOrThePowerIsCut) {
  Simulation simulation(1);
  simulation.run([&] {
    Machine& machine = simulation.add_machine("machine");
    std::vector<Status> outcomes;
    const auto write_while_it_hangs = [&] {
      machine.disk().set_hung(true);
      machine.start([&] { outcomes.push_back(machine.disk().replace_file("file", "content")); });
      ASSERT_OK(sleep_for(1min));
    };
    write_while_it_hangs();
    EXPECT_THAT(outcomes, testing::IsEmpty());
    machine.disk().set_hung(false);
    ASSERT_OK(sleep_for(1s));
    write_while_it_hangs();
    machine.crash();
    ASSERT_THAT(outcomes, testing::SizeIs(2));
    EXPECT_OK(outcomes[0]);
    EXPECT_CODE(outcomes[1], Code::cancelled);
  });
}

TEST(Simulation, AOneWayCutHoldsBytesBackUntilItIsHealed) {
  Simulation simulation(1);
  simulation.run([&] {
    Link link(simulation);
    std::array<char, 1> byte{};
    simulation.network().cut_one_way("test", "far");
    ASSERT_OK(link.near_end->write("a", no_deadline));
    ASSERT_OK(link.far_end->write("b", no_deadline));
    EXPECT_OK(link.near_end->read_some(byte, after(1h)));
    EXPECT_CODE(link.far_end->read_some(byte, after(1h)), Code::timed_out);
    simulation.network().heal();
    EXPECT_OK(link.far_end->read_some(byte, after(1s)));
    EXPECT_EQ(byte[0], 'a');
  });
}

TEST(Simulation, AProbeNeedsBothDirectionsOfALink) {
  Simulation simulation(1);
  simulation.run([&] {
    Link link(simulation);
    ASSERT_OK(sleep_for(1min));
    EXPECT_EQ(link.near_end->probe_peer().length, 0s);
    simulation.network().cut_one_way("test", "far");
    ASSERT_OK(sleep_for(2s));
    for (Socket* end : {link.near_end.get(), link.far_end.get()}) {
      EXPECT_GE(end->probe_peer().length, 2s);
      EXPECT_TRUE(end->probe_peer().is_despite_probes);
    }
    simulation.network().heal();
    EXPECT_FALSE(link.near_end->probe_peer().is_despite_probes);
  });
}

TEST(Simulation, ACrashBreaksConnectionsAndEndsThePrograms) {
  Simulation simulation(1);
  simulation.run([&] {
    Link link(simulation);
    bool ended = false;
    link.far.start([&] { ended = !sleep_until(no_deadline).ok(); });
    link.far.crash();
    link.far.restart();
    std::array<char, 1> byte{};
    EXPECT_TRUE(ended);
    EXPECT_CODE(link.far_end->write("a", no_deadline), Code::unavailable);
    EXPECT_CODE(link.near_end->read_some(byte, no_deadline), Code::unavailable);
    EXPECT_OK(link.far.network().listen({"far", 1}));
  });
}

TEST(Simulation, APausedMachineFindsThatTimeHasPassed) {
  Simulation simulation(1);
  simulation.run([&] {
    Machine& machine = simulation.add_machine("machine");
    const Instant start = now();
    Instant woke;
    machine.start([&] { woke = sleep_for(1s).ok() ? now() : start; });
    ASSERT_OK(sleep_for(1ms));
    machine.pause();
    ASSERT_OK(sleep_for(20s));
    machine.resume();
    ASSERT_OK(sleep_for(1ms));
    EXPECT_GT(woke - start, 20s);
  });
}

TEST(Simulation, AMachineSleepsByItsOwnClock) {
  Simulation simulation(1);
  simulation.run([&] {
    Machine& machine = simulation.add_machine("machine");
    machine.set_clock_drift(250'000);
    const Instant start = now();
    const Duration slept = machine.run([] {
      const Instant own_start = now();
      sleep_for(10s).ignore();
      return now() - own_start;
    });
    EXPECT_NEAR(to_seconds(slept), 10, 0.001);
    EXPECT_NEAR(to_seconds(now() - start), 8, 0.001);
  });
}

TEST(Simulation, ACrashKeepsSyncedSectorsAndAnyMixtureOfTheOthers) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Simulation simulation(seed);
    simulation.run([&] {
      Machine& machine = simulation.add_machine("machine");
      ASSERT_OK(machine.disk().replace_file("file", std::string(1536, 'o')));
      const auto file = must(machine.disk().open("file", {}));
      ASSERT_OK(file->write(0, std::string(1536, 'n')));
      ASSERT_OK(file->write_durably(1024, std::string(512, 'd')));
      machine.crash();
      machine.restart();
      EXPECT_FALSE(file->sync().ok());
      const std::string content = must(machine.disk().read_file("file"));
      outcomes.insert({content[0], content[512], content[1024]});
    });
  }
  EXPECT_THAT(outcomes, testing::ElementsAre("nnd", "nod", "ond", "ood"));
}

TEST(Simulation, AReplacedFileIsOldOrNewWheneverThePowerFails) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Simulation simulation(seed);
    simulation.run([&] {
      Machine& machine = simulation.add_machine("machine");
      ASSERT_OK(machine.disk().replace_file("file", "old"));
      bool confirmed = false;
      machine.start([&] { confirmed = machine.disk().replace_file("file", "newer").ok(); });
      ASSERT_OK(sleep_for(simulation.random().between(0ms, 2ms)));
      machine.crash();
      machine.restart();
      outcomes.insert(must(machine.disk().read_file("file")) + (confirmed ? ", confirmed" : ""));
    });
  }
  EXPECT_THAT(outcomes, testing::ElementsAre("newer", "newer, confirmed", "old"));
}

TEST(Simulation, DisksFillFailRotAndRollBack) {
  Simulation simulation(1);
  simulation.run([&] {
    Machine& machine = simulation.add_machine("machine");
    SimulatedDisk& disk = machine.disk();
    ASSERT_OK(disk.replace_file("file", "a"));
    const SimulatedDisk::Snapshot snapshot = disk.snapshot();
    const auto file = must(disk.open("file", {}));
    disk.set_capacity(1);
    EXPECT_CODE(file->write(1, "b"), Code::disk_full);

    ASSERT_OK(file->write(0, "x"));
    disk.fail_next_sync();
    EXPECT_CODE(file->sync(), Code::io_error);
    EXPECT_OK(file->sync());
    machine.crash();
    disk.flip_bits("file", 0, 2);
    machine.restart();
    EXPECT_EQ(must(disk.read_file("file")), "c");

    disk.restore(snapshot);
    EXPECT_EQ(must(disk.read_file("file")), "a");
    disk.wipe();
    EXPECT_CODE(disk.read_file("file"), Code::not_found);
  });
}

}  // namespace
}  // namespace spillway::io
