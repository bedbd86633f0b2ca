// Archives that are written by hand, so that each copy has just the times and the damage of its story.
#include "backup/rebuild/archive_reader.h"

#include <gmock/gmock.h>

#include "backup/archiving/archive_writer.h"
#include "backup/rebuild/archive_damage.h"
#include "backup/server/local_repository.h"
#include "backup/testing/backup_story.h"
#include "log/groups.h"

namespace spillway::backup {
namespace {

using namespace storage;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

page::Tick tick_at(io::Duration running, io::Duration wall, bool is_agreed = true,
                   bool follows_step = false) {
  return {page::ClusterTime::of(running, io::WallTime(wall)), is_agreed, follows_step};
}

// Chunk n of the log has the positions from 100 n on.
class HandmadeArchive {
 public:
  static constexpr uint64_t chunk_bytes = 100;

  static void tell(absl::FunctionRef<void(HandmadeArchive&)> story) {
    io::Simulation simulation(1);
    simulation.run([&] {
      HandmadeArchive archive(simulation.environment());
      story(archive);
    });
  }

  // Each chunk has an agreed tick and a change. Returns its path.
  std::string add_file(const std::string& node, uint64_t first_chunk,
                       const std::vector<io::Duration>& times) {
    std::vector<page::Tick> ticks;
    for (const io::Duration time : times) ticks.push_back(tick_at(time, time));
    return add_ticks(node, first_chunk, ticks);
  }

  std::string add_ticks(const std::string& node, uint64_t first_chunk, const std::vector<page::Tick>& ticks) {
    ArchiveBatch batch = ArchiveBatch::at(Lsn{first_chunk * chunk_bytes});
    for (const page::Tick& tick : ticks) {
      ArchiveChunk{batch.end, tick.time.wall(),
                   tick.to_group() + change(chunk_bytes - page::Tick::group_bytes)}
          .write(cluster, batch.chunks);
      batch.end += chunk_bytes;
    }
    ArchiveWriter& writer = writers_.try_emplace(node, archive_, cluster, directory_of(node)).first->second;
    writer.end_file();
    CHECK_OK(writer.write(batch, {}, {0}).status());
    return path_in(directory_of(node), ArchiveFileName{batch.start}.to_string());
  }

  enum class Seen : uint8_t { on_time, late, with_next_marker, after_the_upgrade };

  void add_log_without_ticks(const std::string& node, uint64_t first_chunk,
                             const std::vector<io::Duration>& stamps, Seen seen = Seen::on_time) {
    ArchiveBatch batch = ArchiveBatch::at(Lsn{first_chunk * chunk_bytes});
    const std::string marker(seen == Seen::with_next_marker ? log::epoch_marker() : Bytes());
    for (const io::Duration stamp : stamps) {
      if (seen == Seen::late) ArchiveChunk{batch.end}.write(cluster, batch.chunks);
      ArchiveChunk{batch.end, io::WallTime(stamp), change(chunk_bytes - marker.size()) + marker}.write(
          cluster, batch.chunks);
      batch.end += chunk_bytes;
    }
    const ArchiveFileName name{.start = batch.start, .version = seen == Seen::after_the_upgrade ? 2U : 1U};
    CHECK_OK(disk().append(path_in(directory_of(node), name.to_string()), 0, batch.chunks));
  }

  static std::string directory_of(const std::string& node) {
    return fmt::format("{}/{}:1", archive_directory_of("/archive", cluster), node);
  }

  Result<uint64_t> chunks_until(io::Duration time) { return chunks({io::WallTime(time)}); }
  Result<uint64_t> chunks(const RecoveryTarget& target = {.accepts_archive_end = true}) {
    const auto drop = [](const ExcerptsByShard&) { return Status(); };
    ASSIGN_OR_RETURN(ArchivedLog log, open());
    ASSIGN_OR_RETURN(const ArchiveEnd end, read_archive(machine_, log, {}, target, {}, drop, quietly));
    return (raw(end.position) + log::marker_bytes) / chunk_bytes;
  }

  std::vector<std::string> damage(absl::FunctionRef<void()> after_listing = [] {}) {
    const ArchivedLog log = must(open());
    const Lsn end{must(chunks()) * chunk_bytes};
    after_listing();
    return must(find_archive_damage(machine_, log, no_lsn, end, /*keeper_count=*/0, quietly));
  }

  io::SimulatedDisk& disk() { return machine_.disk(); }

