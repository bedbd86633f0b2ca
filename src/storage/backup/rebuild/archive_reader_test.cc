// Archives that are written by hand, so that each copy has just the stamps and the damage of its story.
#include "storage/backup/rebuild/archive_reader.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "storage/backup/archiving/archive_writer.h"
#include "storage/backup/rebuild/archive_damage.h"
#include "storage/backup/server/local_repository.h"
#include "storage/testing/backup_story.h"

namespace spillway::storage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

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

  // Returns its path. Only its `first_few` chunks have that `punctuality`.
  std::string add_file(const std::string& node, uint64_t first_chunk, const std::vector<io::Duration>& stamps,
                       Punctuality punctuality = Punctuality::on_time, size_t first_few = SIZE_MAX) {
    const Lsn start{first_chunk * chunk_bytes};
    std::string chunks;
    for (size_t index = 0; index < stamps.size(); ++index) {
      ArchiveChunk{start + index * chunk_bytes, io::WallTime(stamps[index]), std::string(chunk_bytes, 'x')}
          .write(cluster, index < first_few ? punctuality : Punctuality::on_time, chunks);
    }
    const std::string directory = fmt::format("{}/{}:1", archive_directory_of("/archive", cluster), node);
    ArchiveWriter& writer = writers_.try_emplace(node, archive_, cluster, directory).first->second;
    writer.end_file();
    CHECK_OK(writer.write({start, start + stamps.size() * chunk_bytes, chunks}, {}, {0}).status());
    return path_in(directory, ArchiveFileName{start}.to_string());
  }

  // The node has archived all that it holds. So have its `peers`, as far as it knows.
  void add_note(const std::string& node, io::Duration time, uint64_t chunks,
                const std::vector<std::string>& peers, std::optional<ClockError> clock_error = ClockError()) {
    const Lsn end{chunks * chunk_bytes};
    KeeperNote note{io::WallTime(time), end, end, /*is_admitted=*/true};
    note.is_clock_unchecked = !clock_error;
    note.clock_error = clock_error.value_or(ClockError());
    for (const std::string& peer : peers) note.peers.push_back({{peer, 1}, end});
    note.voters = {{node, 1}};
    for (const std::string& peer : peers) note.voters.push_back({peer, 1});
    std::ranges::sort(note.voters);
    add_notes(node, {note});
  }

  // One file of them.
  void add_notes(const std::string& node, const std::vector<KeeperNote>& notes) {
    std::string content;
    for (KeeperNote note : notes) {
      if (note.self == io::Address()) note.self = {node, 1};
      note.write(cluster, content);
    }
    const auto second = static_cast<uint32_t>(notes.front().time.time_since_epoch() / 1s);
    const std::string path = fmt::format("{}/{}:1/{}", archive_directory_of("/archive", cluster), node,
                                         name_of_notes({notes.front().archived, second}));
    CHECK_OK(archive_.repositories.front()->append_to_archive(path, 0, content));
  }

  Result<uint64_t> chunks_until(io::Duration time, uint64_t chunks_in_backup = 0) {
    const Lsn from{chunks_in_backup * chunk_bytes};
    const auto drop = [](const ExcerptsByShard&) { return Status(); };
    ASSIGN_OR_RETURN(const ArchiveEnd end,
                     read_archive(machine_, open(), {cluster, from, io::WallTime(time)}, drop, quietly));
    return raw(end.position) / chunk_bytes;
  }

  std::vector<std::string> damage(absl::FunctionRef<void()> after_listing = [] {}) {
    const ArchivedLog log = open();
    const Lsn end{must(chunks_until(io::Duration::max())) * chunk_bytes};
    after_listing();
    return must(find_archive_damage(machine_, log, no_lsn, end, quietly));
  }

  io::SimulatedDisk& disk() { return machine_.disk(); }

 private:
  static constexpr ClusterId cluster{7};

  explicit HandmadeArchive(io::Machine& machine)
      : machine_(machine), archive_(must(open_destination(machine, "/archive", {}))) {}
  ArchivedLog open() const { return must(ArchivedLog::open(archive_, cluster, {}, quietly)); }

  io::Machine& machine_;
  const Destination archive_;
  std::map<std::string, ArchiveWriter> writers_;
};

// Of a keeper that has archived the `chunks` that it holds. Each letter is a voter.
KeeperNote note_at(io::Duration time, uint64_t chunks, std::string_view voters = "abc") {
  const Lsn end{chunks * HandmadeArchive::chunk_bytes};
  KeeperNote note{io::WallTime(time), end, end, /*is_admitted=*/true};
  for (const char voter : voters) note.voters.push_back({std::string(1, voter), 1});
  note.peers.resize(voters.size() - 1, {note.voters.front()});  // Only their number matters here.
  return note;
}

