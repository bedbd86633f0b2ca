#include "backup/verify.h"

#include <gmock/gmock.h>

#include "backup/compare_logs.h"
#include "backup/testing/backup_story.h"
#include "page/page_editor.h"
#include "storage/store/store_loader.h"

namespace spillway::backup {
namespace {

using namespace storage;

ReplicaReport verify(io::Simulation& simulation, SimulatedFleet& fleet) {
  return must(verify_replicas(simulation.environment(), fleet.options(0).cluster, fleet.keepers(),
                              Layout::tiny(), [](const std::string&) {}));
}

// Gives a node a store that is up to date, and has only this page of the first extent.
void replace_store(SimulatedFleet& fleet, size_t node, const page::Page& page) {
  pass(1s);
  fleet.crash(node);
  io::Machine& machine = fleet.machine(node);
  machine.restart();
  for (const std::string& path : BackupStory::paths_on(machine, "/node/pages/"))
    ASSERT_OK(machine.disk().remove(path));
  machine.run([&] {
    const auto loader =
        must(StoreLoader::create(machine, {.cluster = fleet.options(node).cluster,
                                           .directory = "/node/pages",
                                           .self = {StoreRole::beside_keeper, fleet.address(node)},
                                           .layout = Layout::tiny()}));
    std::string image;
    page.write_image(image);
    EXPECT_OK(loader->add_extent(ExtentId{0}, {{{Layout::tiny().slot_of(page.id()), image}}}));
    EXPECT_OK(loader->finish(fleet.model().end(), {}, fleet.writer().lineage().current()));
  });
  ASSERT_OK(fleet.start(node));
  pass(2s);
}

TEST(Verify, CountsEveryCopyAndNamesDamageAndAbsence) {
  with_fleet([](io::Simulation& simulation, SimulatedFleet& fleet) {
    ASSERT_OK(fleet.write(1000));
    fleet.add_store();
    ASSERT_TRUE(fleet.settle_on(4));
    pass(5s);
    const ReplicaReport sound = verify(simulation, fleet);
    EXPECT_EQ(sound.problems, std::vector<std::string>());
    EXPECT_EQ(sound.pages, fleet.model().pages().size());
    EXPECT_EQ(sound.copies, 3 * sound.pages);

    for (uint64_t block = 0; block < 40; ++block) {
      fleet.machine(3).disk().flip_bits("/node/pages/blocks", block * Layout::tiny().block_bytes + 10);
    }
    const ReplicaReport damaged = verify(simulation, fleet);
    ASSERT_FALSE(damaged.problems.empty());
    EXPECT_NE(damaged.problems[0].find(fleet.address(3).to_string()), std::string::npos);
    pass(5s);
    EXPECT_TRUE(verify(simulation, fleet).problems.empty());

    fleet.crash(1);
    EXPECT_EQ(verify(simulation, fleet).problems.size(), 1);
  });
}

void spread_over_five(SimulatedFleet& fleet) {
  ASSERT_OK(fleet.write(1000));
  for (int store = 0; store < 2; ++store) fleet.add_store();
  ASSERT_TRUE(fleet.settle_on(5));
  pass(5s);
}

// The check is so far away that it takes many seconds, and `meanwhile` begins after `delay`.
ReplicaReport verify_around(io::Simulation& simulation, SimulatedFleet& fleet, io::Duration delay,
                            absl::FunctionRef<void()> meanwhile) {
  io::Machine& tool = simulation.add_machine("tool");
  simulation.network().slow_down("tool", {80ms, 80ms});
  std::optional<Result<ReplicaReport>> report;
  tool.start([&] {
    report = verify_replicas(tool, fleet.options(0).cluster, fleet.keepers(), Layout::tiny(), quietly);
  });
  pass(delay);
  meanwhile();
  while (!report) pass(10ms);
  tool.crash();
  return must(*std::move(report));
}

TEST(Verify, PagesThatMoveAreCheckedWhereTheyHaveGoneAndANodeThatHasLeftIsNotMissed) {
  enum class Order : uint8_t { add, drain, replace_keeper };
  for (const Order order : {Order::add, Order::drain, Order::replace_keeper}) {
    for (const io::Duration delay : {0s, 1s, 2s, 4s}) {
      SCOPED_TRACE(fmt::format("order {} after {} s", static_cast<int>(order), io::to_seconds(delay)));
      with_fleet([&](io::Simulation& simulation, SimulatedFleet& fleet) {
        spread_over_five(fleet);
        const ReplicaReport report = verify_around(simulation, fleet, delay, [&] {
          if (order == Order::add) {
            fleet.add_store();
            ASSERT_TRUE(fleet.settle_on(6));
          } else if (order == Order::drain) {
            ASSERT_OK(fleet.balancer().drain(fleet.address(3), io::after(1min)));
            fleet.crash(3);
          } else {
            const io::Address joining = fleet.address(fleet.add_keeper());
            ASSERT_OK(fleet.balancer().replace_keeper(fleet.address(0), joining, io::after(1min)));
            fleet.crash(0);
          }
        });
        EXPECT_EQ(report.problems, std::vector<std::string>());
        EXPECT_EQ(report.copies + report.uncompared_copies, 3 * fleet.model().pages().size());
      });
    }
  }
}

TEST(Verify, AStoreWhoseShardsWereMovedBecauseItWasLostIsStillNamed) {
  with_fleet([](io::Simulation& simulation, SimulatedFleet& fleet) {
    spread_over_five(fleet);
    const ReplicaReport report = verify_around(simulation, fleet, 2s, [&] {
      fleet.crash(3);
      ASSERT_TRUE(fleet.settle_on(4));
    });
    EXPECT_THAT(report.problems, testing::Contains(testing::HasSubstr(fleet.address(3).to_string())));
  });
}

TEST(Verify, NamesDamageToTheManifestsAndHasItMended) {
  using Harm = void (*)(io::Machine&, const std::string&);
  const std::array<Harm, 4> harms{
      [](io::Machine& machine, const std::string& path) { machine.disk().flip_bits(path, 30); },
      [](io::Machine& machine, const std::string& path) { machine.disk().make_unreadable(path, 0); },
      [](io::Machine& machine, const std::string& path) { CHECK_OK(machine.disk().remove(path)); },
      [](io::Machine& machine, const std::string& path) {  // Every edit, and not the header.
        const uint64_t size = machine.disk().snapshot().files.at(path).size();
        for (uint64_t offset = 4 * KiB; offset < size; offset += 4 * KiB)
          machine.disk().flip_bits(path, offset);
      }};
  for (const Harm harm : harms) {
    with_fleet([&](io::Simulation& simulation, SimulatedFleet& fleet) {
      ASSERT_OK(fleet.write(1000));
      pass(20s);
      for (const char* path : {"/node/pages/manifest-0", "/node/pages/manifest-1"})
        harm(fleet.machine(1), path);
      const ReplicaReport damaged = verify(simulation, fleet);
      ASSERT_EQ(damaged.problems.size(), 1);
      EXPECT_NE(damaged.problems[0].find(fleet.address(1).to_string()), std::string::npos);
      pass(1s);
      EXPECT_EQ(verify(simulation, fleet).problems, std::vector<std::string>());

      const Lsn checkpoint = fleet.node(1).store_figures().checkpoint;
      fleet.crash(1);
      ASSERT_OK(fleet.start(1));
      EXPECT_EQ(fleet.node(1).store_figures().checkpoint, checkpoint);
      EXPECT_EQ(fleet.node(1).store_figures().pages, fleet.model().pages().size());
    });
  }
}

// Even by its own copy, which lacks whatever the node writes from then on.
TEST(Verify, NamesAFileOfPagesOrOfTheLogThatWasReplacedByAnotherOfItsSize) {
  for (const char* part_of_path : {"/node/pages/blocks", ".log"}) {
    with_fleet([&](io::Simulation& simulation, SimulatedFleet& fleet) {
      ASSERT_OK(fleet.write(1000));
      pass(20s);
      io::SimulatedDisk& disk = fleet.machine(1).disk();
      const std::string path = BackupStory::paths_on(fleet.machine(1), part_of_path).back();
      ASSERT_OK(disk.replace_file(path, must(disk.read_file(path))));
      EXPECT_THAT(verify(simulation, fleet).problems,
                  testing::ElementsAre(testing::HasSubstr(path + " has been removed or replaced")));
      EXPECT_EQ(fleet.node(1).settings_trouble().empty(), !path.ends_with(".log"));
    });
  }
}

TEST(Verify, NamesDamageToTheKeepersControlFilesAndHasItMended) {
  with_fleet([](io::Simulation& simulation, SimulatedFleet& fleet) {
    ASSERT_OK(fleet.write(1000));
    pass(20s);
    for (const uint64_t copy : {0, 1}) {
      for (const size_t node : {0, 1})
        fleet.machine(node).disk().flip_bits("/node/log/control", copy * 32 * KiB + 50);
    }
    ASSERT_OK(fleet.machine(2).disk().remove("/node/log/control"));
    EXPECT_EQ(verify(simulation, fleet).problems.size(), 3);
    EXPECT_EQ(verify(simulation, fleet).problems, std::vector<std::string>());

    for (size_t node = 0; node < 3; ++node) fleet.crash(node);
    for (size_t node = 0; node < 3; ++node) ASSERT_OK(fleet.start(node));
    pass(5s);
    EXPECT_OK(fleet.write(100));
    EXPECT_OK(fleet.check_all_pages());
  });
}

TEST(Verify, ACopyThatCouldNotBeComparedIsNotCountedAsAgreeing) {
  BackupStory::tell([](BackupStory& story) {
    story.change(PageId{0});
    story.simulation().network().slow_down(story.fleet().address(1).host, {20ms, 20ms});
    std::optional<ReplicaReport> report;
    io::TaskGroup check(story.simulation().environment());
    check.spawn([&] { report = verify(story.simulation(), story.fleet()); });
    for (; !report; pass(2ms)) story.change(PageId{0});
    check.join();
    EXPECT_EQ(report->problems, std::vector<std::string>());
    EXPECT_GT(report->uncompared_copies, 0);
    EXPECT_EQ(report->copies + report->uncompared_copies, 3 * story.fleet().model().pages().size());
  });
}

TEST(Verify, PagesThatAreFreedMeanwhileAreNoDifference) {
  BackupStory::tell([](BackupStory& story) {
    for (uint64_t page = 0; page < 200; ++page) story.change(PageId{page});
    story.simulation().network().slow_down(story.fleet().address(1).host, {20ms, 20ms});
    std::optional<ReplicaReport> report;
    io::TaskGroup check(story.simulation().environment());
    check.spawn([&] { report = verify(story.simulation(), story.fleet()); });
    for (uint64_t page = 200; page-- > 0 && !report; pass(5ms)) story.free(PageId{page});
    check.join();
    EXPECT_EQ(report.value().problems, std::vector<std::string>());
  });
}

TEST(Verify, FindsACopyThatPassesItsChecksumsAndIsWrong) {
  BackupStory::tell([](BackupStory& story) {
    SimulatedFleet& fleet = story.fleet();
    for (const uint64_t page : {1, 2}) story.change(PageId{page});
    replace_store(fleet, 1, fleet.model().pages().at(PageId{1}));
    const ReplicaReport report = verify(story.simulation(), fleet);
    ASSERT_EQ(report.problems.size(), 1);
    EXPECT_TRUE(report.problems[0].starts_with("page 2 differs")) << report.problems[0];
  });
}

TEST(Verify, FindsAWrongCopyOfAPageThatChangesDuringTheCheck) {
  for (io::Duration delay{}; delay < 1s; delay += 100ms) {
    BackupStory::tell([&](BackupStory& story) {
      SimulatedFleet& fleet = story.fleet();
      story.change(PageId{1});
      page::Page wrong = fleet.model().pages().at(PageId{1});
      page::PageEditor(wrong).erase(wrong.size() - 1);
      replace_store(fleet, 1, wrong);

      // The third copy comes late, which leaves time between the first reading and the second.
      story.simulation().network().slow_down(fleet.address(2).host, {20ms, 20ms});
      std::optional<ReplicaReport> report;
      io::TaskGroup check(story.simulation().environment());
      check.spawn([&] { report = verify(story.simulation(), fleet); });
      pass(delay);
      log::Tail& tail = fleet.writer().tail();
      {
        log::Tail::Reservation reservation = must(tail.reserve(page::page_bytes, io::no_deadline));
        tail.append(reservation, fleet.model().change(PageId{1}));
      }
      check.join();
      ASSERT_EQ(report.value().problems.size(), 1);
      EXPECT_TRUE(report.value().problems[0].starts_with("page 1 differs"));
    });
  }
}

TEST(Verify, OneRunHasWideDamageToTheLogMendedWhetherOrNotThatIsCached) {
  for (const bool is_cached : {false, true}) {
    NodeOptions options = SimulatedFleet::small_options();
    options.log_limit_bytes = 64 * MiB;
    options.store_buffer_bytes = 64 * MiB;
    if (is_cached) options.log_cache_bytes = 64 * MiB;
    BackupStory::tell(
        [&](BackupStory& story) {
          SimulatedFleet& fleet = story.fleet();
          for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node)
            fleet.node(node).set_flusher_paused(true);
          while (fleet.model().end() < Lsn{4 * MiB}) story.change(PageId{1});
          pass(1s);
          for (const uint64_t offset : {100 * KiB, 3500 * KiB})
            fleet.machine(1).disk().flip_bits("/node/log/000000000000.log", offset);
          EXPECT_THAT(verify(story.simulation(), fleet).problems,
                      testing::ElementsAre(testing::HasSubstr("damaged")));
          pass(5s);
          EXPECT_EQ(verify(story.simulation(), fleet).problems, std::vector<std::string>());
        },
        options);
  }
}

TEST(Verify, CallsNoLogDamagedThatIsReadWhileANewWriterComes) {
  with_fleet([](io::Simulation& simulation, SimulatedFleet& fleet) {
    for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node)
      fleet.node(node).set_flusher_paused(true);
    ASSERT_TRUE(fleet.write_until(
        [&] { return raw(fleet.model().end()) > 3 * fleet.options(1).log_cache_bytes / 2; }));
    fleet.machine(1).disk().set_delay({10ms, 20ms});
    std::vector<std::string> problems;
    bool is_over = false;
    io::TaskGroup checks(simulation.environment());
    checks.spawn(
        [&] {
          while (!is_over)
            compare_logs(simulation.environment(), fleet.options(0).cluster, fleet.keepers(), problems,
                         quietly);
        },
        io::StackSize::large);
    for (int turn = 0; turn < 3; ++turn) fleet.fail_over();
    is_over = true;
    checks.join();
    EXPECT_EQ(problems, std::vector<std::string>());
  });
}

