// Where an archive ends, and who can say so (AR7).
#include <gmock/gmock.h>

#include "backup/expiry.h"
#include "backup/testing/backup_story.h"

namespace spillway::backup {
namespace {

using namespace storage;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr size_t keepers = SimulatedFleet::keeper_count;
const RestoreSource whole_archive{"/backups/first", BackupStory::on_servers("/archive")};

void with_idle_archive(absl::FunctionRef<void(BackupStory&)> story) {
  BackupStory::tell(
      [&](BackupStory& setting) {
        setting.write(5);
        must(setting.back_up_at_rest({.location = whole_archive.backup}));
        pass(15s);
        setting.write(5);
        pass(3s);
        story(setting);
      },
      BackupStory::archiving_to(whole_archive.archive));
}

Result<Lsn> restore_until(BackupStory& story, io::WallTime time = io::WallTime::max(),
                          bool accepts_end = false) {
  ASSIGN_OR_RETURN(const RestorePoint point,
                   story.rebuild({whole_archive.backup, whole_archive.archive, {time, accepts_end}}));
  return point.position;
}

std::vector<std::string> find_damage(BackupStory& story) {
  return must(story.tool().run([&] { return check_backup(story.tool(), whole_archive, quietly); }))
      .archive_damage;
}

void kill_keepers(BackupStory& story) {
  for (size_t node = 0; node < keepers; ++node) story.fleet().machine(node).pause();
  for (size_t node = 0; node < keepers; ++node) story.fleet().crash(node);
}

// The contents of the files that have `text` in their paths, by server and path.
using ArchivedFiles = std::map<std::pair<size_t, std::string>, std::string>;

ArchivedFiles files_with(BackupStory& story, std::string_view text) {
  ArchivedFiles files;
  for (size_t server = 0; server < BackupStory::server_count; ++server) {
    for (const std::string& path : BackupStory::paths_on(story.server(server), text))
      files[{server, path}] = must(story.server(server).disk().read_file(path));
  }
  return files;
}

void put_log_back(BackupStory& story, std::string_view text, const ArchivedFiles& former) {
  for (const auto& [place, content] : files_with(story, text)) {
    const auto& [server, path] = place;
    io::Disk& disk = story.server(server).disk();
    ASSERT_OK(former.contains(place) ? disk.replace_file(path, former.at(place)) : disk.remove(path));
  }
}

Result<Lsn> restore_what_there_is(BackupStory& story) {
  return restore_until(story, io::WallTime::max(), /*accepts_end=*/true);
}

void expect_end_is_refused(BackupStory& story) {
  for (const io::WallTime time : {io::wall_time(), io::WallTime::max()})
    EXPECT_THAT(restore_until(story, time).status().to_string(), HasSubstr("--accept-archive-end"));
  EXPECT_CODE(story.tool().run([&] { return check_backup(story.tool(), whole_archive, quietly); }),
              Code::conflict);
}

// It dies before it has told the keepers that the commit is durable.
TEST(ArchiveEnd, TheLastCommitOfAPrimaryThatNobodyFollowedIsRestored) {
  enum class Sequel : uint8_t { none, one_keeper_was_dead, keepers_stop, keepers_die };
  for (const Sequel sequel :
       {Sequel::none, Sequel::one_keeper_was_dead, Sequel::keepers_stop, Sequel::keepers_die}) {
    SCOPED_TRACE(static_cast<int>(sequel));
    with_idle_archive([&](BackupStory& story) {
      if (sequel == Sequel::one_keeper_was_dead) story.fleet().crash(2);
      const Lsn before = story.fleet().model().end();
      const io::WallTime earlier = io::wall_time();
      pass(500ms);
      story.change(PageId{1});
      story.fleet().stop_primary();
      pass(sequel == Sequel::keepers_stop ? 200ms : 3s);
      if (sequel == Sequel::keepers_die) kill_keepers(story);
      for (size_t node = 0; node < keepers && sequel == Sequel::keepers_stop; ++node)
        story.fleet().stop(node);

      EXPECT_EQ(must(restore_what_there_is(story)), story.fleet().model().end());
      EXPECT_EQ(must(restore_until(story, earlier)), before);
      if (sequel >= Sequel::keepers_stop) {
        expect_end_is_refused(story);
        return;
      }
      EXPECT_EQ(must(restore_until(story, io::wall_time())), story.fleet().model().end());
      EXPECT_EQ(must(restore_until(story)), story.fleet().model().end());
      EXPECT_THAT(find_damage(story), IsEmpty());
    });
  }
}

TEST(ArchiveEnd, LogThatOneKeeperHeldAndTheNextPrimaryCutOffIsNot) {
  with_idle_archive([](BackupStory& story) {
    SimulatedFleet& fleet = story.fleet();
    const Lsn acknowledged = fleet.model().end();
    {
      log::Tail& tail = fleet.writer().tail();
      log::Tail::Reservation reservation = must(tail.reserve(page::page_bytes, io::after(1s)));
      for (const size_t node : {1, 2}) story.simulation().network().isolate(fleet.address(node).host);
      tail.append(reservation, fleet.model().format(PageId{1}, 100));
    }
    pass(50ms);
    fleet.stop_primary();
    pass(10s);
    ASSERT_THAT(files_with(story, ".tail"), testing::Not(IsEmpty()));
    fleet.crash(0);
    story.simulation().network().heal();
    fleet.fail_over();
    pass(1s);
    EXPECT_EQ(must(restore_what_there_is(story)), acknowledged);

    must(story.back_up_at_rest({.location = "/backups/second"}));
    ExpiryOptions options{"/backups", whole_archive.archive};
    const auto expire = [&] {
      return must(story.tool().run([&] { return expire_backups(story.tool(), options, quietly); }));
    };
    // A simulated directory has no birth, so only the operator can say that the first backup is gone (RC5).
    const ExpiryReport report = expire();
    ASSERT_EQ(report.missing_backups.size(), 1);
    options.forgotten.insert(report.missing_backups.front().copy());
    expire();
    EXPECT_THAT(files_with(story, ".tail"), IsEmpty());
  });
}

TEST(ArchiveEnd, IsRefusedAfterAllKeepersDiedWithACommit) {
  with_idle_archive([](BackupStory& story) {
    const Lsn archived = story.fleet().model().end();
    const io::WallTime idle = io::wall_time() - 500ms;
    story.change(PageId{1});
    kill_keepers(story);
    story.fleet().stop_primary();
    pass(3s);
    expect_end_is_refused(story);
    EXPECT_EQ(must(restore_until(story, idle)), archived);
    EXPECT_EQ(must(restore_what_there_is(story)), archived);

    // They find it on their disks, and need no primary to pass it on.
    for (size_t node = 0; node < keepers; ++node) ASSERT_OK(story.fleet().start(node));
    pass(3s);
    EXPECT_EQ(must(restore_what_there_is(story)), story.fleet().model().end());
  });
}

TEST(ArchiveEnd, IsRefusedWithinAnOutageOfTheArchiveEvenIfTheKeepersHadBeenStoppedCleanly) {
  with_idle_archive([](BackupStory& story) {
    for (const size_t node : {0, 1}) story.fleet().stop(node);
    for (size_t server = 0; server < BackupStory::server_count; ++server) story.server(server).crash();
    for (const size_t node : {0, 1}) ASSERT_OK(story.fleet().start(node));
    pass(3s);
    story.write(5);
    pass(3s);
    kill_keepers(story);
    for (size_t server = 0; server < BackupStory::server_count; ++server) story.start_server(server);
    expect_end_is_refused(story);
  });
}

TEST(ArchiveEnd, IsRefusedInAnOlderCopyOfTheArchive) {
  with_idle_archive([](BackupStory& story) {
    const ArchivedFiles older_copy = files_with(story, "/archive/");
    story.write(5);
    pass(3s);
    kill_keepers(story);
    pass(1s);
    put_log_back(story, "/archive/", older_copy);
    expect_end_is_refused(story);
  });
}

TEST(ArchiveEnd, ThePresentMomentIsWaitedForAndTheFutureIsRefused) {
  with_idle_archive([](BackupStory& story) {
    story.change(PageId{1});
    pass(2ms);
    EXPECT_EQ(must(restore_until(story, io::wall_time())), story.fleet().model().end());
    story.fleet().crash(2);
    story.change(PageId{2});
    EXPECT_EQ(must(restore_until(story)), story.fleet().model().end());
    EXPECT_CODE(restore_until(story, io::wall_time() + 1min), Code::conflict);
  });
}

TEST(ArchiveEnd, ACheckSaysThatAKeepersFilesAreAllLost) {
  with_idle_archive([](BackupStory& story) {
    story.fleet().crash(2);
    pass(1s);
    put_log_back(story, story.fleet().address(2).to_string(), {});
    EXPECT_THAT(find_damage(story), ElementsAre(HasSubstr("the log of only 2")));
    EXPECT_EQ(must(restore_until(story)), story.fleet().model().end());
  });
}

}  // namespace
}  // namespace spillway::backup