KeeperNote stopping(KeeperNote note) {
  note.is_stopping = true;
  return note;
}

KeeperNote restarted(KeeperNote note) {
  note.is_admitted = false;
  note.is_clock_unchecked = true;
  return note;
}

// Whether a restore to 500 s may end with the second chunk, which is from 110 s.
bool prove_500s(const std::map<std::string, std::vector<KeeperNote>>& notes_by_node) {
  bool is_proven = false;
  HandmadeArchive::tell([&](HandmadeArchive& archive) {
    for (const auto& [node, notes] : notes_by_node) archive.add_notes(node, notes);
    for (const char* node : {"b", "c"}) archive.add_file(node, 0, {100s, 110s});
    const Result<uint64_t> chunks = archive.chunks_until(500s);
    is_proven = chunks.ok();
    if (!is_proven) EXPECT_THAT(chunks.status().to_string(), HasSubstr("is not known to reach that time"));
  });
  return is_proven;
}

TEST(ArchiveWitnesses, AreMostOfTheVotersThatTheyAllName) {
  EXPECT_TRUE(prove_500s({{"b", {note_at(600s, 2)}}, {"c", {note_at(600s, 2)}}}));
  for (const char* view_of_former : {"abc", "abcd", "bcd"}) {
    EXPECT_FALSE(prove_500s({{"a", {note_at(600s, 2, view_of_former)}},
                             {"b", {note_at(200s, 2, "bcd")}},
                             {"c", {stopping(note_at(200s, 2, "bcd"))}}}));
  }
  // Nor does one count that has no vote yet, and while four have one it takes three.
  EXPECT_FALSE(prove_500s({{"b", {note_at(600s, 2)}}, {"d", {note_at(600s, 2)}}}));
  const std::vector joint{note_at(600s, 2, "abcd")};
  EXPECT_FALSE(prove_500s({{"b", joint}, {"d", joint}}));
  EXPECT_TRUE(prove_500s({{"b", joint}, {"c", joint}, {"d", joint}}));
}

TEST(ArchiveWitnesses, AreAskedAlthoughFormerKeepersWroteNoNotes) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* former : {"x", "y"}) archive.add_file(former, 0, {100s});
    for (const char* node : {"b", "c"}) archive.add_file(node, 0, {100s, 110s});
    for (const char* node : {"b", "c"}) archive.add_notes(node, {note_at(200s, 2)});
    EXPECT_CODE(archive.chunks_until(500s), Code::conflict);
  });
}

TEST(ArchiveWitnesses, AlsoIfThoseHaveAllTheLogAndTheCopiesOfTwoVotersAreLost) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"x", "y", "c"}) archive.add_file(node, 0, {100s, 110s});
    archive.add_notes("c", {note_at(200s, 2)});
    EXPECT_CODE(archive.chunks_until(500s), Code::conflict);
  });
}

TEST(ArchiveWitnesses, CountLessWhatTheirClocksWereAheadAndNotIfThoseWereUnchecked) {
  const auto prove_with = [](const KeeperNote& note) {
    return prove_500s({{"b", {stopping(note_at(200s, 2))}}, {"c", {note}}});
  };
  KeeperNote note = note_at(600s, 2);
  note.clock_error.ahead_seconds = 100;
  EXPECT_TRUE(prove_with(note));
  note.clock_error.ahead_seconds = 101;
  EXPECT_FALSE(prove_with(note));
  note.clock_error = {};
  note.is_clock_unchecked = true;
  EXPECT_FALSE(prove_with(note));
}

TEST(ArchiveWitnesses, MayHaveBeenStoppedBeforeTheEndButNotAllOfThem) {
  const std::vector early{stopping(note_at(105s, 1))};
  EXPECT_TRUE(prove_500s({{"a", early}, {"b", {stopping(note_at(200s, 2))}}}));
  EXPECT_FALSE(prove_500s({{"a", early}, {"b", early}, {"c", {note_at(200s, 2)}}}));
}

TEST(ArchiveWitnesses, NorMostOfThemSinceThenOneHasRunAgain) {
  const std::vector early{stopping(note_at(105s, 1))};
  EXPECT_FALSE(prove_500s({{"a", early}, {"b", early}, {"c", {stopping(note_at(200s, 2))}}}));
}

