#include "backup/expiry.h"

#include <gmock/gmock.h>

#include <set>

#include "backup/testing/backup_story.h"

namespace spillway::backup {
namespace {

using namespace storage;
using enum BackupFate;
using testing::ElementsAre;

io::WallTime day(int number) { return io::WallTime(std::chrono::days(number)); }

// The backup of that day. A base of zero makes it a full one.
CatalogEntry backup_of_day(int number, int base = 0, ClusterId cluster = ClusterId{7}) {
  const BackupPlan plan{
      .id = BackupId(number), .cluster = cluster, .base = BackupId(base), .base_name = std::to_string(base)};
  return {.name = std::to_string(number),
          .plan = plan,
          .is_complete = true,
          .taken_at = day(number),
          .running_time = std::chrono::days(number)};
}

CatalogEntry unfinished_backup(int number, int base) {
  CatalogEntry backup = backup_of_day(number, base);
  backup.is_complete = false;
  backup.is_marked_unfinished = true;
  return backup;
}

TEST(ExpiryPolicy, KeepsTheNewestAndAllThatTheyRestOn) {
  const std::vector backups{backup_of_day(1), backup_of_day(2), backup_of_day(3, 2), backup_of_day(4, 2),
                            backup_of_day(5, 4)};
  EXPECT_THAT(decide_fates(backups, {1}, day(0)),
              ElementsAre(expired, kept_as_base, expired, kept_as_base, kept));
  EXPECT_THAT(decide_fates(backups, {4}, day(0)), ElementsAre(expired, kept, kept, kept, kept));
}

TEST(ExpiryPolicy, AWindowKeepsTheLastBackupBeforeItToo) {
  const std::vector backups{backup_of_day(1), backup_of_day(3), backup_of_day(5), backup_of_day(7)};
  EXPECT_THAT(decide_fates(backups, {1, std::chrono::days(3)}, day(7)),
              ElementsAre(expired, kept, kept, kept));
}

TEST(ExpiryPolicy, OnlyBackupsThatCanBeRestoredCountAndEachClusterHasItsOwn) {
  EXPECT_THAT(decide_fates({backup_of_day(1), backup_of_day(3, 2)}, {1}, day(0)), ElementsAre(kept, broken));
  EXPECT_THAT(decide_fates({unfinished_backup(3, 1), backup_of_day(1), backup_of_day(2)}, {1}, day(0)),
              ElementsAre(unfinished, kept_as_base, kept));
  EXPECT_THAT(decide_fates({backup_of_day(1), backup_of_day(2, 0, ClusterId{8})}, {1}, day(0)),
              ElementsAre(kept, kept));
}

TEST(ExpiryPolicy, OnlyABackupOfTheSameHistoryTakesThePlaceOfAnother) {
  const auto on_timeline = [](CatalogEntry backup, uint64_t timeline) {
    backup.lineage = log::Lineage().continued(Lsn{100}, log::TimelineId{timeline}, false);
    backup.point = backup.lineage.point_at(Lsn{200});
    backup.plan.began_at = backup.is_complete ? Lsn{200} : no_lsn;
    return backup;
  };
  const std::vector backups{on_timeline(unfinished_backup(4, 0), 1), on_timeline(backup_of_day(1), 3),
                            on_timeline(backup_of_day(2), 2), on_timeline(backup_of_day(3), 2)};
  EXPECT_THAT(decide_fates(backups, {1}, day(9)), ElementsAre(unfinished, kept, expired, kept));
}

TEST(ExpiryPolicy, EachOfTwoHistoriesWithACommonPastCountsItsOwn) {
  const log::Lineage past = log::Lineage().continued(Lsn{100}, log::TimelineId{1}, false);
  const auto at = [](int number, const log::Lineage& lineage, Lsn position) {
    CatalogEntry backup = backup_of_day(number);
    backup.lineage = lineage;
    backup.point = lineage.point_at(position);
    return backup;
  };
  const std::vector backups{at(1, past, Lsn{150}), at(2, past, Lsn{200}),
                            at(3, past.continued(Lsn{300}, log::TimelineId{2}, false), Lsn{400}),
                            at(6, past.continued(Lsn{300}, log::TimelineId{3}, false), Lsn{400})};
  EXPECT_THAT(decide_fates(backups, {1}, day(6)), ElementsAre(expired, expired, kept, kept));
  EXPECT_THAT(decide_fates(backups, {2}, day(6)), ElementsAre(expired, kept, kept, kept));
  EXPECT_THAT(decide_fates(backups, {1, std::chrono::days(1)}, day(6)),
              ElementsAre(expired, kept, kept, kept));
}

TEST(ExpiryPolicy, ABaseThatWasRenamedIsKeptSinceRenamingItBackMendsTheChain) {
  std::vector backups{backup_of_day(1), backup_of_day(2, 1), backup_of_day(3), backup_of_day(4, 2)};
  backups[1].name = "renamed";
  EXPECT_THAT(decide_fates(backups, {1}, day(0)), ElementsAre(kept_as_base, kept_as_base, kept, broken));
}

TEST(ExpiryPolicy, ALinkIsNeitherRemovedNorCountedButKeepsItsBase) {
  std::vector backups{backup_of_day(1), backup_of_day(2), backup_of_day(3), backup_of_day(4, 2)};
  backups[0].is_link = backups[3].is_link = true;
  EXPECT_THAT(decide_fates(backups, {1}, day(0)), ElementsAre(linked_and_old, kept_as_base, kept, linked));
}

TEST(ExpiryPolicy, ABackupFromASlowClockDoesNotEndTheWindow) {
  std::vector backups{backup_of_day(1), backup_of_day(5), backup_of_day(6), backup_of_day(7)};
  backups[2].taken_at = day(2);
  EXPECT_THAT(decide_fates(backups, {1, std::chrono::days(3)}, day(7)), ElementsAre(kept, kept, kept, kept));
}

TEST(ExpiryPolicy, AClockThatIsAheadDoesNotEndTheWindow) {
  const std::vector backups{backup_of_day(1), backup_of_day(3), backup_of_day(5), backup_of_day(7)};
  EXPECT_THAT(decide_fates(backups, {1, std::chrono::days(3)}, day(37)),
              ElementsAre(expired, kept, kept, kept));
}

TEST(ExpiryPolicy, NorIfItHasDatedSomeBackups) {
  std::vector backups{backup_of_day(1), backup_of_day(3), backup_of_day(5), backup_of_day(6),
                      backup_of_day(7)};
  for (const size_t index : {3, 4}) backups[index].taken_at += std::chrono::days(30);
  const auto fates = [&] { return decide_fates(backups, {1, std::chrono::days(3)}, day(37)); };
  EXPECT_THAT(fates(), ElementsAre(expired, kept, kept, kept, kept));
  backups[4].taken_at = day(7);
  EXPECT_THAT(fates(), ElementsAre(expired, kept, kept, kept, kept));
}

TEST(ExpiryPolicy, TheDateThatAnEarlierVersionGaveDoesNotEndTheWindow) {
  std::vector backups{backup_of_day(1), backup_of_day(3), backup_of_day(37)};
  for (CatalogEntry& backup : backups) backup.running_time = {};
  EXPECT_THAT(decide_fates(backups, {1, std::chrono::days(3)}, day(37)), ElementsAre(kept, kept, kept));
  backups.push_back(backup_of_day(38));
  EXPECT_THAT(decide_fates(backups, {1, std::chrono::days(3)}, day(38)),
              ElementsAre(expired, kept, kept, kept));
}

Result<ExpiryReport> expire(BackupStory& story, const ExpiryOptions& options) {
  if (!story.tool().is_up()) story.tool().restart();
  return story.tool().run([&] { return expire_backups(story.tool(), options, quietly); });
}

TEST(ExpiryPolicy, WithoutBirthsATombstoneFreesNoRecord) {
  const auto whereabouts = [](uint32_t birth_in_record, bool was_announced, uint32_t birth_of_removed) {
    CatalogEntry heir = backup_of_day(2);
    heir.tombstones.insert({.backup = BackupId{1}, .directory = birth_of_removed});
    const StoredRecord record{{.backup = BackupId{1}, .birth = birth_in_record}, {}, was_announced};
    return find_whereabouts(record, {{0, {.backups = {heir}}}}, {});
  };
  EXPECT_EQ(whereabouts(unknown_birth, true, unknown_birth), Whereabouts::missing);
  EXPECT_EQ(whereabouts(unknown_birth, true, birth_of_original), Whereabouts::gone);
  EXPECT_EQ(whereabouts(unknown_birth, false, unknown_birth), Whereabouts::missing);
  EXPECT_EQ(whereabouts(unknown_birth, false, birth_of_original), Whereabouts::missing);
  EXPECT_EQ(whereabouts(unknown_birth, true, birth_of_undated_copy), Whereabouts::missing);
  EXPECT_EQ(whereabouts(birth_of_undated_copy, false, birth_of_undated_copy), Whereabouts::missing);
}

TEST(Expiry, FreesSpaceOnEveryServerAndWhatIsKeptRestoresToTheEnd) {
  const std::string archive = BackupStory::on_servers("/archive");
  BackupStory::tell(
      [&](BackupStory& story) {
        for (const char* name : {"1-full", "2", "3-full", "4"}) {
          story.write(1500);
          must(story.back_up_under_load({.location = BackupStory::on_servers("/daily/") + name,
                                         .is_incremental = !Bytes(name).ends_with("full")}));
        }
        story.write(500);
        pass(1s);
        const uint64_t archived = BackupStory::bytes_on(story.server(0), "/archive/");
        const std::vector<std::string> before = story.server(0).disk().paths();
        ExpiryOptions options{BackupStory::on_servers("/daily"), archive, {1}, true};
        EXPECT_THAT(must(expire(story, options)).fates, ElementsAre(expired, expired, kept_as_base, kept));
        EXPECT_EQ(story.server(0).disk().paths(), before);

        options.is_dry_run = false;
        EXPECT_GT(must(expire(story, options)).expired_archive_files, 0);
        EXPECT_LT(BackupStory::bytes_on(story.server(0), "/archive/"), archived * 2 / 3);
        for (size_t server = 0; server < BackupStory::server_count; ++server) {
          EXPECT_THAT(must(story.server(server).disk().list("/srv/daily")), ElementsAre("3-full", "4"));
        }
        for (const char* name : {"/daily/3-full", "/daily/4"}) {
          EXPECT_EQ(must(story.rebuild({BackupStory::on_servers(name), archive})).position,
                    story.fleet().model().end());
        }
      },
      BackupStory::archiving_to(archive));
}

TEST(Expiry, AnUnfinishedBackupGoesOnceALaterOneHasOvertakenIt) {
  BackupStory::tell([](BackupStory& story) {
    story.write(100);
    must(story.back_up_at_rest({.location = "/backups/1"}));
    must(story.back_up_at_rest({.location = "/backups/2", .is_incremental = true}));
    story.undo_end(story.tool(), "/backups/2");
    pass(2min);
    EXPECT_THAT(must(expire(story, {"/backups"})).fates, ElementsAre(unfinished, kept));
    story.write(100);
    must(story.back_up_at_rest({.location = "/backups/3"}));
    EXPECT_THAT(must(expire(story, {"/backups"})).fates, ElementsAre(unfinished, kept_as_base, kept));
    pass(2min);
    EXPECT_THAT(must(expire(story, {"/backups"})).fates, ElementsAre(expired, expired, kept));
    EXPECT_THAT(must(story.tool().disk().list("/backups")), ElementsAre("3"));
  });
}

TEST(Expiry, ABackupThatLacksAFileOrRestsOnOneThatLacksAPieceDoesNotCount) {
  BackupStory::tell([](BackupStory& story) {
    story.write(100);
    for (const char* name : {"/backups/1", "/backups/2"}) must(story.back_up_at_rest({.location = name}));
    must(story.back_up_at_rest({.location = "/backups/3", .is_incremental = true}));
    const auto fates_without = [&](const char* file) {
      const io::SimulatedDisk::Snapshot whole = story.tool().disk().snapshot();
      CHECK_OK(story.tool().disk().remove(BackupStory::paths_on(story.tool(), file).front()));
      const std::vector<BackupFate> fates = must(expire(story, {"/backups"})).fates;
      story.tool().disk().restore(whole);
      return fates;
    };
    EXPECT_THAT(fates_without("/2/pages-"), ElementsAre(kept, broken, broken));
    EXPECT_THAT(fates_without("/3/pages-"), ElementsAre(expired, kept, broken));
    EXPECT_THAT(fates_without("/3/redo-"), ElementsAre(expired, kept, broken));
    EXPECT_THAT(fates_without("/2/redo-"), ElementsAre(expired, kept_as_base, kept));
  });
}

void cut_short(io::Machine& machine, std::string_view name, uint64_t lost_bytes) {
  const auto file = must(machine.disk().open(BackupStory::paths_on(machine, name).front(), {}));
  CHECK_OK(file->truncate(must(file->size()) - std::min(lost_bytes, must(file->size()))));
}

TEST(Expiry, NorDoesOneWithAFileThatIsCutShort) {
  BackupStory::tell([](BackupStory& story) {
    const std::string directory = "spillway://server-0:7300/backups";
    story.write(1000);
    for (const char* name : {"/1", "/2"}) must(story.back_up_at_rest({.location = directory + name}));
    const io::SimulatedDisk::Snapshot whole = story.server(0).disk().snapshot();
    for (const char* file : {"/2/pages-", "/2/redo-"}) {
      for (const uint64_t lost_bytes : {uint64_t{1}, 4 * KiB, 1 * GiB}) {
        cut_short(story.server(0), file, lost_bytes);
        ASSERT_THAT(must(expire(story, {directory})).fates, ElementsAre(kept, broken)) << file << lost_bytes;
        story.server(0).disk().restore(whole);
      }
    }
  });
}

TEST(Expiry, ABackupOnTopOfAPieceThatIsCutShortGetsAllItsPages) {
  BackupStory::tell([](BackupStory& story) {
    story.write(100);
    must(story.back_up_at_rest({.location = "/backups/1"}));
    cut_short(story.tool(), "/1/pages-", 100);
    must(story.back_up_at_rest({.location = "/backups/2", .is_incremental = true}));
    EXPECT_THAT(must(expire(story, {"/backups"})).fates, ElementsAre(expired, kept));
    EXPECT_OK(story.rebuild({"/backups/2"}));
  });
}

TEST(Expiry, NorIsTheFirstBackupOfTheWindowDatedBeforeItByASlowClock) {
  BackupStory::tell([](BackupStory& story) {
    story.write(10);
    must(story.back_up_at_rest({.location = "/backups/1"}));
    story.tool().set_clock_drift(-500'000);
    pass(1min);
    const io::WallTime window = io::wall_time();
    story.write(10);
    must(story.back_up_at_rest({.location = "/backups/2"}));
    const ExpiryReport report = must(expire(story, {"/backups", "", {1, std::chrono::days(1)}}));
    ASSERT_THAT(report.fates, ElementsAre(kept, kept));
    EXPECT_GT(report.backups[1].taken_at, window);
  });
}

TEST(Expiry, ALabelHasTheRunningTimeOnThisMachineAndOnServers) {
  for (const std::string& daily : {std::string("/daily"), BackupStory::on_servers("/daily")}) {
    BackupStory::tell([&](BackupStory& story) {
      pass(10s);
      for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) story.fleet().crash(node);
      story.fleet().stop_primary();
      pass(1h);
      for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) ASSERT_OK(story.fleet().start(node));
      story.fleet().fail_over();
      pass(10s);
      must(story.back_up_at_rest({.location = daily + "/1"}));
      const io::Duration running = must(expire(story, {daily})).backups.front().running_time;
      EXPECT_GT(running, 19500ms);
      EXPECT_LT(running, 25s);
    });
  }
}

TEST(Expiry, ABackupWithAFlippedBitOrAQuarantinedPageTakesThePlaceOfNoOther) {
  BackupStory::tell([](BackupStory& story) {
    story.change(PageId{1});
    for (const char* location : {"/daily/1", "/daily/2", "/daily/3"}) {
      story.change(PageId{2});
      must(story.back_up_at_rest({.location = location}));
    }
    story.tool().disk().flip_bits(BackupStory::paths_on(story.tool(), "/daily/3/pages-").front(), 100);
    story.write_redo_that_does_not_apply(PageId{1});
    must(story.back_up_at_rest({.location = "/daily/4"}));
    EXPECT_THAT(must(expire(story, {"/daily"})).fates, ElementsAre(expired, kept, broken, quarantined));
    EXPECT_OK(story.rebuild({"/daily/2"}));
  });
}

TEST(Expiry, OneOnServersStillDoesSinceItHasASecondCopyByDefault) {
  BackupStory::tell([](BackupStory& story) {
    const std::string daily = BackupStory::on_servers("/daily");
    for (const char* name : {"/1", "/2"}) {
      story.write(100);
      must(story.back_up_at_rest({.location = daily + name}));
    }
    for (const std::string& piece : BackupStory::paths_on(story.server(0), "/daily/2/pages-"))
      story.server(0).disk().flip_bits(piece, 20);
    EXPECT_THAT(must(expire(story, {daily})).fates, ElementsAre(expired, kept));
    EXPECT_OK(story.rebuild({daily + "/2"}));
  });
}

TEST(Expiry, ABackupThatIsMarkedWhileItRunsIsNotReportedComplete) {
  BackupStory::tell([](BackupStory& story) {
    story.write(100);
    story.tool().disk().set_delay({20ms, 40ms});
    story.begin_backup({.location = "/backups/1"});
    while (BackupStory::paths_on(story.tool(), "/pages-").empty()) pass(1ms);
    ASSERT_OK(story.tool().disk().replace_file("/backups/1/expired", ""));
    while (!story.outcome()) pass(1ms);
    EXPECT_CODE(story.outcome().value(), Code::not_found);
  });
}

TEST(Expiry, ItLeavesAloneWhatIsNoBackup) {
  BackupStory::tell([](BackupStory& story) {
    for (const char* name : {"/backups/1", "/backups/2"}) must(story.back_up_at_rest({.location = name}));
    io::Disk& disk = story.tool().disk();
    ASSERT_OK(disk.create_directories("/backups/coupons"));
    const std::vector<std::string> others{"/backups/1/notes.new", "/backups/coupons/expired",
                                          "/backups/coupons/valid", "/backups/list"};
    for (const std::string& path : others) ASSERT_OK(disk.replace_file(path, "mine"));
    EXPECT_THAT(must(expire(story, {"/backups"})).fates, ElementsAre(expired, kept));
    EXPECT_THAT(story.tool().disk().paths(), testing::IsSupersetOf(others));
  });
}

TEST(Expiry, APowerCutAtAnyMomentLeavesEachBackupWholeOrPlainlyGone) {
  BackupStory::tell([](BackupStory& story) {
    for (const char* name : {"1", "2", "3"}) {
      story.write(4);
      must(story.back_up_at_rest(
          {.location = std::string("/backups/") + name, .is_incremental = Bytes(name) == "2"}));
    }
    io::Machine& tool = story.tool();
    const io::SimulatedDisk::Snapshot before = tool.disk().snapshot();
    for (io::Duration delay = 5ms; delay < 30ms; delay += 50us) {
      tool.start([&] { expire_backups(tool, {"/backups"}, quietly).status().ignore(); });
      pass(delay);
      tool.crash();
      for (const std::string& label : BackupStory::paths_on(tool, "/label")) {
        ASSERT_OK(story.rebuild({label.substr(0, label.rfind('/'))}));
      }
      must(expire(story, {"/backups"}));
      ASSERT_EQ(BackupStory::paths_on(tool, "/backups/"), BackupStory::paths_on(tool, "/backups/3/"));
      tool.disk().restore(before);
    }
  });
}

// The moments at which the backup begins are dealt out to several cases, which can run side by side.
constexpr int cases_of_race = 12;
class ExpiryRace : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Moments, ExpiryRace, testing::Range(0, cases_of_race));