TEST(Verify, NamesAPageOfWhichAllCopiesAreQuarantinedUntilItIsFreed) {
  BackupStory::tell([](BackupStory& story) {
    story.change(PageId{1});
    story.write_redo_that_does_not_apply(PageId{1});
    pass(1s);
    EXPECT_THAT(verify(story.simulation(), story.fleet()).problems,
                testing::Contains(testing::HasSubstr("page 1 is quarantined")));
    story.free(PageId{1});
    EXPECT_EQ(verify(story.simulation(), story.fleet()).problems, std::vector<std::string>());
  });
}

TEST(Verify, FindsDamageInLogThatNobodyElseWouldRead) {
  with_fleet([](io::Simulation& simulation, SimulatedFleet& fleet) {
    for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) {
      fleet.node(node).set_flusher_paused(true);
    }
    ASSERT_TRUE(fleet.write_until(
        [&] { return raw(fleet.model().end()) > 3 * fleet.options(1).log_cache_bytes / 2; }));
    pass(1s);
    EXPECT_GE(verify(simulation, fleet).log_bytes, raw(fleet.model().end()));

    fleet.machine(1).disk().flip_bits("/node/log/000000000000.log", 10'000);
    const ReplicaReport damaged = verify(simulation, fleet);
    ASSERT_EQ(damaged.problems.size(), 1);
    EXPECT_TRUE(damaged.problems[0].starts_with(fmt::format("the log of {}", fleet.address(1))))
        << damaged.problems[0];
    pass(5s);
    EXPECT_EQ(verify(simulation, fleet).problems, std::vector<std::string>());
  });
}

}  // namespace
}  // namespace spillway::backup