// The voters are A, B and C, and their directories a, b and c.
KeeperNote spelled_otherwise(char self) {
  KeeperNote note = note_at(200s, 2, "ABC");
  note.self = {std::string(1, self), 1};
  note.peers.clear();
  for (const io::Address& voter : note.voters) {
    if (voter != note.self) note.peers.push_back({voter, note.archived});
  }
  return note;
}

TEST(ArchiveWitnesses, AreFoundAlthoughTheirDirectoriesAreSpelledOtherwise) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const auto& [node, self] : {std::pair("a", 'A'), {"b", 'B'}, {"c", 'C'}}) {
      archive.add_file(node, 0, {100s, 110s});
      archive.add_notes(node, {spelled_otherwise(self)});
    }
    EXPECT_THAT(archive.damage(), IsEmpty());
  });
}

// No name can be looked up here. These are also the files of two former keepers.
TEST(ArchiveWitnesses, SoAreThoseOfAnEarlierVersion) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b", "c"}) archive.add_file(node, 0, {100s, 110s});
    archive.add_notes("a", {spelled_otherwise('A')});
    const bool is_restored = archive.chunks_until(150s).ok();
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_restored) << "known bug: spellings that cannot be looked up",
                            "known bug");
  });
}

TEST(ArchiveWitnesses, MayHaveBeenRestartedWithWhatTheyHeldAtTheirStop) {
  const auto prove_after = [](const KeeperNote& before) {
    KeeperNote after = restarted(note_at(600s, 2));
    after.is_clock_unchecked = false;
    return prove_500s({{"b", {before, after}}, {"c", {before, after}}});
  };
  EXPECT_TRUE(prove_after(stopping(note_at(200s, 2))));
  EXPECT_FALSE(prove_after(stopping(note_at(105s, 1))));
  EXPECT_FALSE(prove_after(note_at(200s, 2)));  // It was killed, and its disk may be an old copy.
}

// These are also the files of a keeper that the other two went on without.
TEST(ArchiveWitnesses, OneOfThreeIsEnoughIfNothingFollowed) {
  const bool is_proven = prove_500s({{"b", {stopping(note_at(600s, 2))}}});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_proven) << "known bug: a time after a lone copy", "known bug");
}

TEST(ArchiveClocks, AStampFromBeforeAPowerCutIsNotDoubtedBecauseItsKeeperCameBackAlone) {
  for (const Punctuality seen : {Punctuality::on_time, Punctuality::caught_up}) {
    HandmadeArchive::tell([&](HandmadeArchive& archive) {
      archive.add_file("a", 0, {100s});
      archive.add_file("a", 1, {101s}, seen);
      archive.add_file("a", 2, {900s});
      std::vector notes{note_at(100s, 1)};
      for (io::Duration time = 800s; time < 810s; time += 1s) notes.push_back(restarted(note_at(time, 2)));
      notes.push_back(note_at(901s, 3));
      archive.add_notes("a", notes);
      EXPECT_EQ(archive.chunks_until(150s).ok(), seen == Punctuality::on_time);
    });
  }
}

TEST(ArchiveClocks, OneThatIsBehindIsNamedAndTakesNoRestoreTooFar) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_file("a", 0, {100s, 110s, 120s});
    archive.add_file("b", 0, {100s, 110s, 120s});
    archive.add_file("slow", 0, {40s, 50s, 60s});
    for (const io::Duration time : {90s, 105s, 115s})
      EXPECT_THAT(archive.chunks_until(time).status().to_string(),
                  HasSubstr("If the clock of slow:1 was behind"));
    EXPECT_EQ(must(archive.chunks_until(125s)), 3);
  });
}

TEST(ArchiveClocks, OneThatIsAheadOrANodeThatCaughtUpLaterChangesNothing) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_file("a", 0, {100s, 110s, 120s});
    archive.add_file("b", 0, {100s});
    archive.add_file("b", 1, {110s, 120s});
    archive.add_file("late", 0, {900s, 900s, 900s});
    EXPECT_EQ(must(archive.chunks_until(115s)), 2);
  });
}

TEST(ArchiveClocks, WhereTheyDifferByLittleTheLaterOnesDecide) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_file("a", 0, {100s, 109'900ms});
    archive.add_file("b", 0, {100s, 110'100ms});
    EXPECT_EQ(must(archive.chunks_until(110s)), 1);
  });
}

TEST(ArchiveClocks, ANodeWhoseCopyIsTheOnlyOneIsBelieved) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_file("a", 0, {100s, 110s, 120s, 130s});
    archive.add_file("b", 0, {100s});
    archive.add_file("b", 3, {130s});
    EXPECT_EQ(must(archive.chunks_until(115s)), 2);
  });
}

