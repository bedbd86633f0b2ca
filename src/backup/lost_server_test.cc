// What becomes of backups when one of their servers is lost.
#include <gmock/gmock.h>

#include "backup/expiry.h"
#include "backup/testing/backup_story.h"

namespace spillway::backup {
namespace {

using namespace storage;
using testing::ElementsAre;
using testing::HasSubstr;

std::string daily(const std::string& name) { return BackupStory::on_servers("/daily/" + name); }

Result<BackupCheck> check(BackupStory& story, const std::string& name) {
  return story.tool().run([&] { return check_backup(story.tool(), {daily(name)}, quietly); });
}

std::vector<BackupFate> expire_all_but_one(BackupStory& story) {
  if (!story.tool().is_up()) story.tool().restart();
  return must(story.tool().run([&] { return expire_backups(story.tool(), {daily("")}, quietly); })).fates;
}

TEST(LostServer, TwoCopiesAndTheArchiveOutliveAnyOneThatIsGoneOrEmpty) {
  const std::string archive = BackupStory::on_servers("/archive");
  for (size_t lost = 0; lost < BackupStory::server_count; ++lost) {
    BackupStory::tell(
        [&](BackupStory& story) {
          story.write(500);
          must(story.back_up_under_load({.location = daily("1"), .copies = 2}));
          must(story.back_up_under_load({.location = daily("2"), .is_incremental = true}));
          story.write(100);
          pass(1s);
          story.server(lost).crash();
          EXPECT_EQ(must(story.rebuild({daily("2"), archive})).position, story.fleet().model().end());
          story.wipe_server(lost);
          EXPECT_EQ(must(story.rebuild({daily("2"), archive})).position, story.fleet().model().end());
          EXPECT_FALSE(must(check(story, "2")).loss.ok());

          // To end it anew would change the pages on which the next one rests.
          EXPECT_CODE(story.back_up_at_rest({.location = daily("1")}), Code::already_exists);
          story.wipe_server((lost + 1) % BackupStory::server_count);
          EXPECT_CODE(story.rebuild({daily("2")}), Code::not_found);
        },
        BackupStory::archiving_to(archive));
  }
}

TEST(LostServer, TheArchiveOutlivesTheLossOfEachInTurn) {
  const RestoreSource source{"/backup", BackupStory::on_servers("/archive")};
  BackupStory::tell(
      [&](BackupStory& story) {
        must(story.back_up_at_rest({.location = source.backup}));
        for (size_t lost = 0; lost < BackupStory::server_count; ++lost) {
          story.write_until_log_is_freed([&] { story.write(20); });
          story.wipe_server(lost);
          pass(3min);
        }
        const std::vector<std::string> repaired = BackupStory::paths_on(story.server(2), "/archive/");
        pass(3min);
        EXPECT_EQ(BackupStory::paths_on(story.server(2), "/archive/"), repaired);
        EXPECT_EQ(must(story.rebuild(source)).position, story.fleet().model().end());
        EXPECT_THAT(must(story.tool().run([&] {
                      return check_backup(story.tool(), source, quietly);
                    })).archive_damage,
                    ElementsAre());
      },
      BackupStory::archiving_to(source.archive));
}

TEST(LostServer, TheNextIncrementalBackupIsWholeAgain) {
  for (const size_t copies : {1, 2}) {
    BackupStory::tell([&](BackupStory& story) {
      story.write(2000);
      must(story.back_up_at_rest({.location = daily("1"), .copies = copies}));
      story.wipe_server(0);
      story.write(10);
      EXPECT_EQ(must(story.back_up_at_rest({.location = daily("2"), .is_incremental = true})).base, "1");
      EXPECT_GT(BackupStory::bytes_on(story.server(0), "/2/"), BackupStory::bytes_on(story.server(1), "/2/"));
      EXPECT_OK(must(check(story, "2")).loss);
      EXPECT_THAT(expire_all_but_one(story), ElementsAre(BackupFate::kept_as_base, BackupFate::kept));
      if (copies == 2) story.wipe_server(1);
      EXPECT_OK(story.rebuild({daily("2")}));

      must(story.back_up_at_rest({.location = daily("3")}));
      EXPECT_THAT(expire_all_but_one(story),
                  ElementsAre(BackupFate::expired, BackupFate::expired, BackupFate::kept));
      EXPECT_THAT(must(story.server(2).disk().list("/srv/daily")), ElementsAre("3"));
    });
  }
}

TEST(LostServer, OneThatComesBackWithAnEarlierBackupOfTheSameNameStopsNothing) {
  BackupStory::tell([](BackupStory& story) {
    story.write(20);
    must(story.back_up_at_rest({.location = daily("monday")}));
    const io::SimulatedDisk::Snapshot last_week = story.server(0).disk().snapshot();
    story.wipe_server(0);
    must(story.back_up_at_rest({.location = daily("sunday")}));
    expire_all_but_one(story);
    story.write(20);
    const Lsn position = must(story.back_up_at_rest({.location = daily("monday")})).position;
    story.server(0).crash();
    story.server(0).disk().restore(last_week);
    story.start_server(0);

    EXPECT_EQ(must(story.rebuild({daily("monday")})).position, position);
    EXPECT_THAT(must(check(story, "monday")).loss.to_string(), HasSubstr("earlier backup"));
    EXPECT_EQ(must(story.back_up_at_rest({.location = daily("tuesday"), .is_incremental = true})).base,
              "monday");
    EXPECT_THAT(expire_all_but_one(story),
                ElementsAre(BackupFate::expired, BackupFate::kept_as_base, BackupFate::kept));
    EXPECT_OK(must(check(story, "tuesday")).loss);
  });
}

TEST(LostServer, OneOfTwoIsSparedIfTheOtherProvesWhereTheRestoreEnds) {
  const std::string archive = "spillway://server-0:7300,server-1:7300/archive";
  BackupStory::tell(
      [&](BackupStory& story) {
        must(story.back_up_at_rest({.location = "/backup"}));
        story.write(20);
        pass(10ms);
        const io::WallTime time = io::wall_time();
        pass(1s);
        story.server(1).crash();
        EXPECT_EQ(must(story.rebuild({"/backup", archive, {time}})).position, story.fleet().model().end());
        EXPECT_CODE(story.rebuild({"/backup", archive, {.accepts_archive_end = true}}), Code::unavailable);
        EXPECT_THAT(story.rebuild({"/backup", archive, {io::wall_time() + 1h}}).status().to_string(),
                    HasSubstr("Commits after "));
      },
      BackupStory::archiving_to(archive));
}

TEST(LostServer, ABackupThatItHasBrokenPushesOutNoOther) {
  BackupStory::tell([](BackupStory& story) {
    story.write(100);
    must(story.back_up_at_rest({.location = daily("1"), .copies = 2}));
    must(story.back_up_at_rest({.location = daily("2"), .copies = 1}));
    story.wipe_server(1);
    EXPECT_THAT(expire_all_but_one(story), ElementsAre(BackupFate::kept, BackupFate::broken));
  });
}

TEST(LostServer, ABaseThatLacksOneOfItsLabelsIsNotTakenForAbandoned) {
  BackupStory::tell([](BackupStory& story) {
    story.write(500);
    must(story.back_up_at_rest({.location = daily("1"), .copies = 2}));
    must(story.back_up_at_rest({.location = daily("2"), .is_incremental = true}));
    ASSERT_OK(story.server(1).disk().remove("/srv/daily/1/label"));
    ASSERT_OK(story.rebuild({daily("2")}));
    story.write(10);
    must(story.back_up_at_rest({.location = daily("3")}));
    pass(2min);
    must(story.tool().run([&] { return expire_backups(story.tool(), {daily(""), "", {7}}, quietly); }));
    EXPECT_OK(story.rebuild({daily("2")}));
  });
}

TEST(LostServer, ABackupThatLacksOneOfItsLabelsIsRestoredAndKeptForAsLongAsAnyOther) {
  BackupStory::tell([](BackupStory& story) {
    story.write(100);
    must(story.back_up_at_rest({.location = daily("1"), .copies = 2}));
    ASSERT_OK(story.server(1).disk().remove("/srv/daily/1/label"));
    story.write(10);
    must(story.back_up_at_rest({.location = daily("2")}));
    pass(2min);
    EXPECT_THAT(must(story.tool().run([&] {
                  return expire_backups(story.tool(), {daily(""), "", {2}}, quietly);
                })).fates,
                ElementsAre(BackupFate::lacking_a_label, BackupFate::kept));
    EXPECT_OK(story.rebuild({daily("1")}));
    EXPECT_FALSE(must(check(story, "1")).loss.ok());
    EXPECT_THAT(expire_all_but_one(story), ElementsAre(BackupFate::expired, BackupFate::kept));
  });
}

TEST(LostServer, TheNextIncrementalBackupIsWholeAfterTheLossOfAPieceOrDamageToALabel) {
  BackupStory::tell([](BackupStory& story) {
    story.write(500);
    must(story.back_up_at_rest({.location = daily("1"), .copies = 2}));
    must(story.back_up_at_rest({.location = daily("2"), .is_incremental = true}));
    ASSERT_OK(story.server(0).disk().remove(BackupStory::paths_on(story.server(0), "/1/pages-").front()));
    story.server(1).disk().flip_bits("/srv/daily/2/label", 20);
    EXPECT_EQ(must(story.back_up_at_rest({.location = daily("3"), .is_incremental = true})).base, "2");
    EXPECT_OK(must(check(story, "3")).loss);
  });
}

TEST(LostServer, BackupsAndExpiryGoOnAndInheritNothingAfterDamageToAnyOneFile) {
  for (const size_t copies : {1, 2}) {
    for (const char* file :
         {"/1/plan", "/1/label", "/1/history", "/1/pages-", "/1/redo-", "/2/plan", "/2/label", "/2/pages-"}) {
      SCOPED_TRACE(fmt::format("{} of {} copies", file, copies));
      BackupStory::tell([&](BackupStory& story) {
        story.write(500);
        must(story.back_up_at_rest({.location = daily("1"), .copies = copies}));
        story.write(5);
        must(story.back_up_at_rest({.location = daily("2"), .is_incremental = true}));
        story.server(0).disk().flip_bits(BackupStory::paths_on(story.server(0), file).at(0), 20);
        story.write(5);
        ASSERT_OK(story.back_up_at_rest({.location = daily("3"), .is_incremental = true}));
        const Result<BackupCheck> checked = check(story, "3");
        ASSERT_OK(checked);
        EXPECT_OK(checked->loss);
        const Result<ExpiryReport> all_kept =
            story.tool().run([&] { return expire_backups(story.tool(), {daily(""), "", {3}}, quietly); });
        ASSERT_OK(all_kept);
        EXPECT_THAT(all_kept->fates, testing::Not(testing::Contains(BackupFate::expired)));
        expire_all_but_one(story);
        EXPECT_OK(story.rebuild({daily("3")}));

        must(story.back_up_at_rest({.location = daily("4")}));
        expire_all_but_one(story);
        EXPECT_THAT(must(story.server(0).disk().list("/srv/daily")), ElementsAre("4"));
      });
    }
  }
}

TEST(LostServer, AnUnfinishedBackupWhoseOnlyPlanIsDamagedIsKeptAndHoldsUpNothing) {
  BackupStory::tell([](BackupStory& story) {
    story.write(100);
    for (const char* location : {"/daily/1", "/daily/2"}) must(story.back_up_at_rest({.location = location}));
    ASSERT_OK(story.tool().disk().remove("/daily/2/label"));
    story.tool().disk().flip_bits("/daily/2/plan", 20);
    ASSERT_OK(story.back_up_at_rest({.location = "/daily/3", .is_incremental = true}));
    EXPECT_THAT(
        must(story.tool().run([&] { return expire_backups(story.tool(), {"/daily"}, quietly); })).fates,
        ElementsAre(BackupFate::broken, BackupFate::kept_as_base, BackupFate::kept));
  });
}

// The keepers have room for about a second of this log.
TEST(LostServer, ABackupGivesUpOnAServerThatIsFarSlowerThanTheLogAndCanBeFinishedLater) {
  BackupStory::tell([](BackupStory& story) {
    const BackupOptions options{.location = daily("1"), .copies = 2};
    story.write(500);
    story.server(0).disk().set_delay({1s, 1s});
    story.begin_backup(options);
    const auto has_ended = [&] { return story.outcome().has_value(); };
    ASSERT_TRUE(story.write_until(has_ended) || story.write_until(has_ended));
    EXPECT_CODE(*story.outcome(), Code::unavailable);

    story.server(0).disk().set_delay({10us, 20us});
    ASSERT_OK(story.back_up_under_load(options));
    EXPECT_OK(story.rebuild({daily("1")}));
  });
}

TEST(LostServer, ADamagedFileIsTakenFromTheOtherCopyAndNamedByTheCheck) {
  BackupStory::tell([](BackupStory& story) {
    story.write(500);
    for (size_t server = 0; server < BackupStory::server_count; ++server)
      story.server(server).disk().set_delay({100ms, 300ms * (server + 1)});
    // The slowest cannot keep up with so short a log, and begins again and again while it is slow.
    io::TaskGroup relief(story.simulation().environment());
    relief.spawn([&] {
      pass(60s);
      for (size_t server = 0; server < BackupStory::server_count; ++server)
        story.server(server).disk().set_delay({10us, 20us});
    });
    must(story.back_up_under_load({.location = daily("1"), .copies = 2}));
    relief.join();
    io::SimulatedDisk& disk = story.server(0).disk();
    std::vector<std::string> files = BackupStory::paths_on(story.server(0), "/redo-");
    ASSERT_GT(files.size(), 2);
    files.push_back(BackupStory::paths_on(story.server(0), "/pages-").front());
    for (const std::string& file : files) {
      disk.flip_bits(file, 30);
      EXPECT_OK(story.rebuild({daily("1")})) << file;
      EXPECT_THAT(check(story, "1").status().to_string(), HasSubstr(file));
      disk.flip_bits(file, 30);
    }
  });
}

TEST(LostServer, OneThatDiesInTheMiddleOfARestoreIsNotMissed) {
  BackupStory::tell([](BackupStory& story) {
    story.write(500);
    must(story.back_up_under_load({.location = daily("1"), .copies = 2}));
    const io::Instant began = io::now();
    ASSERT_OK(story.rebuild({daily("1")}));
    const io::Duration whole = io::now() - began;
    for (int tenths = 0; tenths < 10; ++tenths) {
      io::TaskGroup killer(story.simulation().environment());
      killer.spawn([&] {
        pass(whole * tenths / 10);
        story.server(0).crash();
      });
      EXPECT_OK(story.rebuild({daily("1")}));
      killer.join();
      story.start_server(0);
    }
  });
}

}  // namespace
}  // namespace spillway::backup
