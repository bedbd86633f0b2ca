// Each file of a repository in turn is removed, cut short, damaged, rolled back, or replaced by that of an
// earlier backup of the same name. Then every command runs.
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <set>

#include "backup/blobs/directory_store.h"
#include "backup/expiry.h"
#include "backup/format/backup_file.h"
#include "backup/format/fields.h"
#include "backup/testing/backup_story.h"
#include "storage/common/location.h"

namespace spillway::backup {
namespace {

using namespace storage;
using Snapshot = io::SimulatedDisk::Snapshot;

enum class Fault : uint8_t {
  removed,
  cut_short,
  overwritten,
  rolled_back,
  directory_rolled_back,
  last_weeks,
  directory_last_weeks,
  directory_of_another_history
};

// Backups 1 and 3 are full, 2 rests on 1, and 4 rests on 3 and is unfinished. The first server suffers the
// faults.
class FaultyRepository {
 public:
  FaultyRepository(BackupStory& story, std::string place) : story_(story), place_(std::move(place)) {
    take_last_weeks_backups();
    for (const std::string name : {"1", "2", "3", "4"}) {
      // More than a file of the archive.
      const Lsn far = story_.fleet().model().end() + story_.fleet().options(0).log_limit_bytes / 4;
      while (story_.fleet().model().end() < far) change_two_extents();
      story_.begin_backup({.location = daily(name), .is_incremental = name == "2" || name == "4"});
      while (BackupStory::paths_on(story_.server(0), "/" + name + "/pages-").empty()) pass(1ms);
      in_the_middle_["/srv/daily/" + name] = story_.server(0).disk().snapshot();
      change_two_extents();
      while (!story_.outcome()) pass(1ms);
      ends_[name] = must(story_.outcome().value()).position;
    }
    story_.undo_end(story_.server(0), "/srv/daily/4");
    change_two_extents();
    pass(1s);
    forget_last_weeks_directory();
    for (size_t server = 0; server < BackupStory::server_count; ++server)
      sound_.push_back(story_.server(server).disk().snapshot());
  }

  // Each disk that the fault can leave, by the path that it has struck.
  std::map<std::string, Snapshot> disks_after(Fault fault) const {
    if (fault >= Fault::last_weeks) return disks_with_earlier_backups(fault);
    std::set<std::string> paths;
    for (const auto& [path, content] : sound_[0].files) paths.insert(path);
    for (const auto& [directory, disk] : in_the_middle_)
      paths.insert(path_in(directory, unfinished_mark_name));
    std::map<std::string, Snapshot> disks;
    for (const std::string& path : paths) {
      const std::string directory = parent_of_path(path);
      const std::optional<io::Content> before = content_in(sound_[0], path);
      std::optional<io::Content> after = fault == Fault::removed ? std::nullopt : before;
      if (after && fault == Fault::cut_short) after->resize(after->size() / 2);
      if (after && fault == Fault::overwritten) after->write(20, "damage");
      if (fault == Fault::rolled_back || fault == Fault::directory_rolled_back)
        after = content_in(in_the_middle_.at(in_the_middle_.contains(directory) ? directory : "/srv/daily/3"),
                           path);
      if (bytes_in(before) == bytes_in(after)) continue;
      Snapshot& disk = disks.try_emplace(fault == Fault::directory_rolled_back ? directory : path, sound_[0])
                           .first->second;
      disk.files.erase(path);
      if (after) disk.files[path] = *after;
    }
    return disks;
  }