TEST(ArchiveClocks, UnlessItWasBehindTheOthersJustBefore) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_file("a", 0, {100s});
    archive.add_file("b", 0, {100s});
    archive.add_file("slow", 0, {40s, 50s});
    EXPECT_THAT(archive.chunks_until(105s).status().to_string(),
                HasSubstr("If the clock of slow:1 was behind"));
    EXPECT_EQ(must(archive.chunks_until(115s)), 2);
  });
}

TEST(ArchiveClocks, ALateStampThatDoesNotSaySoIsDisputedAndCostsNoCommitSilently) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_file("a", 0, {100s, 100'500ms, 120s});
    archive.add_file("away", 0, {100s, 900s, 900s});
    EXPECT_CODE(archive.chunks_until(110s), Code::conflict);
  });
}

TEST(ArchiveClocks, NotEvenOneOfTheLastSecond) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_file("a", 0, {100s, 110s});
    archive.add_file("away", 0, {100s, 113s});
    EXPECT_CODE(archive.chunks_until(110'600ms), Code::conflict);
  });
}

TEST(ArchiveClocks, LogThatOneNodeHeldCountsFromThenUnlessAnotherSawItBecomeDurable) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b", "c"}) archive.add_file(node, 0, {100s});
    archive.add_file("a", 1, {110s}, Punctuality::held);
    for (const char* node : {"b", "c"}) archive.add_file(node, 1, {120s}, Punctuality::doubtful);
    EXPECT_EQ(must(archive.chunks_until(105s)), 1);
    EXPECT_EQ(must(archive.chunks_until(115s)), 2);
    archive.add_file("d", 1, {120s});
    EXPECT_EQ(must(archive.chunks_until(115s)), 1);
  });
}

TEST(ArchiveClocks, OneThatIsBehindIsNamedByTwoThatHeldTheLastLogOfAWriter) {
  for (const Punctuality its_own : {Punctuality::held, Punctuality::on_time}) {
    HandmadeArchive::tell([&](HandmadeArchive& archive) {
      for (const char* node : {"a", "b"}) archive.add_file(node, 0, {100s});
      archive.add_file("slow", 0, {96s});
      archive.add_file("slow", 1, {106s}, its_own);
      for (const char* node : {"a", "b"}) archive.add_file(node, 1, {110s}, Punctuality::held);
      EXPECT_THAT(archive.chunks_until(108s, 1).status().to_string(),
                  HasSubstr("If the clock of slow:1 was behind"));
      EXPECT_EQ(must(archive.chunks_until(105s, 1)), 1);
      EXPECT_EQ(must(archive.chunks_until(111s, 1)), 2);
    });
  }
}

TEST(ArchiveClocks, ButNotByOneThatWasThawedWithThatLogInItsSocket) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "away", "thawed"}) archive.add_file(node, 0, {100s});
    archive.add_file("a", 1, {106s}, Punctuality::held);
    archive.add_file("thawed", 1, {110s}, Punctuality::held);
    archive.add_file("away", 1, {112s}, Punctuality::doubtful);
    EXPECT_EQ(must(archive.chunks_until(108s)), 2);
  });
}

TEST(ArchiveClocks, TheMomentAfterAKeeperStartedIsNotTheMomentAfterACommit) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b", "c"}) archive.add_file(node, 0, {100s});
    // Each stamps what it knows to be durable when it starts, and the rest when a writer comes.
    archive.add_file("a", 1, {800s, 900s, 900s}, Punctuality::caught_up);
    archive.add_file("b", 1, {801s, 801s, 900s}, Punctuality::caught_up);
    archive.add_file("c", 1, {900s, 900s, 900s}, Punctuality::caught_up);
    for (const io::Duration time : {800'002ms, 801'002ms, 850'000ms})
      EXPECT_THAT(archive.chunks_until(time).status().to_string(),
                  HasSubstr("T00:01:40.010Z to leave that log out"));
    EXPECT_EQ(must(archive.chunks_until(100'010ms)), 1);
    EXPECT_EQ(must(archive.chunks_until(900s)), 4);
  });
}

TEST(ArchiveClocks, TwoOfFiveThatWereAwayDoNotDateWhatTheOthersDiedWith) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b", "c", "d", "e"}) archive.add_file(node, 0, {100s});
    for (const char* node : {"a", "b", "c"}) archive.add_file(node, 1, {900s}, Punctuality::caught_up);
    for (const char* node : {"d", "e"}) archive.add_file(node, 1, {900s}, Punctuality::doubtful);
    EXPECT_THAT(archive.chunks_until(150s).status().to_string(),
                HasSubstr("T00:01:40.010Z to leave that log out"));
    EXPECT_EQ(must(archive.chunks_until(100'010ms)), 1);
  });
}

TEST(ArchiveClocks, NotEvenIfTwoOfThoseCopiesAreLost) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "d", "e"}) archive.add_file(node, 0, {100s});
    archive.add_file("a", 1, {900s}, Punctuality::caught_up);
    for (const char* node : {"d", "e"}) archive.add_file(node, 1, {900s}, Punctuality::doubtful);
    // Without notes, as an earlier version left it, this is also an archive of three keepers.
    const Result<uint64_t> chunks = archive.chunks_until(150s);
    const bool lacks_commit = chunks.ok() && *chunks == 1;
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(lacks_commit) << "known bug: times without a witness", "known bug");

    archive.add_note("d", 901s, 2, {"a", "b", "c", "e"});
    EXPECT_THAT(archive.chunks_until(150s).status().to_string(),
                HasSubstr("T00:01:40.010Z to leave that log out"));
    EXPECT_EQ(must(archive.chunks_until(100'010ms)), 1);
  });
}

