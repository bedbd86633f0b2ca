#include "log/keeper/log_file.h"

#include "log/testing/simulated_keepers.h"

namespace spillway::log {
namespace {

// A log file that is opened afresh after every crash.
class OneLog {
 public:
  explicit OneLog(io::Simulation& simulation) : machine_(simulation.add_machine("keeper")) {
    CHECK_OK(machine_.disk().create_directories("/log"));
    reopen();
  }

  LogFile* operator->() { return &*log_; }
  io::Machine& machine() { return machine_; }

  void reopen(Lsn base = {}, Epoch adopted = Epoch{1}) {
    machine_.crash();
    machine_.restart();
    log_.reset();
    segments_.emplace(machine_, "/log", 16 * KiB);
    CHECK_OK(segments_->open());
    for (uint64_t index = 0; index < 8; ++index) CHECK_OK(segments_->provide(index, [] { return false; }));
    log_.emplace(machine_, ClusterId{1}, *segments_, 0);
    log_->recover(base, adopted, {});
  }

  // Returns the group.
  std::string write(size_t size, char letter) {
    std::string group = group_of(std::string(size, letter));
    log_->append(group);
    CHECK_OK(log_->sync());
    return group;
  }

  std::string content() {
    std::string bytes;
    log_->read(Lsn{}, log_->synced(), bytes);
    return bytes;
  }

  Segments& segments() { return *segments_; }

