#include <gmock/gmock.h>

#include "backup/expiry.h"
#include "backup/testing/backup_story.h"

namespace spillway::backup {
namespace {

using namespace storage;
using testing::HasSubstr;
using testing::IsEmpty;

const RestoreSource in_bucket{
    "s3://ledger/daily/monday", "s3://ledger/archive", {.accepts_archive_end = true}};

void tell_with_bucket(absl::FunctionRef<void(BackupStory&)> story, uint64_t seed = 1) {
  BackupStory::tell(
      [&](BackupStory& setting) {
        // As the guide's policy for storage nodes says.
        for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) {
          setting.objects().connect(setting.fleet().machine(node)).may_put = [](const std::string& key) {
            return key.find('~') == std::string::npos &&
                   (key.starts_with("archive/") || key.find("/pages-") != std::string::npos);
          };
        }
        setting.write(300);
        story(setting);
      },
      BackupStory::archiving_to(in_bucket.archive), seed);
}

SimulatedObjects::Conditions& link_of(BackupStory& story, size_t node) {
  return story.objects().connect(story.fleet().machine(node));
}

uint64_t bytes_of_objects(BackupStory& story, std::string_view text) {
  uint64_t bytes = 0;
  for (const std::string& key : story.objects().keys(text))
    bytes += story.objects().first_version(key).size();
  return bytes;
}

// How many times the archive has the log, by the names of its objects.
double copies_in_archive(BackupStory& story) {
  uint64_t bytes = 0;
  for (const std::string& key : story.objects().keys("/log/"))
    bytes += ArchiveFileName::parse(key.substr(key.rfind('/') + 1)).value_or(ArchiveFileName()).log_bytes;
  return static_cast<double>(bytes) / static_cast<double>(raw(story.fleet().model().end()));
}

void expect_bucket_has_all(BackupStory& story) {
  pass(20s);
  EXPECT_GE(must(story.rebuild(in_bucket)).position, story.fleet().model().end());
}

Result<ExpiryReport> expire_in_bucket(BackupStory& story) {
  const ExpiryOptions options{
      .backups = "s3://ledger/daily", .archive = in_bucket.archive, .policy = {.keep_newest = 1}};
  return story.tool().run([&] { return expire_backups(story.tool(), options, quietly); });
}

TEST(Buckets, TheStoresWriteThePagesAndNobodyDeletesOrOverwrites) {
  tell_with_bucket([](BackupStory& story) {
    must(story.back_up_under_load({.location = in_bucket.backup}));
    const BackupSummary next =
        must(story.back_up_under_load({.location = "s3://ledger/daily/tuesday", .is_incremental = true}));
    EXPECT_EQ(next.base, "monday");
    const SimulatedObjects::Conditions& tool = story.objects().connect(story.tool());
    EXPECT_LE(tool.sent_bytes, bytes_of_objects(story, "daily/") - bytes_of_objects(story, "/pages-"));
    EXPECT_EQ(must(story.rebuild({"s3://ledger/daily/tuesday"})).position, next.position);
    expect_bucket_has_all(story);
    EXPECT_THAT(story.objects().overwritten_keys(), IsEmpty());
    EXPECT_LT(copies_in_archive(story), 1.1);
    EXPECT_THAT(
        must(story.tool().run([&] { return check_backup(story.tool(), in_bucket, quietly); })).archive_damage,
        IsEmpty());
  });
}

TEST(Buckets, StoresThatCannotWriteThereStillHaveTheirPagesCopied) {
  BackupStory::tell([](BackupStory& story) {
    story.write(300);
    for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) link_of(story, node).is_down = true;
    must(story.back_up_under_load({.location = in_bucket.backup}));
    EXPECT_OK(story.rebuild({in_bucket.backup}).status());
  });
}

// With some of these delays, the end comes while redo is being saved.
TEST(Buckets, ABackupEndsAlthoughRedoIsOnItsWayToTheBucket) {
  for (io::Duration delay = 280ms; delay <= 360ms; delay += 20ms) {
    tell_with_bucket([&](BackupStory& story) {
      story.objects().connect(story.tool()).delay = delay;
      story.begin_backup({.location = in_bucket.backup});
      while (!story.outcome()) {
        story.write(1);
        pass(2s);
      }
      EXPECT_OK(story.outcome().value().status());
      EXPECT_OK(story.rebuild({in_bucket.backup}).status());
      EXPECT_THAT(story.objects().overwritten_keys(), IsEmpty());
    });
  }
}

TEST(Buckets, ABackupThatIsKilledAgainAndAgainIsFinishedByTheSameCommand) {
  tell_with_bucket([](BackupStory& story) {
    for (io::Duration life = 20ms;; life += 70ms) {
      story.begin_backup({.location = in_bucket.backup});
      const io::Deadline end = io::after(life);
      story.write_until([&] { return story.outcome() || io::now() >= end; });
      if (story.outcome()) break;
      story.tool().crash();
      if (!story.objects().keys("unfinished~").empty()) break;  // It had ended, and not yet said so.
    }
    expect_bucket_has_all(story);
  });
}