  void expect_no_command_to_destroy_anything(const Snapshot& faulty) {
    start_from(faulty);
    Restores before = restore_all();
    EXPECT_GE(before.size(), place_ == BackupStory::on_servers("") ? 6 : 1);
    for (const char* name : {"1", "2", "3"}) back_up({.location = daily(name)});
    story_.tool().run([&] { check_backup(story_.tool(), with_archive("2"), quietly).status().ignore(); });
    expire(3);
    EXPECT_THAT(restore_all(), testing::IsSupersetOf(before));
    // Backup 1 is then needed only as a base.
    for (const std::string& name : expire(2))
      std::erase_if(before, [&](const auto& restore) { return restore.first.starts_with(daily(name)); });
    EXPECT_THAT(restore_all(), testing::IsSupersetOf(before));

    back_up({.location = daily("4"), .is_incremental = true});
    ASSERT_TRUE(back_up({.location = daily("5"), .is_incremental = true}));
    expire(1);
    EXPECT_OK(story_.rebuild({daily("5")}));
  }

 private:
  using Restores = std::map<std::string, Lsn>;

  static std::optional<io::Content> content_in(const Snapshot& disk, const std::string& path) {
    return disk.files.contains(path) ? std::optional(disk.files.at(path)) : std::nullopt;
  }

  static std::optional<std::string> bytes_in(const std::optional<io::Content>& content) {
    if (!content) return std::nullopt;
    std::string bytes(content->size(), '\0');
    content->read(0, bytes);
    return bytes;
  }

  std::string daily(const std::string& name) const { return place_ + "/daily/" + name; }
  std::string archive() const { return place_ + "/archive"; }
  RestoreSource with_archive(const std::string& name) const {
    return {daily(name), archive(), {chosen_time_}};
  }

  // They are full ones, and have all expired.
  void take_last_weeks_backups() {
    for (const char* name : {"1", "2", "3"}) {
      change_two_extents();
      must(story_.back_up_at_rest({.location = place_ + "/last-week/" + name}));
    }
    for (size_t server = 0; server < BackupStory::server_count; ++server) {
      io::SimulatedDisk& disk = story_.server(server).disk();
      for (const std::string& path : BackupStory::paths_on(story_.server(server), "/last-week/")) {
        if (server == 0)
          last_week_[absl::StrReplaceAll(path, {{"last-week", "daily"}})] = must(disk.read_file(path));
        CHECK_OK(disk.remove(path));
      }
    }
  }

  // Expiry keeps the log of a recorded backup that is missing.
  void forget_last_weeks_directory() {
    for (size_t server = 0; server < BackupStory::server_count; ++server) {
      io::SimulatedDisk& disk = story_.server(server).disk();
      for (const std::string& path : BackupStory::paths_on(story_.server(server), ".backups-")) {
        if (must(disk.read_file(path)).find("/last-week/") != std::string::npos) CHECK_OK(disk.remove(path));
      }
    }
  }

  // That history had got further than the present one when it was abandoned.
  std::string in_another_history(const std::string& path, const std::string& file) const {
    if (last_name_of_path(path) != label_file_name) return file;
    BackupLabel label = must(BackupLabel::decode(file));
    label.plan.began_at = label.position = label.segments.back().end = Lsn{GiB};
    label.lineage = log::Lineage::from_origin(log::TimelineId{7});
    return story_.tool().run([&] {
      io::Disk& disk = story_.tool().disk();
      CHECK_OK(disk.create_directories("/scratch"));
      DirectoryStore files(disk);
      CHECK_OK(save_backup_file(files, "/scratch", label_file_name, encode_fields(label)));
      return must(disk.read_file("/scratch/label"));
    });
  }

  std::map<std::string, Snapshot> disks_with_earlier_backups(Fault fault) const {
    std::map<std::string, Snapshot> disks;
    for (const auto& [path, file] : last_week_) {
      const std::string struck = fault == Fault::last_weeks ? path : parent_of_path(path);
      const auto [entry, is_new] = disks.try_emplace(struck, sound_[0]);
      auto& files = entry->second.files;
      if (is_new) std::erase_if(files, [&](const auto& other) { return other.first.starts_with(struck); });
      files[path].write(0,
                        fault == Fault::directory_of_another_history ? in_another_history(path, file) : file);
    }
    return disks;
  }