TEST(ArchiveClocks, ANodeThatWasAwayHasASayAgainOnceItIsOnTime) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_file("a", 0, {100s, 110s, 120s, 130s, 140s});
    archive.add_file("away", 0, {100s});
    archive.add_file("away", 1, {130'100ms, 130'100ms, 130'200ms, 200s}, Punctuality::doubtful, 2);
    EXPECT_EQ(must(archive.chunks_until(115s)), 2);
    EXPECT_EQ(must(archive.chunks_until(130'050ms)), 3);
    EXPECT_CODE(archive.chunks_until(150s), Code::conflict);
  });
}

TEST(ArchiveClocks, OneThatIsBehindAfterARestartOfAllIsStillNamed) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b", "slow"}) archive.add_file(node, 0, {100s});
    for (const char* node : {"a", "b"}) archive.add_file(node, 1, {200s}, Punctuality::doubtful);
    archive.add_file("slow", 1, {140s}, Punctuality::doubtful);
    EXPECT_CODE(archive.chunks_until(150s), Code::conflict);
    EXPECT_EQ(must(archive.chunks_until(120s)), 1);
  });
}

TEST(ArchiveClocks, ANodeThatWasAwayDoesNotKnowTheTimesThatTheOthersHaveLost) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b", "away"}) archive.add_file(node, 0, {100s});
    archive.add_file("away", 1, {800s}, Punctuality::doubtful);
    EXPECT_CODE(archive.chunks_until(150s), Code::conflict);
    for (const char* node : {"a", "b"}) archive.add_file(node, 1, {900s}, Punctuality::caught_up);
    EXPECT_CODE(archive.chunks_until(150s), Code::conflict);
  });
}