 private:
  static constexpr ClusterId cluster{7};

  explicit HandmadeArchive(io::Machine& machine)
      : machine_(machine), archive_(must(open_destination(machine, "/archive", {}))) {}
  Result<ArchivedLog> open() const { return ArchivedLog::open(archive_, cluster, {}, quietly); }

  static std::string change(size_t bytes) {
    std::string group(sizeof(page::GroupHeader), '\0');
    page::write_record_header(Encoder(group), {.kind = page::RecordKind::change});
    page::set_record_size(group.data() + sizeof(page::GroupHeader), bytes - sizeof(page::GroupHeader));
    group.resize(bytes, 'x');
    page::write_group_header(page::GroupKind::plain, group);
    return group;
  }

  io::Machine& machine_;
  const Destination archive_;
  std::map<std::string, ArchiveWriter> writers_;
};

using Seen = HandmadeArchive::Seen;

TEST(ArchiveTicks, OneCopyProvesATimeOnceATickHasFollowedIt) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_file("a", 0, {100s, 110s, 120s});
    EXPECT_EQ(must(archive.chunks_until(110s + 999us)), 1)
        << "the second commit may have been asked for later";
    EXPECT_EQ(must(archive.chunks_until(110s + 1ms)), 2);
    EXPECT_THAT(archive.chunks_until(130s).status().to_string(),
                HasSubstr("commits after 1970-01-01T00:02:00.000Z"));
    EXPECT_EQ(must(archive.chunks_until(120s)), 2);
    EXPECT_CODE(archive.chunks({}), Code::conflict);
    EXPECT_EQ(must(archive.chunks({io::WallTime(130s), /*accepts_archive_end=*/true})), 3);
  });
}

TEST(ArchiveTicks, ATimeAtWhichTheClocksDidNotAgreeIsRefusedAndLaterOnesAreNot) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_ticks("a", 0, {tick_at(1s, 100s), tick_at(2s, 101s, /*is_agreed=*/false)});
    archive.add_ticks("a", 2, {tick_at(3s, 200s), tick_at(4s, 201s)});
    EXPECT_EQ(must(archive.chunks_until(101s)), 1);
    EXPECT_THAT(archive.chunks_until(150s).status().to_string(), testing::EndsWith("T00:01:40.000Z"));
    EXPECT_EQ(must(archive.chunks_until(201s)), 3);
  });
}

TEST(ArchiveTicks, ATimeThatAllClocksJumpedOverIsRefused) {
  const std::vector<std::vector<page::Tick>> stories{
      {tick_at(1s, 1000s), tick_at(2s, 9000s, true, /*follows_step=*/true)},
      {tick_at(1s, 1000s), tick_at(2s, 9000s), tick_at(3s, 2000s)},  // For one epoch they were ahead,
      {tick_at(1s, 1000s), tick_at(2s, 100s), tick_at(3s, 2000s)}};  // or behind.
  for (const std::vector<page::Tick>& ticks : stories) {
    HandmadeArchive::tell([&](HandmadeArchive& archive) {
      archive.add_ticks("a", 0, ticks);
      EXPECT_THAT(archive.chunks_until(1500s).status().to_string(), HasSubstr("clocks were set"));
      EXPECT_EQ(must(archive.chunks()), ticks.size());
    });
  }
}

TEST(ArchiveWithoutTicks, IsRestoredWhereTwoStampsAgreeAlsoIfItWasArchivedAgainAfterTheUpgrade) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_log_without_ticks("a", 0, {100s, 110s, 120s});
    archive.add_log_without_ticks("b", 0, {100s, 110'004ms, 120s});
    archive.add_log_without_ticks("ahead", 0, {900s, 910s, 920s});
    EXPECT_EQ(must(archive.chunks_until(110'002ms)), 2);
    EXPECT_CODE(archive.chunks_until(130s), Code::conflict);
    EXPECT_EQ(must(archive.chunks()), 3);

    archive.add_log_without_ticks("upgraded", 1, {500s, 500s}, Seen::after_the_upgrade);
    archive.add_file("upgraded", 3, {500s, 510s});
    for (const auto& [time, chunks] : {std::pair(105s, 1), {115s, 2}, {130s, 3}, {505s, 4}})
      EXPECT_EQ(must(archive.chunks_until(time)), chunks);
  });
}

TEST(ArchiveWithoutTicks, IsRefusedWhereOnlyOneClockPutsACommitBeforeThatTime) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b"}) archive.add_log_without_ticks(node, 0, {100s, 110s, 200s});
    archive.add_log_without_ticks("slow", 0, {40s, 50s, 140s});
    EXPECT_CODE(archive.chunks_until(105s), Code::conflict);
    EXPECT_EQ(must(archive.chunks_until(115s)), 2);
  });
}

