#include <gmock/gmock.h>

#include "backup/testing/backup_story.h"

namespace spillway::backup {
namespace {

using namespace storage;
using testing::IsEmpty;

class RepairStory {
 public:
  RepairStory(BackupStory& story, const std::string& archive) : story_(story), source_{"/backup", archive} {
    source_.target.accepts_archive_end = true;
    must(story.back_up_at_rest({.location = source_.backup}));
    pass(15s);  // Until then it makes second copies.
    write();
  }

  void write() {
    story_.write_until_log_is_freed([&] { story_.write(20); });
    pass(1s);
  }

  void replace_keeper(size_t leaving) {
    SimulatedFleet& fleet = story_.fleet();
    const size_t joining = fleet.add_keeper();
    ASSERT_TRUE(story_.write_until([&] {
      return fleet.writer()
          .replace_node(fleet.address(leaving), fleet.address(joining), io::after(10ms))
          .ok();
    }));
    fleet.crash(leaving);
  }

  void expect_it_to_be_mended() {
    pass(130s);
    const BackupCheck check =
        must(story_.tool().run([&] { return check_backup(story_.tool(), source_, quietly); }));
    EXPECT_THAT(check.archive_damage, IsEmpty());
    EXPECT_EQ(must(story_.rebuild(source_)).position, story_.fleet().model().end());
    const std::vector<std::string> mended = files();
    pass(65s);
    EXPECT_LE(files().size(), mended.size() + SimulatedFleet::keeper_count);  // Ticks may begin a file.
  }

 private:
  std::vector<std::string> files() const {
    std::vector<std::string> paths;
    for (size_t server = 0; server < BackupStory::server_count; ++server)
      std::ranges::move(BackupStory::paths_on(story_.server(server), "/archive/"), std::back_inserter(paths));
    return paths;
  }

  BackupStory& story_;
  RestoreSource source_;
};

void tell_of_repair(absl::FunctionRef<void(BackupStory&, RepairStory&)> tell, uint64_t seed = 1) {
  const std::string archive = BackupStory::on_servers("/archive");
  BackupStory::tell(
      [&](BackupStory& story) {
        RepairStory repair(story, archive);
        tell(story, repair);
      },
      BackupStory::archiving_to(archive), seed);
}

TEST(ArchiveRepair, TheNewestFilesOutliveTheLossOfEachServerWithoutAPrimary) {
  tell_of_repair([](BackupStory& story, RepairStory& repair) {
    story.fleet().stop_primary();
    pass(5s);
    for (size_t server = 0; server < BackupStory::server_count; ++server) {
      story.wipe_server(server);
      repair.expect_it_to_be_mended();
    }
  });
}

TEST(ArchiveRepair, LogFromAnOutageOfServersOutlivesTheLossOfEach) {
  for (const size_t stopped : {1, 2}) {
    tell_of_repair([&](BackupStory& story, RepairStory& repair) {
      for (size_t server = 0; server < stopped; ++server) story.server(server).crash();
      story.write(stopped == 1 ? 5 : 400);
      for (size_t server = 0; server < stopped; ++server) {
        pass(5s);
        story.start_server(server);
      }
      repair.write();
      for (const size_t server : {0, 2, 1}) {
        story.wipe_server(server);
        repair.expect_it_to_be_mended();
      }
    });
  }
}

class SeededArchiveRepair : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, SeededArchiveRepair, testing::Values(1, 2, 9));

TEST_P(SeededArchiveRepair, TheLogOfFormerKeepersOutlivesTheLossOfEachServer) {
  tell_of_repair(
      [](BackupStory& story, RepairStory& repair) {
        for (const size_t leaving : {0, 1}) repair.replace_keeper(leaving);
        for (size_t turn = 0; turn < BackupStory::server_count; ++turn) {
          story.wipe_server((GetParam() + turn) % BackupStory::server_count);
          repair.expect_it_to_be_mended();
        }
      },
      GetParam());
}

TEST_P(SeededArchiveRepair, FilesThatAreDamagedOrCutShortAreMadeAgain) {
  tell_of_repair(
      [](BackupStory& story, RepairStory& repair) {
        for (size_t server = 0; server < BackupStory::server_count; ++server) {
          io::SimulatedDisk& disk = story.server(server).disk();
          for (const std::string& path : BackupStory::paths_on(story.server(server), ".v3")) {
            const uint64_t offset = story.simulation().random().next() % must(disk.read_file(path)).size();
            if (offset % 4 == 0) disk.flip_bits(path, offset);
            if (offset % 4 == 1) ASSERT_OK(must(disk.open(path, {}))->truncate(offset));
            if (offset % 4 == 2) ASSERT_OK(disk.remove(path));
          }
          repair.expect_it_to_be_mended();
        }
      },
      GetParam());
}

}  // namespace
}  // namespace spillway::backup