TEST(ArchiveClocks, NorDoTwoKnowTheTimesThatTheThirdHasLost) {
  for (const bool third_goes_on : {false, true}) {
    HandmadeArchive::tell([&](HandmadeArchive& archive) {
      for (const char* node : {"a", "b", "there"}) archive.add_file(node, 0, {100s});
      for (const char* node : {"a", "b"}) archive.add_file(node, 1, {800s}, Punctuality::doubtful);
      const std::string on_time = archive.add_file("there", 1, {110s});
      if (third_goes_on) archive.add_file("there", 2, {900s});
      EXPECT_EQ(must(archive.chunks_until(150s)), 2);

      ASSERT_OK(archive.disk().remove(on_time));
      EXPECT_THAT(archive.chunks_until(150s).status().to_string(),
                  HasSubstr("cannot tell where that time is"));
      EXPECT_EQ(must(archive.chunks_until(100'500ms)), 1);
      EXPECT_EQ(must(archive.chunks_until(850s)), 2);
    });
  }
}

// In the second after a failover every stamp is doubtful. Later, all three keepers were replaced.
TEST(ArchiveClocks, SuccessorsThatCaughtUpDoNotOutvoteKeepersThatWereThere) {
  for (const io::Duration seen : {100'200ms, 800'000ms}) {
    HandmadeArchive::tell([&](HandmadeArchive& archive) {
      for (const char* node : {"a", "b", "c"}) archive.add_file(node, 0, {100s});
      for (const char* node : {"b", "c"}) archive.add_file(node, 1, {seen}, Punctuality::doubtful);
      for (const char* node : {"d", "e", "f"})
        archive.add_file(node, 0, {900s, 900s}, Punctuality::caught_up);
      if (seen < 101s) {
        const bool is_restored = archive.chunks_until(100'100ms).ok();
        EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_restored) << "known bug: a failover without notes",
                                "known bug");
      }
      for (const auto& [node, one, other] : {std::tuple("d", "e", "f"), {"e", "d", "f"}, {"f", "d", "e"}})
        archive.add_note(node, 901s, 2, {one, other});
      const Result<uint64_t> chunks = archive.chunks_until(100'100ms);
      EXPECT_EQ(chunks.ok() && *chunks == 1, seen < 101s) << chunks.status().to_string();
    });
  }
}

TEST(ArchiveClocks, TwoOfFiveThatWereAwayForOnlyAMomentAreNoMajorityWithOrWithoutNotes) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b", "c", "d", "e"}) archive.add_file(node, 0, {100s});
    for (const char* node : {"a", "b", "c"}) archive.add_file(node, 1, {102s}, Punctuality::caught_up);
    for (const char* node : {"d", "e"}) archive.add_file(node, 1, {100'600ms}, Punctuality::doubtful);
    EXPECT_THAT(archive.chunks_until(100'400ms).status().to_string(), HasSubstr("to leave that log out"));
    archive.add_note("d", 103s, 2, {"a", "b", "c", "e"});
    EXPECT_THAT(archive.chunks_until(100'400ms).status().to_string(), HasSubstr("to leave that log out"));
  });
}

// "died" and "old" acknowledged the second chunk, and were killed. Then "old" got a copy of its disk from
// before.
TEST(ArchiveClocks, AKeeperThatMayHaveComeBackWithAnOldDiskIsNoWitness) {
  for (const io::Duration back : {100'800ms, 800'000ms}) {
    for (const Punctuality late : {Punctuality::doubtful, Punctuality::held}) {
      HandmadeArchive::tell([&](HandmadeArchive& archive) {
        for (const char* node : {"away", "died", "old"}) archive.add_file(node, 0, {100s});
        archive.add_file("away", 1, {back}, late);
        archive.add_file("died", 1, {back}, Punctuality::caught_up);
        archive.add_file("old", 1, {back}, late);
        // Without notes of that time, these are also the files of a keeper that saw it just after a failover.
        const bool lacks_commit = archive.chunks_until(100'500ms).ok();
        EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(lacks_commit) << "known bug: times without a witness",
                                "known bug");

        for (const auto& [time, chunks] : {std::pair<io::Duration, uint64_t>(50s, 0), {back + 100ms, 2}}) {
          archive.add_note("died", time, chunks, {"away", "old"});
          archive.add_note("old", time, chunks, {"away", "died"});
        }
        EXPECT_THAT(archive.chunks_until(100'500ms).status().to_string(), HasSubstr("to leave that log out"));
        EXPECT_EQ(must(archive.chunks_until(100'010ms)), 1);
        EXPECT_EQ(must(archive.chunks_until(back)), 2);
      });
    }
  }
}

// The second chunk is the first after an outage. A successor had no part in it, and a later restart forgets
// no stamp.
TEST(ArchiveClocks, ButItIsOneUnlessBothItAndTheKeeperWithoutATimeWereRestartedJustThen) {
  for (const bool is_successor : {false, true}) {
    HandmadeArchive::tell([&](HandmadeArchive& archive) {
      for (const char* node : {"a", "b", "c"}) archive.add_file(node, 0, {100s});
      for (const char* node : {"a", "b"}) archive.add_file(node, 1, {800s}, Punctuality::doubtful);
      archive.add_file("c", 1, {900s}, Punctuality::caught_up);
      archive.add_note("a", 50s, 0, {"b", "c"});
      archive.add_note("a", is_successor ? 799s : 850s, is_successor ? 1 : 2, {"b", "c"});
      archive.add_note("c", is_successor ? 890s : 50s, 0, {"a", "b"});
      archive.add_note("c", 899s, 1, {"a", "b"});
      EXPECT_EQ(must(archive.chunks_until(150s)), 1);
    });
  }
}

TEST(ArchiveClocks, ATimeWithinAFailoverBesideADeadKeeperIsRestored) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b", "dead"}) archive.add_file(node, 0, {100s});
    for (const char* node : {"a", "b"}) archive.add_file(node, 1, {105s}, Punctuality::doubtful);
    EXPECT_EQ(must(archive.chunks_until(103s)), 1);
  });
}

// The second chunk was acknowledged at 101 s, and its primary died. An earlier version stamped it when the
// next one came, and left neither notes nor marks. These are also the files of a cluster that was idle until
// then.
TEST(ArchiveClocks, TheLastCommitBeforeAFailoverIsNotLeftOutWithoutNotesEither) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b", "c"}) archive.add_file(node, 0, {100s, 105s});
    const Result<uint64_t> chunks = archive.chunks_until(103s);
    const bool lacks_commit = chunks.ok() && *chunks == 1;
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(lacks_commit) << "known bug: times without a witness", "known bug");
  });
}

// The second chunk was acknowledged just before the power failed, at 101 s, and found at the next start.
TEST(ArchiveClocks, ATimeWithinAnOutageIsRefusedIfNobodyCanDateTheMomentBeforeIt) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b", "c"}) {
      archive.add_file(node, 0, {100s});
      archive.add_file(node, 1, {800s}, Punctuality::caught_up);
    }
    EXPECT_CODE(archive.chunks_until(150s), Code::conflict);
    EXPECT_EQ(must(archive.chunks_until(800s)), 2);
  });
}