 private:
  io::Machine& machine_;
  std::optional<Segments> segments_;
  std::optional<LogFile> log_;
};

template <typename Story>
void with_log(uint64_t seed, Story story) {
  io::Simulation simulation(seed);
  simulation.run([&] {
    OneLog log(simulation);
    story(log, simulation.random());
  });
}

TEST(LogFile, ATornWriteIsCutAtAWholeGroupAndSparesWhatWasSynced) {
  size_t torn_in_between = 0;
  for (uint64_t seed = 1; seed <= 500; ++seed) {
    with_log(seed, [&](OneLog& log, io::Random& random) {
      std::string written = log.write(random.below(20'000), 'a');
      std::vector<size_t> ends{written.size()};
      for (int count = 0; count < 3; ++count) {
        const std::string group = group_of(std::string(random.below(count == 2 ? 20'000 : 300), 'b'));
        log->append(group);
        ends.push_back((written += group).size());
      }
      io::TaskGroup syncing(log.machine());
      syncing.spawn([&] { log->sync().ignore(); });
      io::sleep_for(random.between(0us, 400us)).ignore();
      log.machine().crash();
      syncing.join();

      log.reopen();
      const size_t end = raw(log->synced());
      EXPECT_EQ(std::ranges::count(ends, end), 1);
      EXPECT_EQ(log.content(), written.substr(0, end));
      torn_in_between += end != ends.front() && end != ends.back();
    });
  }
  EXPECT_GT(torn_in_between, 0);
}

TEST(LogFile, DamageBeforeALaterWriteIsNotTheEndAndCanBePatched) {
  with_log(1, [](OneLog& log, io::Random&) {
    std::string written = log.write(2000, 'a');
    written += log.write(100, 'b');
    log.machine().disk().flip_bits("/log/000000000000.log", sector_bytes + 100);
    log.reopen();
    EXPECT_EQ(raw(log->synced()), written.size());

    // The next write rewrites the block, and must not pass the damage off as log.
    written += log.write(100, 'c');
    EXPECT_EQ(log.content(), written.substr(0, sector_payload));
    ASSERT_OK(log->patch(Lsn{sector_payload}, Bytes(written).substr(sector_payload, 600)));
    log.reopen();
    EXPECT_EQ(log.content(), written);
  });
}

TEST(LogFile, WhatLiesBeyondACutNeverComesBack) {
  with_log(1, [](OneLog& log, io::Random&) {
    std::string kept = log.write(700, 'a');
    const Lsn cut = log->synced();
    for (int count = 0; count < 5; ++count) log.write(1000, 'b');
    log.reopen(cut, Epoch{2});
    EXPECT_EQ(log.content(), kept);
    kept += log.write(1000, 'c');  // It ends exactly where an old group begins.
    log.reopen(cut, Epoch{2});
    EXPECT_EQ(log.content(), kept);
  });
}

// Both names would be one file, and recycling the old one would overwrite the new.
TEST(LogFile, ACrashWhileRecyclingDoesNotLeaveASegmentWithTwoNames) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    with_log(seed, [](OneLog& log, io::Random& random) {
      ASSERT_OK(log.segments().retire_before(1, 8));
      io::TaskGroup recycling(log.machine());
      recycling.spawn([&] { log.segments().provide(8, [] { return true; }).ignore(); });
      io::sleep_for(random.between(0us, 800us)).ignore();
      log.machine().crash();
      recycling.join();
      EXPECT_EQ(log.machine().disk().paths().size(), 8);
    });
  }
}

TEST(LogFile, ASegmentThatCouldNotBeOpenedOnAFullDiskIsRetiredLikeAnyOther) {
  with_log(1, [](OneLog& log, io::Random&) {
    io::SimulatedDisk& disk = log.machine().disk();
    ASSERT_OK(must(disk.open("/log/000000000003.log", {}))->truncate(0));
    disk.set_capacity(disk.used_bytes());
    Segments segments(log.machine(), "/log", 16 * KiB);
    ASSERT_OK(segments.open());
    ASSERT_EQ(segments.find(3), nullptr);
    ASSERT_OK(segments.retire_before(8, 0));
    EXPECT_TRUE(disk.paths().empty());
  });
}

TEST(LogFile, ASegmentWhoseNameFindsTheDiskFullIsRefusedUntilThereIsRoom) {
  with_log(1, [](OneLog& log, io::Random&) {
    io::SimulatedDisk& disk = log.machine().disk();
    const auto provide = [&] { return log.segments().provide(8, [] { return true; }); };
    disk.set_too_full_to_sync_names(true);
    EXPECT_CODE(provide(), Code::disk_full);
    EXPECT_OK(log.segments().retire_before(1, 8));
    EXPECT_CODE(provide(), Code::disk_full);
    EXPECT_EQ(log.segments().find(8), nullptr);
    ASSERT_TRUE(log.machine().is_up());

    disk.set_too_full_to_sync_names(false);
    ASSERT_OK(provide());
    log.machine().crash();
    log.machine().restart();
    EXPECT_EQ(std::ranges::count(disk.paths(), "/log/000000000008.log"), 1);
  });
}

TEST(LogFile, WhatAKilledProcessLeftIsMadeDurableThoughTheFirstSyncFindsTheDiskFull) {
  with_log(1, [](OneLog& log, io::Random&) {
    io::SimulatedDisk& disk = log.machine().disk();
    const std::string path = "/log/000000000000.log";
    const std::string left(16 * KiB, 'x');
    ASSERT_OK(must(disk.open(path, {}))->write(0, left));
    disk.fail_next_sync(Code::disk_full);
    ASSERT_OK(Segments(log.machine(), "/log", 16 * KiB).open());
    ASSERT_TRUE(log.machine().is_up());
    log.machine().crash();
    log.machine().restart();
    EXPECT_TRUE(must(disk.read_file(path)) == left);
  });
}

TEST(LogFile, ARecycledSegmentHoldsNothing) {
  with_log(1, [](OneLog& log, io::Random&) {
    const size_t whole_segment = log.segments().payload_bytes() - group_of("x").size() + 1;
    for (int count = 0; count < 8; ++count) log.write(whole_segment, 'a');
    const Lsn end = log->synced();
    ASSERT_OK(log.segments().retire_before(1, 8));
    ASSERT_OK(log.segments().provide(8, [] { return true; }));
    log.reopen(end);
    EXPECT_EQ(log->synced(), end);
  });
}

}  // namespace
}  // namespace spillway::log
