// Stores and backups that have seen what followed a copy, when that copy is put back (LI3).
#include <gmock/gmock.h>

#include "backup/expiry.h"
#include "backup/testing/backup_story.h"
#include "backup/verify.h"
#include "storage/repair/peers.h"

namespace spillway::backup {
namespace {

using namespace storage;
using testing::HasSubstr;

constexpr size_t many_starts = log::Lineage::max_recent_timelines + 1;

class CopyOfKeepers {
 public:
  explicit CopyOfKeepers(SimulatedFleet& fleet) : fleet_(fleet), model_(fleet.model()) {
    restart([&](size_t node) { disks_.push_back(fleet_.machine(node).disk().snapshot()); });
  }

  // As a snapshot of the disks is taken, which begins no timeline.
  void take_again_while_they_run() {
    model_ = fleet_.model();
    for (size_t node = 0; node < disks_.size(); ++node) disks_[node] = fleet_.machine(node).disk().snapshot();
  }

  void put_back(bool on_trust = false) {
    restart([&](size_t node) { fleet_.machine(node).disk().restore(disks_[node]); }, on_trust);
    fleet_.model() = model_;
  }
  void vouch_for_every_disk() {
    restart([](size_t) {}, /*on_trust=*/true);
  }

 private:
  void restart(absl::FunctionRef<void(size_t)> while_down, bool on_trust = false) {
    fleet_.stop_primary();  // It would tell the copies how far the log has come.
    for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) fleet_.crash(node);
    for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) {
      while_down(node);
      CHECK_OK(on_trust ? fleet_.start_on_trust(node) : fleet_.start(node));
    }
    fleet_.fail_over(on_trust ? 1s : 0s);  // A keeper takes a moment to notice the word.
  }

  SimulatedFleet& fleet_;
  PageModel model_;
  std::vector<io::SimulatedDisk::Snapshot> disks_;
};

TEST(Histories, AStoreThatCannotHearTheKeepersIsUsedByNobodyAndStopsOnceItsPagesAreGivenUp) {
  with_fleet([](io::Simulation& simulation, SimulatedFleet& fleet) {
    const size_t store = fleet.add_store();
    ASSERT_TRUE(fleet.settle_on(4));
    pass(3s);
    CopyOfKeepers copy(fleet);
    ASSERT_OK(fleet.write(300));
    pass(1s);
    for (const io::Address& keeper : fleet.keepers())
      simulation.network().cut(keeper.host, fleet.address(store).host);
    copy.put_back();
    pass(1s);
    EXPECT_OK(fleet.check_all_pages());
    for (uint64_t page = 0; page < SimulatedFleet::page_count; ++page)
      ASSERT_THAT(fleet.pages().locate(PageId{page}).stores,
                  testing::Not(testing::Contains(fleet.address(store))));

    Provenance of_peer;
    of_peer.follow(fleet.writer().lineage());
    Peers peers(simulation.environment(), fleet.options(0).cluster,
                std::bind_front(&Provenance::accept_pages_of, &of_peer));
    const auto list = [](PeerLink& link) { return link.list_extents(no_lsn).status(); };
    EXPECT_OK(peers.ask(fleet.address(0), list));
    EXPECT_THAT(peers.ask(fleet.address(store), list).to_string(), HasSubstr("another history"));

    simulation.network().heal();
    pass(20s);
    ASSERT_OK(fleet.machine(store).halt_reason());
    EXPECT_TRUE(fleet.node(store).store_figures().is_ahead_of_the_log);
    EXPECT_FALSE(fleet.node(store).is_admitted());
    EXPECT_OK(fleet.check_all_pages());

    copy.vouch_for_every_disk();
    pass(5s);
    EXPECT_THAT(fleet.machine(store).halt_reason().to_string(), HasSubstr("another history"));
  });
}

TEST(Histories, AStoreThatHasReadLaterCommitsKeepsOldCopiesFromElectingAWriter) {
  for (const bool has_restarted : {false, true}) {
    with_fleet([&](io::Simulation& simulation, SimulatedFleet& fleet) {
      const size_t store = fleet.add_store();
      ASSERT_TRUE(fleet.settle_on(4));
      pass(3s);
      std::vector<io::SimulatedDisk::Snapshot> disks;
      for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node)
        disks.push_back(fleet.machine(node).disk().snapshot());
      ASSERT_OK(fleet.write(300));
      pass(20s);
      fleet.stop_primary();
      for (size_t node = 0; node < disks.size(); ++node) fleet.crash(node);
      if (has_restarted) {
        fleet.crash(store);
        ASSERT_OK(fleet.start(store));
      }
      for (size_t node = 0; node < disks.size(); ++node) {
        fleet.machine(node).disk().restore(disks[node]);
        ASSERT_OK(fleet.start(node));
      }
      pass(1s);
      const auto writer = log::Writer::take_over(
          simulation.environment(), {.cluster = fleet.options(0).cluster, .nodes = fleet.keepers()},
          io::after(5s));
      EXPECT_THAT(writer.status().to_string(), HasSubstr("the log has reached position"));
      EXPECT_OK(fleet.machine(store).halt_reason());
    });
  }
}