TEST(ArchiveClocks, OneThatHasRunBackwardsIsNamedThoughTheOthersWereAway) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_file("jumps", 0, {100s, 50s});
    archive.add_file("away", 0, {100s});
    archive.add_file("away", 1, {800s}, Punctuality::doubtful);
    EXPECT_THAT(archive.chunks_until(105s).status().to_string(),
                HasSubstr("If the clock of jumps:1 was behind"));
    EXPECT_EQ(must(archive.chunks_until(850s)), 2);
  });
}

// The second commit was made at 200 s. Without notes, as an earlier version left them, these are also the
// stamps of a true clock, had it been made at 140 s.
TEST(ArchiveClocks, SoIsOneThatJumpedBackByLessThanHadPassedSince) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_file("jumps", 0, {100s, 140s});
    archive.add_file("away", 0, {100s});
    archive.add_file("away", 1, {800s}, Punctuality::doubtful);
    const Result<uint64_t> chunks = archive.chunks_until(150s);
    const bool has_later_commit = chunks.ok() && *chunks == 2;
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_later_commit) << "known bug: times without a witness",
                            "known bug");

    archive.add_note("jumps", 101s, 1, {"away", "lost"});
    archive.add_note("jumps", 141s, 2, {"away", "lost"}, ClockError{.behind_seconds = 60});
    EXPECT_THAT(archive.chunks_until(150s).status().to_string(), HasSubstr("up to 60 s behind"));
    archive.add_file("jumps", 2, {900s});
    archive.add_file("away", 2, {960s});
    EXPECT_EQ(must(archive.chunks_until(120s)), 1);
    EXPECT_EQ(must(archive.chunks_until(200s)), 2);
  });
}

// The second commit was made at 140 s.
TEST(ArchiveClocks, OrOneThatJumpedAhead) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_file("jumps", 0, {100s, 200s});
    archive.add_file("away", 0, {100s});
    archive.add_file("away", 1, {800s}, Punctuality::doubtful);
    const Result<uint64_t> without_notes = archive.chunks_until(150s);
    const bool lacks_commit = without_notes.ok() && *without_notes == 1;
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(lacks_commit) << "known bug: times without a witness", "known bug");

    archive.add_note("jumps", 201s, 2, {"away", "lost"}, ClockError{.ahead_seconds = 60});
    EXPECT_THAT(archive.chunks_until(150s).status().to_string(), HasSubstr("up to 60 s ahead"));
    EXPECT_EQ(must(archive.chunks_until(120s)), 1);
  });
}

TEST(ArchiveClocks, OrOneThatNoOtherKeeperHasCheckedSinceItsStart) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.add_file("apart", 0, {100s, 140s, 200s});
    archive.add_file("away", 0, {100s});
    archive.add_file("away", 1, {800s, 800s}, Punctuality::doubtful);
    archive.add_note("apart", 141s, 2, {"away", "lost"}, std::nullopt);
    EXPECT_THAT(archive.chunks_until(150s).status().to_string(),
                HasSubstr("could then reach no other keeper"));
    archive.add_note("apart", 201s, 3, {"away", "lost"});
    EXPECT_EQ(must(archive.chunks_until(150s)), 2);
  });
}

TEST(ArchiveClocks, ABackupThatEndsAfterTheTimeIsRefusedWhateverItsLabelSays) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b", "c"}) archive.add_file(node, 0, {100s, 110s, 120s});
    EXPECT_CODE(archive.chunks_until(105s, /*chunks_in_backup=*/2), Code::invalid_argument);
    EXPECT_EQ(must(archive.chunks_until(115s, /*chunks_in_backup=*/2)), 2);
  });
}