TEST(Buckets, OfTwoCommandsAtOnePlaceTheLaterFinishesTheBackup) {
  for (const io::Duration lead : {0ms, 10ms, 40ms, 90ms, 150ms, 300ms}) {
    tell_with_bucket([&](BackupStory& story) {
      story.objects().connect(story.server(0));
      std::optional<Result<BackupSummary>> rival;
      story.server(0).start([&] {
        rival = take_backup(story.server(0),
                            {story.fleet().options(0).cluster, story.fleet().keepers(), in_bucket.backup,
                             story.fleet().options(0).layout},
                            quietly);
      });
      pass(lead);
      const Result<BackupSummary> own = story.back_up_under_load({.location = in_bucket.backup});
      ASSERT_TRUE(story.write_until([&] { return rival.has_value(); }));
      ASSERT_NE(own.ok(), rival.value().ok()) << own.status().to_string();
      EXPECT_EQ(must(story.rebuild({in_bucket.backup})).position, (own.ok() ? own : rival.value())->position);
    });
  }
}

TEST(Buckets, NoLogIsFreedWhileTheBucketIsDown) {
  tell_with_bucket([](BackupStory& story) {
    must(story.back_up_at_rest({.location = in_bucket.backup}));
    for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) link_of(story, node).is_down = true;
    Status refusal;
    for (int round = 0; round < 200 && refusal.ok(); ++round) refusal = story.fleet().write(100);
    EXPECT_THAT(refusal.message(), HasSubstr("archive"));
    EXPECT_THAT(story.fleet().node(1).archive_trouble(), HasSubstr("the service is down"));
    for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) link_of(story, node).is_down = false;
    pass(20s);
    EXPECT_EQ(story.fleet().node(1).archive_trouble(), "");
    EXPECT_THAT(
        must(story.tool().run([&] { return check_backup(story.tool(), in_bucket, quietly); })).archive_damage,
        IsEmpty());
  });
}

TEST(Buckets, AnotherKeeperTakesOverWithinSecondsAndWithoutAGap) {
  tell_with_bucket([](BackupStory& story) {
    must(story.back_up_at_rest({.location = in_bucket.backup}));
    for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) {
      link_of(story, node).is_down = true;
      story.write(50);
      const Lsn written = story.fleet().model().end();
      pass(5s);
      EXPECT_GE(must(story.rebuild(in_bucket)).position, written);
      link_of(story, node).is_down = false;
      story.write_until_log_is_freed([&] { story.write(100); });
    }
    expect_bucket_has_all(story);
    EXPECT_LT(copies_in_archive(story), 1.3);
  });
}

TEST(Buckets, AnUpgradeDoesNotWaitForABucketThatHangs) {
  tell_with_bucket([](BackupStory& story) {
    must(story.back_up_at_rest({.location = in_bucket.backup}));
    for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) link_of(story, node).delay = 1min;
    story.write(50);
    for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) {
      const io::Instant began = io::now();
      story.fleet().stop_for_successor(node);
      EXPECT_LT(io::now() - began, 200ms);
      link_of(story, node).delay = 5ms;
      CHECK_OK(story.fleet().start(node));
    }
    expect_bucket_has_all(story);
  });
}

Lsn end_of_objects(BackupStory& story) {
  Lsn end{};
  for (const std::string& key : story.objects().keys("/log/")) {
    if (const auto name = ArchiveFileName::parse(key.substr(key.rfind('/') + 1)))
      end = std::max(end, name->start + name->log_bytes);
  }
  return end;
}

// Of a bucket that is 80 ms away, and has many objects whose log each keeper still holds.
void fill_a_far_bucket(BackupStory& story, int objects) {
  must(story.back_up_at_rest({.location = in_bucket.backup}));
  story.write_until_log_is_freed([&] { story.write(100); });
  for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) {
    link_of(story, node).delay = 80ms;
    story.fleet().node(node).set_flusher_paused(true);
  }
  for (int second = 0; second < objects; ++second) {
    story.write(1);
    pass(1s);
  }
}

// BA5. The last second before the pause is uploaded after it, so what follows must not take the other two.
TEST(Buckets, UploadsToAFarBucketGoOnAtOnceAfterAnUpgradeOrARestartOfAllKeepers) {
  for (const auto& [is_upgrade, objects] : {std::pair(true, 130), {true, 50}, {false, 50}}) {
    tell_with_bucket([&](BackupStory& story) {
      fill_a_far_bucket(story, objects);
      for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node)
        is_upgrade ? story.fleet().stop_for_successor(node) : story.fleet().crash(node);
      for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) CHECK_OK(story.fleet().start(node));
      for (int round = 0; round < 3; ++round) {
        story.write(1);
        const Lsn written = story.fleet().model().end();
        pass(1500ms);
        for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node)
          link_of(story, node).is_down = round == 2;
        EXPECT_GE(end_of_objects(story), written)
            << (is_upgrade ? "upgrade" : "restart") << ", round " << round;
      }
      EXPECT_GE(must(story.rebuild(in_bucket)).position, story.fleet().model().end());
    });
  }
}