TEST(ArchiveWithoutTicks, IsRefusedWhereTheNextCommitMayBeOlderThanItsStamps) {
  for (const Seen seen : {Seen::late, Seen::with_next_marker, Seen::after_the_upgrade}) {
    HandmadeArchive::tell([&](HandmadeArchive& archive) {
      for (const char* node : {"a", "b", "c"}) {
        archive.add_log_without_ticks(node, 0, {100s});
        archive.add_log_without_ticks(node, 1, {800s}, seen);
        archive.add_file(node, 2, {900s});
      }
      EXPECT_THAT(archive.chunks_until(150s).status().to_string(),
                  HasSubstr("cannot tell where that time is"));
    });
  }
}

TEST(ArchiveWithoutTicks, EndsWithTheLastCommitThatOnlyItsNotesHold) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_log_without_ticks("a", 0, {100s});
    archive.add_log_without_ticks("a", 1, {110s});
    const std::string directory = HandmadeArchive::directory_of("a");
    ASSERT_OK(
        archive.disk().rename(directory + "/0000000000000064", directory + "/0000000000000000.100.notes"));
    EXPECT_EQ(must(archive.chunks()), 2);
  });
}

TEST(ArchiveReader, AFileOfALaterFormatIsNamed) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_file("a", 0, {100s});
    ASSERT_OK(archive.disk().append(HandmadeArchive::directory_of("a") + "/0000000000000064.v5", 0, "?"));
    EXPECT_THAT(archive.chunks().status().to_string(), HasSubstr("0064.v5 has format version 5"));
  });
}

TEST(ArchiveReader, AnyIntactCopyCoversDamageAndWithoutOneOnlyEarlierTimesAreReached) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.disk().flip_bits(archive.add_file("a", 0, {100s, 110s, 120s, 130s}), 332);
    EXPECT_CODE(archive.chunks_until(125s), Code::corrupt);
    EXPECT_CODE(archive.chunks(), Code::corrupt);
    EXPECT_EQ(must(archive.chunks_until(105s)), 1);
    archive.add_file("b", 2, {120s});
    EXPECT_EQ(must(archive.chunks_until(125s)), 3);
  });
}

TEST(ArchiveReader, DamageOrALostFileAtTheEndIsNotTakenForTheEnd) {
  for (const uint64_t damaged_offset : {0, 50, 200}) {
    HandmadeArchive::tell([&](HandmadeArchive& archive) {
      archive.add_file("a", 0, {100s});
      const std::string newest = archive.add_file("a", 1, {110s, 120s});
      archive.disk().flip_bits(newest, 201);
      archive.disk().flip_bits(newest, damaged_offset);
      if (damaged_offset == 0) ASSERT_OK(archive.disk().remove(newest));
      EXPECT_CODE(archive.chunks(), Code::corrupt);
      archive.add_file("b", 1, {110s, 120s});
      EXPECT_EQ(must(archive.chunks()), 3);
    });
  }
}

TEST(ArchiveReader, AFileThatCannotBeReadIsNotTakenForTheEnd) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    std::vector<std::string> last_files;
    for (const char* node : {"a", "b", "c"}) {
      archive.add_file(node, 0, {100s});
      last_files.push_back(archive.add_file(node, 1, {110s}));
    }
    archive.disk().make_unreadable(last_files[0], 0);
    EXPECT_EQ(must(archive.chunks()), 2);
    for (const std::string& file : {last_files[1], last_files[2]}) {
      archive.disk().make_unreadable(file, 0);
      EXPECT_CODE(archive.chunks(), Code::corrupt);
    }
  });
}

TEST(ArchiveReader, ANodeThatWasAwayDoesNotSayWhereTheUnreadableFilesOfTheOthersEnd) {
  HandmadeArchive::tell([&](HandmadeArchive& archive) {
    archive.add_file("away", 0, {100s});
    for (const char* node : {"a", "b"}) {
      EXPECT_EQ(must(archive.chunks()), 1);
      archive.disk().make_unreadable(archive.add_file(node, 0, {100s, 110s, 120s}), 0);
    }
    EXPECT_CODE(archive.chunks(), Code::corrupt);
  });
}