TEST(ArchiveReader, ALateCopyDoesNotHideThatThoseWhichWereOnTimeAreDamaged) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    archive.disk().flip_bits(archive.add_file("a", 0, {100s, 110s, 120s}), 200);
    archive.add_file("b", 0, {100s});
    archive.add_file("b", 2, {120s});
    archive.add_file("late", 0, {100s, 900s, 900s});
    EXPECT_CODE(archive.chunks_until(130s), Code::corrupt);
    EXPECT_EQ(must(archive.chunks_until(105s)), 1);
  });
}

TEST(ArchiveReader, AFileThatCannotBeReadIsNotTakenForTheEnd) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    std::vector<std::string> last_files;
    for (const char* node : {"a", "b", "c"}) {
      archive.add_file(node, 0, {100s});
      last_files.push_back(archive.add_file(node, 1, {110s}));
    }
    archive.disk().make_unreadable(last_files[0], 0);
    EXPECT_EQ(must(archive.chunks_until(24h)), 2);
    for (const std::string& file : {last_files[1], last_files[2]}) {
      archive.disk().make_unreadable(file, 0);
      EXPECT_CODE(archive.chunks_until(24h), Code::corrupt);
    }
  });
}

TEST(ArchiveReader, ANodeThatWasAwayDoesNotSayWhereTheUnreadableFilesOfTheOthersEnd) {
  for (const bool has_caught_up : {false, true}) {
    HandmadeArchive::tell([&](HandmadeArchive& archive) {
      archive.add_file("away", 0, {100s});
      if (has_caught_up) archive.add_file("away", 1, {900s, 900s});
      for (const char* node : {"a", "b"}) {
        EXPECT_EQ(must(archive.chunks_until(105s)), 1);
        archive.disk().make_unreadable(archive.add_file(node, 0, {100s, 110s, 120s}), 0);
      }
      EXPECT_CODE(archive.chunks_until(130s), Code::corrupt);
    });
  }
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
    for (const std::string& file : newest) {
      ASSERT_OK(archive.disk().remove(file));
      EXPECT_THAT(archive.damage(), ElementsAre(HasSubstr("files are missing")));
    }
  });
}

// Without notes, as an earlier version left them, each leaves the bytes of a node that was killed, or has
// never run.
TEST(ArchiveDamage, SoIsALossThatNoTrailerTellsOf) {
  enum class Loss : uint8_t { end_of_last_file, all_files, files_after_one_without_a_trailer };
  for (const Loss loss : {Loss::end_of_last_file, Loss::all_files, Loss::files_after_one_without_a_trailer}) {
    HandmadeArchive::tell([&](HandmadeArchive& archive) {
      for (const char* node : {"a", "b"}) archive.add_file(node, 0, {100s, 110s, 120s});
      const std::string first = archive.add_file("c", 0, {100s, 110s});
      const std::string without_trailer = must(archive.disk().read_file(first));
      if (loss == Loss::end_of_last_file) {
        ASSERT_OK(archive.disk().replace_file(first, without_trailer.substr(0, without_trailer.size() / 2)));
      } else if (loss == Loss::all_files) {
        ASSERT_OK(archive.disk().remove(first));
      } else {
        ASSERT_OK(archive.disk().remove(archive.add_file("c", 2, {120s})));
        ASSERT_OK(archive.disk().replace_file(first, without_trailer));
      }
      const std::vector<std::string> damage = archive.damage();
      EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(damage.empty()) << "known bug: backup 15c", "known bug");

      archive.add_note("a", 121s, loss == Loss::files_after_one_without_a_trailer ? 3 : 2, {"b", "c"});
      EXPECT_THAT(archive.damage(), ElementsAre(HasSubstr("c:1 had archived the log up to position")));
    });
  }
}

TEST(ArchiveDamage, SoIsTheLossOfWhatOneNodeArchivedAfterTheLastNotes) {
  HandmadeArchive::tell([](HandmadeArchive& archive) {
    for (const char* node : {"a", "b"}) archive.add_file(node, 0, {100s, 101s});
    const std::string file = archive.add_file("c", 0, {100s, 101s});
    for (const char* node : {"a", "b", "c"}) archive.add_notes(node, {note_at(100'500ms, 1)});
    const std::string whole = must(archive.disk().read_file(file));
    ASSERT_OK(archive.disk().replace_file(file, whole.substr(0, whole.size() / 2)));
    const std::vector<std::string> damage = archive.damage();
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(damage.empty()) << "known bug: backup 15c", "known bug");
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
}  // namespace spillway::storage