TEST(Histories, AfterManyStartsAStoreOfAnotherStillStopsAndOneThatWasOnlyOffComesBack) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    const size_t stranger = fleet.add_store();
    const size_t sleeper = fleet.add_store();
    ASSERT_TRUE(fleet.settle_on(5));
    pass(3s);
    fleet.crash(sleeper);
    CopyOfKeepers copy(fleet);
    ASSERT_OK(fleet.write(10));
    pass(20s);
    fleet.crash(stranger);
    copy.put_back(/*on_trust=*/true);
    ASSERT_OK(fleet.start(sleeper));
    pass(5s);
    ASSERT_OK(fleet.write(300));
    pass(20s);
    fleet.crash(sleeper);
    for (size_t start = 0; start < many_starts; ++start) {
      // Until the keepers have saved that the marker is durable, the next start would reuse it.
      pass(1100ms);
      const CopyOfKeepers restart(fleet);
    }
    ASSERT_GT(fleet.writer().lineage().timelines.size(), many_starts);

    fleet.start(stranger).ignore();
    ASSERT_OK(fleet.start(sleeper));
    pass(30s);
    EXPECT_THAT(fleet.machine(stranger).halt_reason().to_string(), HasSubstr("another history"));
    EXPECT_TRUE(fleet.node(sleeper).is_admitted());
    EXPECT_OK(fleet.check_all_pages());
  });
}

TEST(Histories, NorIsItNamedToMemoryNodesBeforeThePrimaryHasAskedForItsHistory) {
  with_fleet([](io::Simulation& simulation, SimulatedFleet& fleet) {
    const size_t store = fleet.add_store();
    ASSERT_TRUE(fleet.settle_on(4));
    pass(3s);
    CopyOfKeepers copy(fleet);
    ASSERT_OK(fleet.write(300));
    pass(1s);
    for (const io::Address& keeper : fleet.keepers())
      simulation.network().cut(keeper.host, fleet.address(store).host);
    simulation.network().cut(fmt::format("primary-{}", fleet.options(0).cluster), fleet.address(store).host);
    copy.put_back();
    pass(1s);
    size_t named = 0;
    for (uint64_t page = 0; page < SimulatedFleet::page_count; ++page)
      named += std::ranges::count(fleet.pages().locate(PageId{page}).stores, fleet.address(store));
    EXPECT_EQ(named, 0);
    EXPECT_FALSE(fleet.pages().locate(PageId{0}).stores.empty());
  });
}

TEST(Histories, APrimaryDoesNotTakeThePlacementOfAKeeperThatIsLeftOver) {
  with_fleet([](io::Simulation& simulation, SimulatedFleet& fleet) {
    ASSERT_OK(fleet.write(100));
    pass(3s);
    CopyOfKeepers copy(fleet);
    const size_t store = fleet.add_store();
    ASSERT_TRUE(fleet.settle_on(4));
    pass(15s);
    fleet.crash(store);
    const io::SimulatedDisk::Snapshot abandoned = fleet.machine(2).disk().snapshot();
    copy.put_back();
    ASSERT_OK(fleet.write(100));
    pass(2s);

    fleet.crash(2);
    fleet.machine(2).disk().restore(abandoned);
    ASSERT_OK(fleet.start(2));
    fleet.fail_over();
    pass(2s);
    ASSERT_TRUE(fleet.balancer().placement());
    EXPECT_FALSE(fleet.balancer().placement()->is_spread());
    EXPECT_OK(fleet.check_all_pages());
    const ReplicaReport report = must(verify_replicas(simulation.environment(), fleet.options(0).cluster,
                                                      fleet.keepers(), Layout::tiny(), quietly));
    EXPECT_THAT(report.problems, testing::Contains(HasSubstr("another history")));
  });
}

