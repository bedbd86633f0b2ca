// AP4 on archives that are written by hand, so that the files of the keepers meet in every possible way.
#include <gmock/gmock.h>

#include "backup/archiving/archive_repair.h"
#include "backup/archiving/archive_writer.h"
#include "backup/rebuild/archive_damage.h"
#include "backup/server/local_repository.h"
#include "backup/testing/backup_story.h"

namespace spillway::backup {
namespace {

// The log is a few ticks. Positions go by their numbers.
class ArchiveOfTicks {
 public:
  static constexpr uint64_t ticks = 6;

  explicit ArchiveOfTicks(io::Machine& machine)
      : machine_(machine), archive_(must(open_destination(machine, "/archive", {}))) {}

  // Each file is one packed chunk. Returns their paths.
  std::vector<std::string> add_files(const std::string& node, std::vector<uint64_t> starts) {
    const std::string directory = path_in(archive_directory_of("/archive", cluster), node);
    ArchiveWriter writer(archive_, cluster, directory);
    std::vector<std::string> paths;
    starts.push_back(ticks);
    for (size_t file = 0; file + 1 < starts.size(); ++file) {
      LogPacker log(cluster, {}, position_of(starts[file]));
      for (uint64_t tick = starts[file]; tick < starts[file + 1]; ++tick) {
        const std::chrono::seconds time(tick + 1);
        CHECK_OK(log.add(page::Tick{page::ClusterTime::of(time, io::WallTime(time)), true}.to_group()));
      }
      ArchiveBatch batch = ArchiveBatch::at(log.start());
      CHECK_OK(ArchiveChunk::write_packed(log, cluster, io::wall_time(), {}, batch.chunks));
      batch.end = log.end();
      writer.end_file();
      CHECK_OK(writer.write(batch, {}, {0}).status());
      paths.push_back(path_in(directory, ArchiveFileName{batch.start}.to_string()));
    }
    return paths;
  }

  void lose(const std::string& path) { CHECK_OK(machine_.disk().remove(path)); }

  bool shows_a_loss() const {
    const ArchivedLog log = must(ArchivedLog::open(archive_, cluster, {}, quietly));
    return must(find_lost_newest_file(log, no_lsn, position_of(ticks))).has_value();
  }

  // A round of both present keepers. Returns how many files they have made.
  size_t repair() const {
    size_t made = 0;
    for (const auto& [node, peer] : {std::pair("a:1", "b:1"), {"b:1", "a:1"}}) {
      const Lsn end = position_of(ticks);
      const auto only_server = [](Lsn) { return std::vector<size_t>{0}; };
      Lsn scrubbed_from = max_lsn;
      made += must(
          repair_archive(archive_, {cluster, node, {peer}, {}, end, end, end, only_server}, scrubbed_from));
    }
    return made;
  }

 private:
  static constexpr ClusterId cluster{7};
  static Lsn position_of(uint64_t tick) { return Lsn{tick * page::Tick::group_bytes}; }

  io::Machine& machine_;
  const Destination archive_;
};

// The copy may begin before, with or after the file that it follows, and may end with the log or before.
TEST(FormerKeeper, ItsLostLastFileShowsUntilOneRoundHasMadeItAgain) {
  constexpr uint64_t ticks = ArchiveOfTicks::ticks;
  for (uint64_t cuts = 0; cuts < 1U << (ticks - 1); ++cuts) {
    std::vector<uint64_t> starts{0};
    for (uint64_t tick = 1; tick < ticks; ++tick) {
      if ((cuts >> (tick - 1) & 1) != 0) starts.push_back(tick);
    }
    for (const uint64_t lost : {3, 4}) {
      SCOPED_TRACE(
          fmt::format("the others' files begin at {}, and the lost one at {}", fmt::join(starts, " "), lost));
      io::Simulation simulation(1);
      simulation.run([&] {
        ArchiveOfTicks archive(simulation.environment());
        for (const char* node : {"a:1", "b:1"}) archive.add_files(node, starts);
        const std::vector<std::string> paths = archive.add_files("former:1", {0, 2, lost});
        EXPECT_EQ(archive.repair(), 0U);
        EXPECT_FALSE(archive.shows_a_loss());

        archive.lose(paths.back());
        EXPECT_TRUE(archive.shows_a_loss());
        EXPECT_GT(archive.repair(), 0U);
        EXPECT_FALSE(archive.shows_a_loss());
        EXPECT_EQ(archive.repair(), 0U);
      });
    }
  }
}

}  // namespace
}  // namespace spillway::backup
