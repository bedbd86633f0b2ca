#include "backup/backup.h"

#include <gmock/gmock.h>

#include "backup/server/local_repository.h"
#include "backup/testing/backup_story.h"
#include "base/checksum.h"
#include "base/readings.h"

namespace spillway::backup {
namespace {

using namespace storage;
using testing::HasSubstr;
using testing::IsSupersetOf;

constexpr size_t extent_count = SimulatedFleet::page_count / Layout::tiny().extent_pages;

// So that a backup takes long enough for something to happen in the middle of it.
void slow_down(io::Machine& machine, io::Duration delay = 40ms) {
  machine.disk().set_delay({delay / 2, delay});
}

uint64_t bytes_sent_by_stores(BackupStory& story) {
  uint64_t bytes = 0;
  for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) {
    bytes += Readings(story.fleet().node(node)).level("store_backup_bytes_total");
  }
  return bytes;
}

TEST(Backup, TakenUnderLoadItIsTheDatabaseAtOnePosition) {
  for (const size_t more_stores : {0, 3}) {
    BackupStory::tell([&](BackupStory& story) {
      story.write(3000);
      for (size_t added = 0; added < more_stores; ++added) story.fleet().add_store();
      ASSERT_TRUE(story.write_until(
          [&] { return more_stores == 0 || story.fleet().node(5).store_figures().shards > 100; }));
      story.fleet().crash(2);

      slow_down(story.tool());
      const Lsn acknowledged = story.fleet().model().end();
      const BackupSummary backup = must(story.back_up_under_load({.location = "/backup"}));
      EXPECT_GT(backup.position, acknowledged);
      EXPECT_EQ(must(story.rebuild({"/backup"})).position, backup.position);
    });
  }
}

TEST(Backup, EachServerGetsOnlyItsShareAndTheCommandNone) {
  BackupStory::tell([](BackupStory& story) {
    story.write(2000);
    const BackupSummary backup =
        must(story.back_up_under_load({.location = BackupStory::on_servers("/monday")}));
    EXPECT_EQ(story.tool().disk().used_bytes(), 0);
    for (size_t server = 0; server < BackupStory::server_count; ++server) {
      EXPECT_LT(story.server(server).disk().used_bytes(), backup.size_bytes / 2);
    }
    EXPECT_OK(story.rebuild({BackupStory::on_servers("/monday")}));
    EXPECT_THAT(story.rebuild({"spillway://server-0:7300,server-2:7300/monday"}).status().to_string(),
                HasSubstr("is part 1 of 3; name all the servers"));
  });
}

TEST(Backup, ItsEndLiesBeyondEveryPageThoughOneServerLagsWithItsRedo) {
  BackupStory::tell([](BackupStory& story) {
    story.write(500);
    story.simulation().network().slow_down(story.server(0).name(), {10ms, 10ms});
    slow_down(story.server(1), 2ms);
    for (int round = 0; round < 5; ++round) {
      const std::string location = BackupStory::on_servers(fmt::format("/{}", round));
      must(story.back_up_under_load({.location = location}));
      ASSERT_OK(story.rebuild({location}));
    }
  });
}

TEST(Backup, AnIncrementalOneCostsWhatChangedAndFreedPagesStayFree) {
  BackupStory::tell([](BackupStory& story) {
    story.write(2000);
    for (const uint64_t page : {20, 21, 22}) story.change(PageId{page});
    must(story.back_up_at_rest({.location = "/backups/monday", .is_incremental = true}));
    const uint64_t full_bytes = bytes_sent_by_stores(story);

    story.free(PageId{20});
    story.free(PageId{21});
    story.change(PageId{100});
    EXPECT_EQ(must(story.back_up_at_rest({.location = "/backups/tuesday", .is_incremental = true})).base,
              "monday");
    EXPECT_LT(bytes_sent_by_stores(story) - full_bytes, full_bytes / 50);
    EXPECT_OK(story.rebuild({"/backups/tuesday"}));

    story.change(PageId{21});
    story.change(PageId{1000});
    EXPECT_EQ(must(story.back_up_under_load({.location = "/backups/wednesday", .is_incremental = true})).base,
              "tuesday");
    EXPECT_OK(story.rebuild({"/backups/wednesday"}));
    EXPECT_OK(story.rebuild({"/backups/monday"}));

    ASSERT_OK(story.tool().disk().remove("/backups/monday/label"));
    EXPECT_THAT(story.rebuild({"/backups/wednesday"}).status().to_string(),
                HasSubstr("needs its base: /backups/monday holds no complete backup"));
  });
}

// A base whose only disk is rolled back can be ended anew, under its old id, with the pages as they are then.
TEST(Backup, APageThatItsBaseNoLongerHasIsMissedAndNotTakenForAFreedOne) {
  BackupStory::tell([](BackupStory& story) {
    for (const uint64_t page : {1, 2}) story.change(PageId{page});
    must(story.back_up_at_rest({.location = "/backups/monday"}));
    story.change(PageId{2});
    must(story.back_up_at_rest({.location = "/backups/tuesday", .is_incremental = true}));

    story.free(PageId{1});
    story.write_until_log_is_freed([&] { story.change(PageId{2}); });
    story.undo_end(story.tool(), "/backups/monday");
    must(story.back_up_at_rest({.location = "/backups/monday"}));
    const Status checked =
        story.tool().run([&] { return check_backup(story.tool(), {"/backups/tuesday"}, quietly).status(); });
    EXPECT_CODE(checked, Code::corrupt);
    EXPECT_THAT(checked.to_string(), HasSubstr("it lacks page 1"));
  });
}

TEST(Backup, AFullOneHasNothingOfAFreedPage) {
  BackupStory::tell([](BackupStory& story) {
    for (uint64_t page = 0; page < 64; ++page) story.change(PageId{page});
    const uint64_t before = must(story.back_up_at_rest({.location = "/before"})).size_bytes;
    for (uint64_t page = 1; page < 64; ++page) story.free(PageId{page});
    EXPECT_LT(must(story.back_up_at_rest({.location = "/after"})).size_bytes, before / 10);
    EXPECT_OK(story.rebuild({"/after"}));
  });
}

TEST(Backup, ItOutlastsTheLossOfAStoreAndOfThePrimaryWithoutCopyingTwice) {
  BackupStory::tell([](BackupStory& story) {
    story.write(2000);
    slow_down(story.tool(), 200ms);
    story.begin_backup({.location = "/backup"});
    ASSERT_TRUE(story.write_until([&] { return !BackupStory::paths_on(story.tool(), "/pages-").empty(); }));
    const std::vector<std::string> copied = BackupStory::paths_on(story.tool(), "/pages-");
    story.fleet().machine(1).pause();
    story.write(10);
    story.fleet().fail_over();
    ASSERT_FALSE(story.outcome());

    ASSERT_TRUE(story.write_until([&] { return story.outcome().has_value(); }));
    EXPECT_OK(story.outcome().value());
    EXPECT_THAT(BackupStory::paths_on(story.tool(), "/pages-"), IsSupersetOf(copied));
    EXPECT_OK(story.rebuild({"/backup"}));
  });
}

void replace_two_keepers_during_a_backup(size_t named_keepers) {
  BackupStory::tell([&](BackupStory& story) {
    SimulatedFleet& fleet = story.fleet();
    story.write(2000);
    slow_down(story.tool(), 2s);
    std::vector<io::Address> named = fleet.keepers();
    named.resize(named_keepers);
    story.begin_backup({.keepers = named, .location = "/backup"});
    ASSERT_TRUE(story.write_until([&] { return !BackupStory::paths_on(story.tool(), "/redo-").empty(); }));
    for (const size_t leaving : {0, 1}) {
      const size_t joining = fleet.add_keeper();
      ASSERT_TRUE(story.write_until([&] {
        return fleet.writer()
            .replace_node(fleet.address(leaving), fleet.address(joining), io::after(10ms))
            .ok();
      }));
      fleet.crash(leaving);
    }
    ASSERT_FALSE(story.outcome());

    slow_down(story.tool(), 1ms);
    ASSERT_TRUE(story.write_until([&] { return story.outcome().has_value(); }));
    EXPECT_OK(story.outcome().value());
    EXPECT_OK(story.rebuild({"/backup"}));
  });
}

TEST(Backup, ItEndsThoughMostOfTheKeepersThatItBeganWithHaveBeenReplaced) {
  replace_two_keepers_during_a_backup(3);
}

TEST(Backup, ItEndsThoughAllKeepersThatItWasToldOfHaveBeenReplaced) {
  replace_two_keepers_during_a_backup(2);
}

TEST(Backup, AnUnfinishedOneWhoseHistoryIsDamagedOrMissingIsFinished) {
  for (const bool is_missing : {false, true}) {
    BackupStory::tell([&](BackupStory& story) {
      story.write(200);
      must(story.back_up_under_load({.location = "/backup"}));
      story.undo_end(story.tool(), "/backup");
      story.tool().disk().flip_bits("/backup/history", 20);
      if (is_missing) ASSERT_OK(story.tool().disk().remove("/backup/history"));
      story.write(10);
      ASSERT_OK(story.back_up_at_rest({.location = "/backup"}));
      EXPECT_OK(story.rebuild({"/backup"}));
    });
  }
}

TEST(Backup, ResumedAfterItsLogWasFreedItFetchesOnlyWhatChanged) {
  BackupStory::tell([](BackupStory& story) {
    story.write(2000);
    for (const uint64_t page : {1, 2}) story.change(PageId{page});
    must(story.back_up_at_rest({.location = "/backup"}));
    const uint64_t full_bytes = bytes_sent_by_stores(story);
    story.undo_end(story.tool(), "/backup");

    story.free(PageId{1});
    story.write_until_log_is_freed([&] { story.change(PageId{2}); });
    must(story.back_up_at_rest({.location = "/backup"}));
    EXPECT_LT(bytes_sent_by_stores(story) - full_bytes, full_bytes / 20);
    EXPECT_EQ(BackupStory::paths_on(story.tool(), "/pages-").size(), extent_count);
    EXPECT_OK(story.rebuild({"/backup"}));
  });
}

TEST(Backup, OneThatIsFrozenHoldsUpNeitherTheCheckpointNorCommits) {
  BackupStory::tell([](BackupStory& story) {
    story.write(2000);
    slow_down(story.tool());
    story.begin_backup({.location = "/backup"});
    ASSERT_TRUE(story.write_until([&] { return !BackupStory::paths_on(story.tool(), "/pages-").empty(); }));
    story.tool().pause();
    story.write_until_log_is_freed([&] {
      const io::Instant began = io::now();
      story.write(19);
      ASSERT_LT(io::now() - began, 500ms);
      pass(10ms);
    });
    story.tool().resume();
    ASSERT_TRUE(story.write_until([&] { return story.outcome().has_value(); }));
    EXPECT_OK(story.outcome().value());
    EXPECT_OK(story.rebuild({"/backup"}));
  });
}

TEST(Backup, ServersGoOnRecordingWhileTheCommandIsDead) {
  BackupStory::tell([](BackupStory& story) {
    story.write(2000);
    story.begin_backup({.location = BackupStory::on_servers("/monday")});
    while (BackupStory::paths_on(story.server(0), "/pages-").empty()) pass(100us);
    story.tool().crash();
    pass(1s);
    const uint64_t sent = bytes_sent_by_stores(story);

    story.write_until_log_is_freed([&] { story.write(20); });
    const Lsn acknowledged = story.fleet().model().end();
    EXPECT_GE(must(story.back_up_at_rest({.location = BackupStory::on_servers("/monday")})).position,
              acknowledged);
    EXPECT_EQ(bytes_sent_by_stores(story), sent);
    EXPECT_OK(story.rebuild({BackupStory::on_servers("/monday")}));
  });
}

TEST(Backup, ACommandThatFindsNoPlanYetGoesOnWithThatOfOneThatWasKilled) {
  BackupStory::tell([](BackupStory& story) {
    const std::string location = BackupStory::on_servers("/monday");
    slow_down(story.server(0), 200ms);
    story.simulation().network().slow_down(story.server(1).name(), {20ms, 20ms});
    story.simulation().network().slow_down(story.server(2).name(), {20ms, 20ms});
    story.begin_backup({.location = location});
    while (story.server(0).disk().paths().empty()) pass(1ms);
    story.server(0).disk().set_delay({1s, 1s});
    story.tool().crash();
    pass(200ms);
    slow_down(story.server(0), 1ms);
    EXPECT_OK(story.back_up_at_rest({.location = location}));
    EXPECT_OK(story.rebuild({location}));
  });
}

TEST(Backup, ACommandThatKnowsOfNoKeeperDoesNotSpoilTheNext) {
  BackupStory::tell([](BackupStory& story) {
    const std::string location = BackupStory::on_servers("/monday");
    must(story.back_up_under_load({.location = location}));
    story.undo_end(story.server(1), "/srv/monday");
    const BackupOptions ignorant{.cluster = story.fleet().options(0).cluster, .location = location};
    EXPECT_CODE(story.tool().run([&] { return take_backup(story.tool(), ignorant, quietly); }),
                Code::unavailable);
    EXPECT_OK(story.back_up_at_rest({.location = location}));
  });
}

TEST(Backup, AFullDiskStopsItAndLosesNothing) {
  BackupStory::tell([](BackupStory& story) {
    story.write(2000);
    story.tool().disk().set_capacity(1 * MiB);
    const Status refused = story.back_up_at_rest({.location = "/backup"}).status();
    EXPECT_CODE(refused, Code::disk_full);
    EXPECT_THAT(refused.to_string(), HasSubstr("run the same command again"));
    EXPECT_CODE(story.rebuild({"/backup"}), Code::not_found);

    story.tool().disk().set_capacity(1 * GiB);
    EXPECT_OK(story.back_up_at_rest({.location = "/backup"}));
    EXPECT_OK(story.rebuild({"/backup"}));
  });
}

TEST(Backup, AnythingButAnUnfinishedOneIsLeftAlone) {
  BackupStory::tell([](BackupStory& story) {
    io::SimulatedDisk& disk = story.tool().disk();
    must(story.back_up_at_rest({.location = "/complete"}));
    std::string old_label;
    Encoder(old_label).put_raw("SPILLBAK").put(uint32_t{1}).put_raw(std::string(84, 'x'));
    Encoder(old_label).put(crc32c(old_label));
    for (const auto& [directory, name] :
         {std::pair("/old", "/old/label"), std::pair("/other", "/other/notes")}) {
      ASSERT_OK(disk.create_directories(directory));
      ASSERT_OK(disk.replace_file(name, old_label));
    }
    const std::vector<std::string> before = disk.paths();

    EXPECT_CODE(story.back_up_at_rest({.location = "/complete"}), Code::already_exists);
    EXPECT_CODE(story.back_up_at_rest({.location = "/other"}), Code::already_exists);
    EXPECT_THAT(story.back_up_at_rest({.location = "/old"}).status().to_string(),
                HasSubstr("format version 1"));
    EXPECT_THAT(story.back_up_at_rest({.location = "/new", .is_incremental = true, .base = "old"})
                    .status()
                    .to_string(),
                HasSubstr("format version 1"));
    EXPECT_THAT(story.rebuild({"/old"}).status().to_string(), HasSubstr("format version 1"));
    EXPECT_EQ(disk.paths(), before);
  });
}

void order_part_again(BackupStory& story, const std::string& location, io::WallTime void_label) {
  story.tool().run([&] {
    LocalRepository repository(story.tool());
    const PartOrder order{1, must(read_plan(repository, location)), story.fleet().keepers(), void_label};
    EXPECT_OK(repository.advance_part(location, order));
  });
}

TEST(Backup, AnOrderThatArrivesAfterTheEndDoesNotUndoIt) {
  BackupStory::tell([](BackupStory& story) {
    must(story.back_up_at_rest({.location = "/backup"}));
    order_part_again(story, "/backup", {});
    EXPECT_OK(story.rebuild({"/backup"}));
  });
}

TEST(Backup, OneThatOnlySomeServersEndedIsIncompleteAndIsEndedAnew) {
  BackupStory::tell([](BackupStory& story) {
    const std::string location = BackupStory::on_servers("/monday");
    must(story.back_up_under_load({.location = location, .copies = 1}));
    story.undo_end(story.server(1), "/srv/monday");
    EXPECT_CODE(story.rebuild({location}), Code::not_found);
    story.write(100);
    const Lsn acknowledged = story.fleet().model().end();
    must(story.back_up_under_load({.location = location}));
    EXPECT_GE(must(story.rebuild({location})).position, acknowledged);
  });
}

TEST(Backup, APartWhoseLogWasFreedIsNotEndedBeforeItHasStartedAgain) {
  for (size_t unlabelled = 0; unlabelled < BackupStory::server_count; ++unlabelled) {
    BackupStory::tell([&](BackupStory& story) {
      const std::string location = BackupStory::on_servers("/monday");
      must(story.back_up_under_load({.location = location}));
      story.undo_end(story.server(unlabelled), "/srv/monday");
      story.write_until_log_is_freed([&] { story.change(PageId{2}); });
      const io::Instant began = io::now();
      must(story.back_up_at_rest({.location = location}));
      EXPECT_LT(io::to_seconds(io::now() - began), 5);  // A seal that fails is repeated for so long.
      EXPECT_OK(story.rebuild({location}));
    });
  }
}

TEST(Backup, ItHasJustTheCommitsFromBeforeItsTimeThoughAKeeperIsFrozen) {
  for (size_t frozen = 0; frozen < SimulatedFleet::keeper_count; ++frozen) {
    const std::string archive = BackupStory::on_servers("/archive");
    BackupStory::tell(
        [&](BackupStory& story) {
          story.change(PageId{1});
          story.fleet().machine(frozen).pause();
          std::vector<std::tuple<io::WallTime, io::WallTime, Lsn>> commits;
          for (story.begin_backup({.location = "/backup"}); !story.outcome(); pass(20ms)) {
            const io::WallTime sent = io::wall_time();
            story.change(PageId{1});
            commits.emplace_back(sent, io::wall_time(), story.fleet().model().end());
          }
          story.fleet().machine(frozen).resume();
          const RestorePoint point = must(story.rebuild({"/backup"}));
          EXPECT_EQ(story.outcome().value()->as_of, point.as_of);
          for (const auto& [sent, acknowledged, end] : commits)
            ASSERT_TRUE(end <= point.position ? sent <= point.as_of + 1ms
                                              : acknowledged >= point.as_of - 1ms);
          EXPECT_OK(story.rebuild({"/backup", archive, {point.as_of}}));
        },
        BackupStory::archiving_to(archive));
  }
}

TEST(Backup, FilesThatAreDamagedWhileServersGoOnWithoutTheCommandAreReplaced) {
  BackupStory::tell([](BackupStory& story) {
    const BackupOptions options{.location = BackupStory::on_servers("/monday"), .copies = 1};
    story.write(200);
    story.begin_backup(options);
    while (BackupStory::paths_on(story.server(1), "/pages-").empty()) pass(100us);
    story.tool().crash();
    story.write(200);
    pass(12s);
    story.server(0).disk().flip_bits(BackupStory::paths_on(story.server(0), "/pages-").at(0), 100);
    story.server(1).disk().flip_bits(BackupStory::paths_on(story.server(1), "/redo-").at(1), 100);
    ASSERT_OK(story.back_up_at_rest(options));
    EXPECT_OK(story.rebuild({options.location}));
  });
}

TEST(Backup, AnUnfinishedOneOfAFormatWithoutMarksIsResumedUnlessAnotherRestsOnIt) {
  BackupStory::tell([](BackupStory& story) {
    io::Disk& disk = story.tool().disk();
    story.write(20);
    for (const char* location : {"/daily/1", "/daily/2"})
      must(story.back_up_at_rest({.location = location, .is_incremental = true}));
    must(story.back_up_at_rest({.location = "/daily/3"}));
    for (const std::string location : {"/daily/1", "/daily/3"}) {
      std::string plan = must(disk.read_file(location + "/plan"));
      plan[Bytes("SPILLBAK").size()] = 3;
      plan.resize(plan.size() - sizeof(uint32_t));
      Encoder(plan).put(crc32c(plan));
      ASSERT_OK(disk.replace_file(location + "/plan", plan));
      ASSERT_OK(disk.remove(location + "/label"));
    }
    EXPECT_CODE(story.back_up_at_rest({.location = "/daily/1"}), Code::already_exists);
    EXPECT_OK(story.back_up_at_rest({.location = "/daily/3"}));
    EXPECT_OK(story.rebuild({"/daily/3"}));
  });
}

// Each of these fails if one of the syncs is taken out. A power cut keeps a random part of what was not
// synced, so each is tried many times.
constexpr int power_cuts = 12;

TEST(BackupAndPowerCut, OneThatHasSucceededIsWhole) {
  BackupStory::tell([](BackupStory& story) {
    story.write(200);
    for (int cut = 0; cut < power_cuts; ++cut) {
      const std::string location = fmt::format("/backup-{}", cut);
      must(story.back_up_at_rest({.location = location}));
      story.tool().crash();
      ASSERT_OK(story.rebuild({location}));
    }
  });
}

TEST(BackupAndPowerCut, ALabelNeverSurvivesWithoutItsPieces) {
  BackupStory::tell([](BackupStory& story) {
    story.write(200);
    pass(1s);
    for (int cut = 0; cut < 3 * power_cuts; ++cut) {
      const std::string location = fmt::format("/backup-{}", cut);
      story.begin_backup({.location = location});
      while (BackupStory::paths_on(story.tool(), location + "/pages-").empty()) pass(1ms);
      while (!story.outcome() && BackupStory::paths_on(story.tool(), location + "/label").empty()) pass(15us);
      story.tool().crash();
      if (!BackupStory::paths_on(story.tool(), location + "/label").empty())
        ASSERT_OK(story.rebuild({location}));
      story.tool().disk().wipe();
    }
  });
}

TEST(BackupAndPowerCut, ItCostsNoMoreThanTheWorkSinceTheLastSegment) {
  BackupStory::tell([](BackupStory& story) {
    story.write(200);
    for (int cut = 0; cut < power_cuts; ++cut) {
      const std::string path = fmt::format("/backup-{}", cut);
      story.begin_backup({.location = "spillway://server-0:7300,server-2:7300" + path});
      while (BackupStory::paths_on(story.server(0), path + "/redo-").empty()) pass(100us);
      story.tool().crash();
      story.write(1);
      while (BackupStory::paths_on(story.server(0), path + "/redo-").size() < 2) pass(50ms);
      const std::vector<std::string> saved = BackupStory::paths_on(story.server(0), path + "/");
      pass(10ms);
      story.server(0).crash();
      ASSERT_THAT(BackupStory::paths_on(story.server(0), path + "/"), IsSupersetOf(saved));
      story.start_server(0);
      pass(10ms);
    }
  });
}

TEST(BackupAndPowerCut, TheLabelOfAPartThatWasTakenUpAgainStaysAway) {
  BackupStory::tell([](BackupStory& story) {
    for (int cut = 0; cut < power_cuts; ++cut) {
      const std::string location = fmt::format("/backup-{}", cut);
      must(story.back_up_at_rest({.location = location}));
      io::Disk& disk = story.tool().disk();
      ASSERT_OK(disk.replace_file(path_in(location, unfinished_mark_name), ""));
      order_part_again(story, location,
                       must(BackupLabel::decode(must(disk.read_file(location + "/label")))).taken_at);
      story.tool().crash();
      ASSERT_TRUE(BackupStory::paths_on(story.tool(), location + "/label").empty());
    }
  });
}

}  // namespace
}  // namespace spillway::backup