// Damage keeps it from flushing, and its peers are out of reach until they have restarted.
TEST(Histories, AStoreWithNoRoomForRedoStillLearnsOfANewTimelineAndIsRepaired) {
  NodeOptions options = SimulatedFleet::small_options();
  options.log_limit_bytes = 64 * MiB;
  const auto story = [](io::Simulation& simulation, SimulatedFleet& fleet) {
    ASSERT_OK(fleet.write(2000));
    pass(30s);
    for (const size_t peer : {1, 2})
      simulation.network().cut(fleet.address(0).host, fleet.address(peer).host);
    io::Machine& machine = fleet.machine(0);
    const std::string path = Node::pages_directory(SimulatedFleet::node_directory) + "/blocks";
    const uint64_t size = machine.run([&] { return must(must(machine.disk().open(path, {}))->size()); });
    for (uint64_t offset = 10; offset < size; offset += 512) machine.disk().flip_bits(path, offset);
    const auto lag_bytes = [&] { return fleet.model().end() - fleet.node(0).store_figures().applied; };
    for (int round = 0; lag_bytes() < 4 * MiB; ++round) {
      ASSERT_LT(round, 100);
      ASSERT_OK(fleet.write(3000));
    }

    for (const size_t peer : {1, 2}) {
      fleet.crash(peer);
      ASSERT_OK(fleet.start(peer));
    }
    fleet.fail_over();
    ASSERT_OK(fleet.write(20));
    pass(2s);
    simulation.network().heal();
    pass(60s);
    EXPECT_EQ(fleet.node(0).store_figures().damaged_pages, 0);
    fleet.crash(2);
    pass(2s);
    EXPECT_OK(fleet.write(20));
    EXPECT_OK(fleet.check_all_pages());
  };
  with_fleet(story, options);
}

TEST(Histories, AnUnfinishedBackupIsNotContinuedInAnother) {
  BackupStory::tell([](BackupStory& story) {
    story.write(500);
    pass(3s);
    CopyOfKeepers copy(story.fleet());
    story.write(100);
    story.tool().disk().set_delay({20ms, 20ms});
    story.begin_backup({.location = "/monday"});
    while (BackupStory::paths_on(story.tool(), "/monday/pages-").size() < 2) pass(1ms);
    story.tool().crash();
    story.tool().restart();
    copy.put_back();
    ASSERT_OK(story.fleet().write(300));
    EXPECT_THAT(story.back_up_at_rest({.location = "/monday"}).status().to_string(),
                HasSubstr("another history"));
  });
}

TEST(Histories, NorIsOneWhosePagesAreAheadOfTheRedoThatItHasSaved) {
  BackupStory::tell([](BackupStory& story) {
    story.write(500);
    CopyOfKeepers copy(story.fleet());
    story.tool().disk().set_delay({20ms, 20ms});
    story.begin_backup({.location = "/monday"});
    const auto pieces = [&] { return BackupStory::paths_on(story.tool(), "/monday/pages-").size(); };
    while (pieces() == 0) pass(1ms);
    copy.take_again_while_they_run();
    story.write(100);
    while (pieces() < 22) pass(1ms);  // Of 25, nine at a time.
    ASSERT_FALSE(story.outcome());
    story.tool().crash();
    story.tool().restart();
    copy.put_back();
    ASSERT_OK(story.fleet().write(300));
    EXPECT_THAT(story.back_up_at_rest({.location = "/monday"}).status().to_string(),
                HasSubstr("another history"));
  });
}

TEST(Histories, ThePointOfACopyCoversPagesThatChangedAfterItsLinkWasMade) {
  with_fleet([](io::Simulation& simulation, SimulatedFleet& fleet) {
    Provenance provenance;
    provenance.follow(fleet.writer().lineage());
    Peers peers(simulation.environment(), fleet.options(0).cluster,
                std::bind_front(&Provenance::accept_pages_of, &provenance));
    Lsn newest{};
    const auto take = [&](const page::Page& page, Bytes) {
      newest = std::max(newest, page.lsn());
      return Status();
    };
    for (int round = 0; round < 2; ++round) {
      ASSERT_OK(fleet.write(500));
      ASSERT_OK(peers.ask(fleet.address(0), [&](PeerLink& link) {
        return link.copy_extent({ExtentId{0}, fleet.model().end()}, Layout::tiny(), take);
      }));
      EXPECT_LT(newest, provenance.point().position);
    }
    ASSERT_OK(fleet.write(2000));
    const auto page = std::make_unique<page::Page>();
    const auto& [id, latest] = *fleet.model().pages().begin();
    ASSERT_OK(peers.ask(fleet.address(0),
                        [&](PeerLink& link) { return link.read_latest_page(id, latest.lsn(), *page); }));
    EXPECT_LT(page->lsn(), provenance.point().position);
  });
}