TEST_P(ExpiryRace, ItNeverTakesTheBaseFromABackupThatBeginsMeanwhile) {
  BackupStory::tell([](BackupStory& story) {
    const std::string directory = "spillway://server-0:7300/backups";
    story.write(4);
    for (const char* name : {"/1", "/2"}) must(story.back_up_at_rest({.location = directory + name}));
    const io::SimulatedDisk::Snapshot before = story.server(0).disk().snapshot();
    // The expiry is so slow that a whole backup fits between any two of its steps.
    io::Machine& slow = story.simulation().environment();
    story.simulation().network().slow_down(slow.name(), {100ms, 100ms});
    std::set<bool> outcomes;
    for (io::Duration delay = 0s, of_expiry = 1s; delay < of_expiry; delay += 300ms) {
      if (delay > 0s && delay / 300ms % cases_of_race != GetParam()) continue;
      io::TaskGroup expiry(slow);
      expiry.spawn([&, began = io::now()] {
        EXPECT_OK(expire_backups(slow, {directory}, quietly));
        of_expiry = std::max(of_expiry, io::now() - began);
      });
      pass(delay);
      const bool has_succeeded =
          story.back_up_at_rest({.location = directory + "/3", .is_incremental = true, .base = "1"}).ok();
      expiry.join();
      if (has_succeeded) ASSERT_OK(story.rebuild({directory + "/3"}));
      outcomes.insert(has_succeeded);
      story.server(0).crash();
      story.server(0).disk().restore(before);
      story.start_server(0);
    }
    EXPECT_EQ(outcomes.size(), 2);
  });
}

}  // namespace
}  // namespace spillway::backup
