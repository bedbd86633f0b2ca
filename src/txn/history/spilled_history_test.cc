#include "txn/history/spilled_history.h"

#include <gmock/gmock.h>

#include "base/readings.h"
#include "base/testing/status_matchers.h"
#include "io/real/environment.h"
#include "io/sim/simulation.h"
#include "io/testing/temporary_directory.h"
#include "log/tail.h"
#include "page/group_builder.h"

namespace spillway::txn {
namespace {

// It takes threads: the end of the log must move while another worker decides what to keep.
TEST(SpilledHistory, ASnapshotWithinTheBoundIsKeptWhileOthersAppend) {
  constexpr size_t workers = 2;
  const io::TemporaryDirectory directory;
  io::RealEnvironment environment({.workers = workers});
  environment.run([&] {
    log::Tail tail(Lsn{8}, 16 * KiB);
    Snapshots snapshots(tail);
    const Snapshots::Loan slot = snapshots.new_slot();
    const Lsn snapshot = slot->pin(tail);
    SpilledHistory history(environment, tail, snapshots, directory.path(), 8 * GiB);

    io::TaskGroup saver(environment);
    saver.spawn_on(io::worker_index() + 1, [&] {
      for (; !io::is_cancelled(); io::yield()) history.keep_up();
    });
    page::GroupBuilder builder;
    const Bytes group = builder.finish();
    for (const io::Deadline enough = io::after(std::chrono::seconds(4)); io::now() < enough;) {
      history.keep_up();
      log::Tail::Reservation space = must(tail.reserve(4 * KiB, io::no_deadline));
      while (space.bytes() >= group.size()) tail.append(space, group);
      tail.advance_durable(tail.end());
    }
    saver.cancel_and_join();

    std::string oldest(sizeof(page::GroupHeader), ' ');
    EXPECT_OK(history.read(snapshot, oldest));
  });
}

TEST(SpilledHistory, ALargeWriteStopsToSaveItBeforeASmallOneHasTo) {
  io::Simulation simulation(1);
  simulation.run([&] {
    log::Tail tail(Lsn{8}, 16 * KiB);
    Snapshots snapshots(tail);
    const Snapshots::Loan slot = snapshots.new_slot();
    slot->pin(tail);
    SpilledHistory history(simulation.environment(), tail, snapshots, "/", 8 * GiB);
    page::GroupBuilder builder;
    const Bytes group = builder.finish();
    log::Tail::Reservation space = must(tail.reserve(4 * KiB, io::no_deadline));
    log::Tail::Reservation more = must(tail.reserve(3 * KiB, io::no_deadline));
    for (log::Tail::Reservation* part : {&space, &more}) {
      while (part->bytes() >= group.size()) tail.append(*part, group);
    }

    history.keep_up(SpilledHistory::Append::small);
    EXPECT_EQ(metric_of(history, "history_file_bytes"), 0);
    history.keep_up(SpilledHistory::Append::large);
    EXPECT_GT(metric_of(history, "history_file_bytes"), 0);
  });
}

TEST(SpilledHistory, WhileTheDiskHangsWritersGoOnAndOnlyTheOldSnapshotFails) {
  using namespace std::chrono_literals;
  io::Simulation simulation(1);
  simulation.environment().disk().set_delay({1h, 1h});
  simulation.run([&] {
    log::Tail tail(Lsn{8}, 16 * KiB);
    Snapshots snapshots(tail);
    const Snapshots::Loan slot = snapshots.new_slot();
    const Lsn snapshot = slot->pin(tail);
    SpilledHistory history(simulation.environment(), tail, snapshots, "/", 8 * GiB);
    page::GroupBuilder builder;
    const Bytes group = builder.finish();
    const io::Instant start = io::now();
    while (tail.end() - snapshot < 1 * MiB) {
      history.keep_up(SpilledHistory::Append::small);
      log::Tail::Reservation space = must(tail.reserve(4 * KiB, io::no_deadline));
      while (space.bytes() >= group.size()) tail.append(space, group);
      tail.advance_durable(tail.end());
    }
    EXPECT_LT(io::now() - start, 3s);
    std::string oldest(sizeof(page::GroupHeader), ' ');
    EXPECT_CODE(history.read(snapshot, oldest), Code::snapshot_too_old);
  });
}

TEST(SpilledHistory, ADiskThatCrawlsDoesNotSetThePaceOfShortCommits) {
  using namespace std::chrono_literals;
  io::Simulation simulation(1);
  simulation.environment().disk().set_delay({100ms, 100ms});  // About 1 MiB in a second.
  simulation.run([&] {
    log::Tail tail(Lsn{8}, 32 * MiB);
    Snapshots snapshots(tail);
    const Snapshots::Loan slot = snapshots.new_slot();
    const Lsn snapshot = slot->pin(tail);
    SpilledHistory history(simulation.environment(), tail, snapshots, "/", 8 * GiB);
    page::GroupBuilder builder;
    builder.begin_format(PageId{1}, {});
    builder.add_entry({"key", std::string(2000, 'x')});
    const Bytes group = builder.finish();
    io::Duration waited{};
    while (tail.end() - snapshot < 100 * MiB) {
      ASSERT_OK(io::sleep_for(5ms));
      const io::Instant start = io::now();
      history.keep_up(SpilledHistory::Append::small);
      waited += io::now() - start;
      log::Tail::Reservation space = must(tail.reserve(128 * KiB, io::no_deadline));
      while (space.bytes() >= group.size()) tail.append(space, group);
      tail.advance_durable(tail.end());
    }
    EXPECT_LT(io::to_seconds(waited), 4);
    std::string oldest(sizeof(page::GroupHeader), ' ');
    EXPECT_CODE(history.read(snapshot, oldest), Code::snapshot_too_old);
  });
}

// A simulated disk does not count temporary files, so what it has free stays the same.
TEST(SpilledHistory, TheFileGrowsToThreeTimesWhatItLeavesFreeAndNoFurther) {
  io::Simulation simulation(1);
  io::Machine& machine = simulation.add_machine("machine", 1);
  machine.disk().set_capacity(1 * MiB);
  simulation.run([&] {
    machine.run([&] {
      log::Tail tail(Lsn{8}, 16 * KiB);
      Snapshots snapshots(tail);
      const Snapshots::Loan slot = snapshots.new_slot();
      const Lsn snapshot = slot->pin(tail);
      SpilledHistory history(machine, tail, snapshots, "/", 8 * GiB);
      page::GroupBuilder builder;
      const Bytes group = builder.finish();
      const auto read_after = [&](uint64_t log_bytes) {
        while (tail.end() - snapshot < log_bytes) {
          history.keep_up();
          log::Tail::Reservation space = must(tail.reserve(4 * KiB, io::no_deadline));
          while (space.bytes() >= group.size()) tail.append(space, group);
          tail.advance_durable(tail.end());
        }
        std::string oldest(sizeof(page::GroupHeader), ' ');
        return history.read(snapshot, oldest);
      };
      EXPECT_OK(read_after(2 * MiB));
      EXPECT_TRUE(read_after(4 * MiB).is(Code::snapshot_too_old));
    });
  });
}

void append_empty_groups(log::Tail& tail, SpilledHistory& history, uint64_t bytes) {
  page::GroupBuilder builder;
  const Bytes group = builder.finish();
  for (const Lsn end = tail.end() + bytes; tail.end() < end; tail.advance_durable(tail.end())) {
    history.keep_up();
    log::Tail::Reservation space = must(tail.reserve(4 * KiB, io::no_deadline));
    while (space.bytes() >= group.size()) tail.append(space, group);
  }
}

TEST(SpilledHistory, AFullDiskFailsOnlyTheOldestSnapshotAndAnEmptyOneIsNotFilledForNothing) {
  io::Simulation simulation(1);
  io::Machine& machine = simulation.add_machine("machine", 1);
  machine.disk().set_capacity(1 * MiB);
  simulation.run([&] {
    machine.run([&] {
      log::Tail tail(Lsn{8}, 256 * KiB);
      Snapshots snapshots(tail);
      const Snapshots::Loan forgotten = snapshots.new_slot(), audit = snapshots.new_slot();
      const Lsn older = forgotten->pin(tail);
      SpilledHistory history(machine, tail, snapshots, "/", 8 * GiB);
      append_empty_groups(tail, history, 2 * MiB);
      const Lsn younger = audit->pin(tail);
      append_empty_groups(tail, history, 2 * MiB);
      std::string all(tail.end() - younger, ' ');
      EXPECT_CODE(history.read(older, all), Code::snapshot_too_old);
      EXPECT_OK(history.read(younger, all));

      machine.disk().set_capacity(1 * GiB);
      for (int round = 0; round < 20; ++round) {
        audit->advance(back_from(tail.end(), 1 * MiB));
        append_empty_groups(tail, history, 1 * MiB);
      }
      EXPECT_OK(history.read(back_from(tail.end(), 1 * MiB), std::span(all).first(1 * MiB)));
      EXPECT_LT(metric_of(history, "history_file_bytes"), 11 * MiB);
    });
  });
}

TEST(SpilledHistory, SnapshotsThatOverlapNeedRoomOnlyForTheirOwnHistory) {
  for (const uint64_t limit_bytes : {8 * GiB, 5 * MiB}) {  // The second ring is lapped.
    io::Simulation simulation(1);
    io::Machine& machine = simulation.add_machine("machine", 1);
    machine.disk().set_capacity(1 * MiB);
    simulation.run([&] {
      machine.run([&] {
        log::Tail tail(Lsn{8}, 16 * KiB);
        Snapshots snapshots(tail);
        const Snapshots::Loan slot = snapshots.new_slot();
        Lsn older = slot->pin(tail);
        SpilledHistory history(machine, tail, snapshots, "/", limit_bytes);
        page::GroupBuilder builder;
        const Bytes group = builder.finish();
        for (int round = 0; round < 12; ++round) {
          const Lsn younger = tail.end();
          while (tail.end() - younger < 1 * MiB) {
            history.keep_up();
            log::Tail::Reservation space = must(tail.reserve(4 * KiB, io::no_deadline));
            while (space.bytes() >= group.size()) tail.append(space, group);
            tail.advance_durable(tail.end());
          }
          std::string all(tail.end() - older, ' ');
          ASSERT_OK(history.read(older, all));
          slot->advance(older = younger);
        }
      });
    });
  }
}

}  // namespace
}  // namespace spillway::txn