TEST(Histories, ARestoreToATimeBeforeACopyWasPutBackHasWhatWasThereAtThatTime) {
  for (const bool restarts_meanwhile : {false, true}) {
    const RestoreSource source{"/monday", BackupStory::on_servers("/archive")};
    BackupStory::tell(
        [&](BackupStory& story) {
          CopyOfKeepers copy(story.fleet());
          story.write(100);
          must(story.back_up_at_rest({.location = source.backup}));
          std::map<io::WallTime, Lsn> states;
          const auto write_and_note = [&] {
            story.write(100);
            pass(2s);
            states[io::wall_time()] = story.fleet().model().end();
            pass(2s);
          };
          write_and_note();
          copy.take_again_while_they_run();
          write_and_note();
          for (int start = 0; restarts_meanwhile && start < 3; ++start) {
            const CopyOfKeepers restart(story.fleet());
            write_and_note();
          }
          copy.put_back();
          ASSERT_OK(story.fleet().write(100));
          pass(2s);
          for (const auto& [time, end] : states) {
            const Result<RestorePoint> point = story.rebuild({source.backup, source.archive, {time}});
            ASSERT_OK(point.status());
            EXPECT_EQ(point->position, end);
          }
        },
        BackupStory::archiving_to(source.archive));
  }
}

// The copy is taken while the keepers run, so what followed it is no timeline of its own.
TEST(Histories, ARestoreDoesNotChooseBetweenATimelineAndTheRestOfItsParent) {
  const RestoreSource source{"/monday", BackupStory::on_servers("/archive")};
  BackupStory::tell(
      [&](BackupStory& story) {
        SimulatedFleet& fleet = story.fleet();
        CopyOfKeepers copy(fleet);
        story.write(100);
        must(story.back_up_at_rest({.location = source.backup}));
        story.write(100);
        pass(2s);
        copy.take_again_while_they_run();
        story.write(100);
        pass(2s);
        const log::TimelinePoint earlier = fleet.writer().lineage().point_at(fleet.model().end());
        copy.put_back();
        ASSERT_OK(fleet.write(300));
        pass(2s);
        const log::TimelinePoint later = fleet.writer().lineage().point_at(fleet.model().end());

        const auto through = [&](std::optional<log::TimelineId> timeline) {
          return RestoreSource{
              source.backup, source.archive, {.accepts_archive_end = true, .timeline = timeline}};
        };
        const std::string refusal = story.rebuild(through(std::nullopt)).status().to_string();
        EXPECT_THAT(refusal, HasSubstr("continued twice"));
        for (const log::TimelinePoint& end : {earlier, later})
          EXPECT_THAT(refusal, HasSubstr(fmt::format("{:016x}", raw(end.timeline))));
        EXPECT_EQ(must(story.rebuild(through(earlier.timeline))).position, earlier.position);
        const BackupCheck check = must(
            story.tool().run([&] { return check_backup(story.tool(), through(later.timeline), quietly); }));
        EXPECT_GE(check.end_of_archive->position, later.position);
        EXPECT_THAT(story.rebuild(through(log::TimelineId{1})).status().to_string(),
                    HasSubstr("does not reach timeline"));
      },
      BackupStory::archiving_to(source.archive));
}

TEST(Histories, ABackupOfAnotherIsNoBaseHoweverOftenTheClusterIsStarted) {
  BackupStory::tell([](BackupStory& story) {
    story.write(100);
    CopyOfKeepers copy(story.fleet());
    story.write(1);
    must(story.back_up_at_rest({.location = "/daily/abandoned"}));
    copy.put_back();
    ASSERT_OK(story.fleet().write(100));
    for (size_t start = 0; start < many_starts; ++start) {
      const CopyOfKeepers restart(story.fleet());
      ASSERT_OK(story.fleet().write(1));
    }
    ASSERT_GT(story.fleet().writer().lineage().timelines.size(), many_starts);
    EXPECT_THAT(
        story.back_up_at_rest({.location = "/daily/later", .is_incremental = true, .base = "abandoned"})
            .status()
            .to_string(),
        HasSubstr("history"));
  });
}

// Of a backup of what followed a copy, once the copy has been put back, started so often, and backed up.
BackupFate fate_of_abandoned_backup(size_t starts) {
  BackupFate fate{};
  BackupStory::tell([&](BackupStory& story) {
    story.write(100);
    CopyOfKeepers copy(story.fleet());
    story.write(1);
    must(story.back_up_at_rest({.location = "/daily/abandoned"}));
    copy.put_back();
    ASSERT_OK(story.fleet().write(100));
    for (size_t start = 0; start < starts; ++start) {
      const CopyOfKeepers restart(story.fleet());
      ASSERT_OK(story.fleet().write(1));
    }
    must(story.back_up_at_rest({.location = "/daily/later"}));
    fate = must(story.tool().run([&] {
             return expire_backups(story.tool(), {"/daily"}, quietly);
           })).fates.front();
  });
  return fate;
}

TEST(Histories, ABackupOfAnotherDoesNotExpireHoweverOftenTheClusterIsStarted) {
  ASSERT_EQ(fate_of_abandoned_backup(1), BackupFate::kept);
  EXPECT_EQ(fate_of_abandoned_backup(many_starts), BackupFate::kept);
}

}  // namespace
}  // namespace spillway::backup