TEST(ArchiveDamage, EachFileIsNamedThoughAnotherCopyCoversIt) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    std::vector<std::string> files;
    for (const char* node : {"a", "b", "c", "d"}) files.push_back(archive.add_file(node, 0, {100s, 110s}));
    EXPECT_THAT(archive.damage(), IsEmpty());
    archive.disk().flip_bits(files[0], 50);
    archive.disk().flip_bits(files[1], 200);
    archive.disk().make_unreadable(files[2], 0);
    EXPECT_THAT(archive.damage(), ElementsAre(HasSubstr(files[0]), HasSubstr(files[1]), HasSubstr(files[2])));
  });
}

TEST(ArchiveDamage, AnAppendThatIsUnderWayOrWasTornAndWrittenAgainIsNone) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.disk().flip_bits(archive.add_file("a", 0, {100s, 110s}), 200);
    archive.add_file("a", 1, {110s});
    ASSERT_OK(must(archive.disk().open(archive.add_file("b", 0, {100s, 110s}), {}))->truncate(200));
    EXPECT_THAT(archive.damage(), IsEmpty());
  });
}

TEST(ArchiveDamage, OneNodeMayHaveAGapButTwoHaveLostFiles) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    std::vector<std::string> middles;
    for (const char* node : {"a", "b", "c"}) {
      archive.add_file(node, 0, {100s});
      middles.push_back(archive.add_file(node, 1, {110s}));
      archive.add_file(node, 2, {120s});
    }
    ASSERT_OK(archive.disk().remove(middles[0]));
    EXPECT_THAT(archive.damage(), IsEmpty());
    ASSERT_OK(archive.disk().remove(middles[1]));
    EXPECT_THAT(archive.damage(), ElementsAre(HasSubstr("only c:1 has the log at position 100")));
  });
}

TEST(ArchiveDamage, OneNodeMayBeAMomentAheadButNotMore) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b", "c"}) archive.add_file(node, 0, {100s});
    archive.add_file("c", 1, {500s, 500'100ms});
    EXPECT_THAT(archive.damage(), IsEmpty());
    archive.add_file("c", 3, {600s});
    EXPECT_THAT(archive.damage(), ElementsAre(HasSubstr("only c:1 has the log from position 100")));
  });
}

// But for the trailer, it looks like a node that has been stopped for good.
TEST(ArchiveDamage, TheNewestFileThatOneNodeHasLostIsNamed) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b"}) archive.add_file(node, 0, {100s, 900s});
    archive.add_file("c", 0, {100s});
    EXPECT_THAT(archive.damage(), IsEmpty());
    ASSERT_OK(archive.disk().remove(archive.add_file("c", 1, {900s})));
    EXPECT_THAT(archive.damage(), ElementsAre(HasSubstr("c:1 has written the log from position 100 on")));
  });
}

TEST(ArchiveDamage, SoAreTheLastMomentsThatTwoNodesOrAllHaveLost) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    std::vector<std::string> newest;
    for (const char* node : {"a", "b", "c"}) {
      archive.add_file(node, 0, {100s});
      newest.push_back(archive.add_file(node, 1, {101s}));
    }
    for (const std::string& file : {newest[0], newest[1]}) {
      ASSERT_OK(archive.disk().remove(file));
      EXPECT_THAT(archive.damage(), ElementsAre(HasSubstr("files are missing")));
    }
    ASSERT_OK(archive.disk().remove(newest[2]));
    const Result<uint64_t> refused = archive.chunks();
    EXPECT_CODE(refused, Code::corrupt);
    EXPECT_THAT(std::string(refused.status().message()), HasSubstr("files are missing"));
  });
}

TEST(ArchiveDamage, AFileThatIsBegunDuringTheCheckIsNotMissed) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b", "c"}) archive.add_file(node, 0, {100s});
    EXPECT_THAT(archive.damage([&] { archive.add_file("c", 1, {101s}); }), IsEmpty());
  });
}

TEST(ArchiveDamage, ATrailerHidesNoDamageBeforeIt) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b"}) archive.add_file(node, 0, {100s, 110s, 120s});
    const std::string file = archive.add_file("c", 0, {100s, 110s});
    archive.add_file("c", 2, {120s});
    archive.disk().flip_bits(file, 200);
    EXPECT_THAT(archive.damage(), ElementsAre(HasSubstr(file + " is damaged")));
  });
}

}  // namespace
}  // namespace spillway::backup