TEST(Buckets, AnObjectThatFailsTheCheckAtAStartIsUploadedAgainBeforeItsLogIsFreed) {
  tell_with_bucket([](BackupStory& story) {
    fill_a_far_bucket(story, 50);
    const std::vector<std::string> keys = story.objects().keys("/log/");
    for (const size_t age : {2, 20}) story.objects().first_version(keys[keys.size() - age]).back() ^= 1;
    for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) story.fleet().stop_for_successor(node);
    for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) CHECK_OK(story.fleet().start(node));
    story.write_until_log_is_freed([&] { story.write(100); });
    expect_bucket_has_all(story);
  });
}

TEST(Buckets, AnObjectThatDiffersFromTheLogIsUploadedAgainBeforeThatIsFreed) {
  tell_with_bucket([](BackupStory& story) {
    must(story.back_up_at_rest({.location = in_bucket.backup}));
    pass(3s);
    // The uploader's objects are spoilt before any other keeper has seen them.
    const std::vector<std::string> sound = story.objects().keys("/log/");
    for (const size_t node : {1, 2}) link_of(story, node).is_down = true;
    story.write(200);
    pass(2s);
    for (const std::string& key : story.objects().keys("/log/")) {
      if (std::ranges::count(sound, key) == 0) story.objects().first_version(key).back() ^= 1;
    }
    for (const size_t node : {1, 2}) link_of(story, node).is_down = false;
    story.write_until_log_is_freed([&] { story.write(100); });
    expect_bucket_has_all(story);
  });
}

TEST(Buckets, AMissingObjectIsAGapAndNotTheEnd) {
  tell_with_bucket([](BackupStory& story) {
    must(story.back_up_at_rest({.location = in_bucket.backup}));
    story.write(1000);
    pass(5s);
    const std::vector<std::string> keys = story.objects().keys("/log/");
    story.objects().lose(keys[keys.size() - 3]);
    EXPECT_CODE(story.rebuild(in_bucket), Code::corrupt);
  });
}

TEST(Buckets, OnlyExpiryDeletesAndItLeavesNothingOfWhatHasExpired) {
  tell_with_bucket([](BackupStory& story) {
    must(story.back_up_under_load({.location = "s3://ledger/daily/sunday"}));
    story.write(1000);
    must(story.back_up_under_load({.location = in_bucket.backup}));
    pass(3s);
    SimulatedObjects::Conditions& tool = story.objects().connect(story.tool());
    const std::vector<std::string> before = story.objects().keys("daily/");
    tool.may_delete = tool.is_down = true;
    EXPECT_FALSE(expire_in_bucket(story).ok());
    EXPECT_EQ(story.objects().keys("daily/"), before);

    tool.is_down = false;
    tool.failure_percent = 20;
    const ExpiryReport report = must(expire_in_bucket(story));
    EXPECT_GT(report.expired_archive_files, 0);
    EXPECT_THAT(report.missing_backups, IsEmpty());
    EXPECT_THAT(story.objects().keys("sunday"), IsEmpty());
    story.write(100);
    expect_bucket_has_all(story);
  });
}

class BucketFaults : public testing::TestWithParam<uint64_t> {};

TEST_P(BucketFaults, TheBackupAndTheArchiveHaveEverything) {
  tell_with_bucket(
      [](BackupStory& story) {
        io::Random& random = story.simulation().random();
        story.objects().connect(story.tool()).failure_percent = 10;
        story.begin_backup({.location = in_bucket.backup});
        for (int round = 0; round < 12; ++round) {
          const size_t node = random.below(SimulatedFleet::keeper_count);
          link_of(story, node).failure_percent = random.below(30);
          link_of(story, node).delay = 1ms * random.below(60);
          const uint64_t fault = random.below(4);
          if (fault == 0) story.fleet().crash(node);
          if (fault == 1) story.fleet().machine(node).pause();
          if (fault == 2) story.fleet().fail_over();
          story.write(random.below(300));
          pass(1ms * random.below(4000));
          if (fault == 0) ASSERT_OK(story.fleet().start(node));
          story.fleet().machine(node).resume();
          ASSERT_TRUE(story.write_until([&] { return story.fleet().node(node).is_admitted(); }));
        }
        ASSERT_TRUE(story.write_until([&] { return story.outcome().has_value(); }));
        ASSERT_OK(story.outcome().value().status());
        expect_bucket_has_all(story);
      },
      GetParam());
}

INSTANTIATE_TEST_SUITE_P(Seeds, BucketFaults, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace spillway::backup