  void change_two_extents() {
    for (const uint64_t page : {1, 17}) story_.change(PageId{page});
    pass(5ms);
    chosen_time_ = io::wall_time();
  }

  void start_from(const Snapshot& faulty) {
    for (size_t server = 0; server < BackupStory::server_count; ++server) {
      story_.server(server).crash();
      story_.server(server).disk().restore(server == 0 ? faulty : sound_[server]);
      story_.start_server(server);
    }
  }

  Restores restore_all() {
    Restores reached;
    for (const char* name : {"1", "2", "3"}) {
      for (const RestoreSource& source : {RestoreSource{daily(name)}, with_archive(name)}) {
        const Result<RestorePoint> point = story_.rebuild(source);
        EXPECT_THAT(point.status().to_string(), testing::Not(testing::HasSubstr("pages were built")));
        if (point.ok() && source.archive.empty()) EXPECT_GE(point->position, ends_.at(name));
        if (point.ok()) reached[source.backup + " " + source.archive] = point->position;
      }
    }
    return reached;
  }

  bool back_up(const BackupOptions& options) {
    const Result<BackupSummary> summary = story_.back_up_at_rest(options);
    if (!summary.ok()) return false;
    const Result<RestorePoint> point = story_.rebuild({options.location});
    EXPECT_OK(point) << options.location;
    if (point.ok()) EXPECT_EQ(point->as_of, summary->as_of);
    return true;
  }

  // Returns the names of those that it says it has removed.
  std::vector<std::string> expire(size_t keep) {
    const Result<ExpiryReport> report = story_.tool().run(
        [&] { return expire_backups(story_.tool(), {daily(""), archive(), {keep}}, quietly); });
    std::vector<std::string> names;
    for (size_t index = 0; report.ok() && index < report->fates.size(); ++index) {
      if (report->fates[index] == BackupFate::expired) names.push_back(report->backups[index].name);
    }
    return names;
  }

  BackupStory& story_;
  const std::string place_;
  io::WallTime chosen_time_;
  std::vector<Snapshot> sound_;
  std::map<std::string, Lsn> ends_;
  std::map<std::string, std::string> last_week_;   // The first server's files.
  std::map<std::string, Snapshot> in_the_middle_;  // Of each backup, by its directory.
};

class FileFaults : public testing::TestWithParam<std::tuple<Fault, bool>> {};
INSTANTIATE_TEST_SUITE_P(OnOneServerAndOnThree, FileFaults,
                         testing::Combine(testing::Values(Fault::removed, Fault::cut_short,
                                                          Fault::overwritten, Fault::rolled_back,
                                                          Fault::directory_rolled_back, Fault::last_weeks),
                                          testing::Bool()));
// On a single server, a whole directory of another backup simply is that backup.
INSTANTIATE_TEST_SUITE_P(OnThreeServers, FileFaults,
                         testing::Combine(testing::Values(Fault::directory_last_weeks,
                                                          Fault::directory_of_another_history),
                                          testing::Values(true)));

TEST_P(FileFaults, AllThatCouldBeRestoredBeforeACommandStillCan) {
  const auto [fault, has_three_servers] = GetParam();
  const std::string place = has_three_servers ? BackupStory::on_servers("") : "spillway://server-0:7300";
  NodeOptions options = BackupStory::archiving_to(place + "/archive");
  options.log_limit_bytes = 512 * KiB;
  BackupStory::tell(
      [&](BackupStory& story) {
        FaultyRepository repository(story, place);
        const std::map<std::string, Snapshot> disks = repository.disks_after(fault);
        ASSERT_GE(disks.size(), fault > Fault::last_weeks ? 3 : 4);
        for (const auto& [path, disk] : disks) {
          SCOPED_TRACE(path);
          repository.expect_no_command_to_destroy_anything(disk);
        }
      },
      options);
}

}  // namespace
}  // namespace spillway::backup
