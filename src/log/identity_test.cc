// A keeper is its id, and the record says who the keepers are (MB4, MB5, MR1, MR2).
#include <gmock/gmock.h>

#include "log/testifier.h"
#include "log/testing/keeper_story.h"
#include "log/vacancy.h"
#include "log/wire.h"

namespace spillway::log {
namespace {

class Identity : public KeeperStory {
 protected:
  static Status replace(SimulatedKeepers& keepers, SimulatedPrimary& primary, size_t leaving,
                        size_t joining) {
    primary.writer().permit_removal(keepers.node(leaving).address);
    return primary.writer().replace_node(keepers.node(leaving).address, keepers.node(joining).address,
                                         io::after(10s));
  }

  static size_t start_newcomer(SimulatedKeepers& keepers) {
    const size_t node = keepers.add_node();
    keepers.start(node);
    return node;
  }

  static void restart_on(SimulatedKeepers& keepers, size_t node, const SimulatedKeepers::Backup& disk) {
    keepers.crash(node);
    keepers.roll_back(node, disk);
    keepers.start(node);
  }
};

TEST_F(Identity, ASeatGoesToAnEmptyDirectoryAndBackToTheDiskThatWasMissing) {
  run([&](SimulatedKeepers& keepers) {
    keepers.record().is_down = true;
    SimulatedPrimary& primary = keepers.elect();
    const auto holder = [&] { return primary.writer().membership().id_at(keepers.node(0).address); };
    const NodeId first = holder();
    EXPECT_EQ(first, keepers.survey(0).report.id);
    const SimulatedKeepers::Backup disk = keepers.back_up(0);

    restart_on(keepers, 0, {});
    pass(1s);
    EXPECT_TRUE(keepers.is_admitted(0));
    EXPECT_NE(holder(), first);
    restart_on(keepers, 0, disk);
    pass(1s);
    EXPECT_TRUE(keepers.is_admitted(0));
    EXPECT_EQ(holder(), first);
  });
}

TEST_F(Identity, ARestartOfAllWithOneEmptyDiskWaitsForTheOperatorWhateverTheRecordSays) {
  for (const bool writer_dies : {false, true}) {
    for (const bool is_record_down : {false, true}) {
      run([&](SimulatedKeepers& keepers) {
        SimulatedPrimary& first = keepers.elect();
        ASSERT_OK(first.commit("paid"));
        pass(1s);
        keepers.record().is_down = is_record_down;
        if (writer_dies) first.crash();
        keepers.crash(0);
        for (const size_t node : {1, 2}) keepers.restart(node);
        restart_on(keepers, 0, {});
        pass(2s);
        const Status waiting = writer_dies ? keepers.add_primary().take_over(2s) : first.commit("refused");
        EXPECT_THAT(waiting.to_string(), testing::HasSubstr("storage-0:7000 has another directory"));

        for (const size_t node : {1, 2}) {
          keepers.node(node).trust_disk = true;
          keepers.restart(node);
        }
        pass(2s);
        EXPECT_OK((writer_dies ? keepers.elect() : first).commit("next"));
        EXPECT_THAT(keepers.durable_log(0), testing::ElementsAre("paid", "next"));
      });
    }
  }
}

// SF1.
TEST_F(Identity, AKeeperThatLosesItsControlFileStillKnowsItsSeatAndEveryReplacement) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    const size_t newcomer = start_newcomer(keepers);
    ASSERT_OK(replace(keepers, first, 2, newcomer));
    ASSERT_OK(first.commit("paid"));
    pass(1s);
    first.crash();
    const Ballot before = keepers.survey(0);
    keepers.crash(0);
    for (const uint64_t offset : {uint64_t{50}, 32 * KiB + 50})
      keepers.node(0).machine.disk().flip_bits("/log/control", offset);
    keepers.node(0).fed.clear();
    keepers.start(0);
    for (const size_t node : {size_t{1}, newcomer}) keepers.restart(node);

    const Ballot after = keepers.survey(0);
    EXPECT_EQ(after.report.standing, Standing::incomplete);
    EXPECT_EQ(after.membership, before.membership);
    EXPECT_OK(keepers.elect().commit("next"));
    EXPECT_THAT(keepers.durable_log(0), testing::ElementsAre("paid", "next"));
  });
}

TEST_F(Identity, FormerKeepersThatAnswerFirstMakeNoVacancy) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    pass(1s);
    keepers.crash(0);
    for (const size_t leaving : {0, 1})
      ASSERT_OK(replace(keepers, primary, leaving, start_newcomer(keepers)));
    pass(10s);
    keepers.start(0);
    restart_on(keepers, 1, {});
    pass(1s);
    Members nodes;
    for (const size_t node : {0, 1, 2, 3, 4}) nodes.push_back(keepers.node(node).address);
    for (const size_t node : {2, 3, 4}) network().slow_down(keepers.node(node).machine.name(), {5ms, 5ms});
    const KnownKeepers known{.remembered = primary.writer().membership()};
    EXPECT_EQ(must(poll_keepers(environment(), keepers.cluster, nodes, io::after(1s), known)).tenancy,
              Tenancy::led);
  });
}

TEST_F(Identity, TheOperatorsWordIsSpentOnceTheKeeperHasCaughtUp) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    keepers.node(0).trust_disk = true;
    keepers.cut(primary, {0});
    keepers.restart(0);
    ASSERT_OK(primary.commit("paid"));
    EXPECT_TRUE(keepers.survey(0).is_trusted);
    network().heal();
    pass(5s);
    EXPECT_FALSE(keepers.survey(0).is_trusted);
  });
}

// CT7.
TEST_F(Identity, AWriterThatWasCutOffAdmitsNoOldCopiesIfTheRecordNamesItsSuccessor) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    pass(1s);
    keepers.cut(first, {0, 1, 2});
    const std::array copies{keepers.back_up(0), keepers.back_up(1), keepers.back_up(2)};
    SimulatedPrimary& second = keepers.elect();
    ASSERT_OK(second.commit("paid"));
    pass(1s);
    second.crash();
    for (const size_t node : {0, 1, 2}) restart_on(keepers, node, copies[node]);
    network().heal();
    pass(5s);
    for (const size_t node : {0, 1, 2}) EXPECT_FALSE(keepers.is_admitted(node));
    EXPECT_CODE(first.commit("lost"), Code::fenced);
  });
}

// CT8.
TEST_F(Identity, NorDoesItCountOneThatHasTheOperatorsWord) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    pass(1s);
    keepers.cut(first, {0, 1});
    const SimulatedKeepers::Backup copy = keepers.back_up(0);
    SimulatedPrimary& second = keepers.add_primary();
    keepers.cut(second, {2});
    ASSERT_OK(second.take_over());
    ASSERT_OK(second.commit("paid"));
    pass(1s);
    second.crash();
    keepers.crash(1);
    keepers.node(0).trust_disk = true;
    restart_on(keepers, 0, copy);
    network().heal();
    pass(5s);
    EXPECT_CODE(first.commit("lost"), Code::fenced);
  });
}

// Keepers 0, 1 and 2 become 0, 3 and 4. Then the first three run on old copies, and all others are silent.
class LateEvidence : public Identity {
 protected:
  static void start_former_keepers(SimulatedKeepers& keepers, size_t trusted) {
    SimulatedPrimary& first = keepers.elect();
    CHECK_OK(first.commit(std::string(2000, 'x')));
    pass(1s);
    const std::array copies{keepers.back_up(0), keepers.back_up(1), keepers.back_up(2)};
    for (const size_t leaving : {2, 1}) CHECK_OK(replace(keepers, first, leaving, start_newcomer(keepers)));
    CHECK_OK(first.commit("paid"));
    pass(1s);
    first.crash();
    keepers.record().is_down = true;
    for (const size_t node : {3, 4}) keepers.crash(node);
    for (const size_t node : {0, 1, 2}) {
      keepers.node(node).trust_disk = node < trusted;
      restart_on(keepers, node, copies[node]);
    }
    pass(1s);
  }

  // The operator has wrongly vouched for two of them, or for all.
  static SimulatedPrimary& elect_former_keepers(SimulatedKeepers& keepers, bool has_word_for_all) {
    start_former_keepers(keepers, has_word_for_all ? 3 : 2);
    return keepers.elect();
  }

  void tell(SimulatedKeepers& keepers, const Testimony& testimony) {
    Testifier testifier(environment(), keepers.cluster,
                        {.keepers = [&] { return Members{keepers.node(0).address}; },
                         .testimony = [&] { return testimony; }});
    pass(1s);
  }
};

// EL12.
TEST_F(LateEvidence, IsNotNeededUnlessTheOperatorErrs) {
  for (const bool is_wiped : {false, true}) {
    run([&](SimulatedKeepers& keepers) {
      start_former_keepers(keepers, /*trusted=*/1);
      if (is_wiped) keepers.record() = {};
      EXPECT_THAT(keepers.add_primary().take_over(20s).to_string(),
                  testing::HasSubstr(is_wiped ? "etcd has no record" : "etcd does not answer"));
    });
  }
}

// RL7. Nobody here knows the witness's address, and it has fallen silent again.
TEST_F(LateEvidence, ReachesAWriterAndALaterCandidateThroughAKeeper) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = elect_former_keepers(keepers, /*has_word_for_all=*/false);
    Writer& writer = primary.writer();
    tell(keepers, {keepers.record().entry.recollection()});
    const std::vector<Recollection> known = recall_from_keepers(
        environment(), keepers.cluster, {keepers.node(0).address}, writer.membership(), io::after(1s));
    ASSERT_EQ(known.size(), 1U);
    EXPECT_THAT(known[0].find_fork(writer.membership(), writer.lineage()),
                testing::HasSubstr("has moved to"));

    primary.crash();
    keepers.crash(1);
    EXPECT_THAT(keepers.add_primary().take_over(5s).to_string(), testing::HasSubstr("have gone on without"));
  });
}

// KK6.
TEST_F(LateEvidence, OfAStorageNodeThatNamesNoOtherKeepersStopsNobody) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    Writer& writer = primary.writer();
    const Recollection made_up{writer.membership(), {writer.lineage().history, TimelineId{5}, Lsn{1 * GiB}}};
    ASSERT_NE(made_up.find_fork(writer.membership(), writer.lineage()), "");
    tell(keepers, {made_up});
    ASSERT_EQ(keepers.survey(0).hearsay.size(), 1U);
    EXPECT_THAT(recall_from_keepers(environment(), keepers.cluster, {keepers.node(0).address},
                                    writer.membership(), io::after(1s)),
                testing::IsEmpty());
    primary.crash();
    keepers.crash(1);
    EXPECT_OK(keepers.add_primary().take_over(5s));
  });
}

TEST_F(Identity, APowerCutHealsOnceTheRecordIsBackOrTheOperatorHasVouchedForMost) {
  for (const bool is_wiped : {false, true}) {
    run([&](SimulatedKeepers& keepers) {
      SimulatedPrimary& first = keepers.elect();
      ASSERT_OK(first.commit(std::string(2000, 'x')));  // The record was written before this.
      first.crash();
      keepers.record().is_down = true;
      for (const size_t node : {0, 1, 2}) keepers.restart(node);
      EXPECT_CODE(keepers.add_primary().take_over(5s), Code::unavailable);

      keepers.record().is_down = false;
      if (is_wiped) {
        keepers.record() = {};
        EXPECT_CODE(keepers.add_primary().take_over(5s), Code::unavailable);
        for (const size_t node : {0, 1}) {
          keepers.node(node).trust_disk = true;
          keepers.restart(node);
        }
      }
      EXPECT_OK(keepers.elect().commit("next"));
    });
  }
}

// MR4.
TEST_F(LateEvidence, StopsTheWriterOfFormerKeepersWhateverItsEpoch) {
  run([&](SimulatedKeepers& keepers) {
    elect_former_keepers(keepers, /*has_word_for_all=*/false).crash();
    SimulatedPrimary& second = keepers.elect();
    const Membership present = keepers.record().entry.membership;
    ASSERT_GT(second.writer().epoch(), present.epoch);
    keepers.record().is_down = false;
    pass(2s);
    EXPECT_CODE(second.commit("lost"), Code::fenced);
    EXPECT_EQ(keepers.record().entry.membership, present);
  });
}

// LI6.
TEST_F(LateEvidence, DoesNotStopOneThatHasTheWordForEveryDisk) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = elect_former_keepers(keepers, /*has_word_for_all=*/true);
    keepers.record().is_down = false;
    pass(2s);
    EXPECT_OK(primary.commit("next"));
    EXPECT_EQ(keepers.record().entry.membership, primary.writer().membership());
    EXPECT_FALSE(primary.writer().lineage().has_gone_back_since({}))
        << "nobody knew that, so no slot is lost";
  });
}

TEST_F(LateEvidence, ComesFromAPresentKeeperToo) {
  run([&](SimulatedKeepers& keepers) {
    Writer& writer = elect_former_keepers(keepers, /*has_word_for_all=*/false).writer();
    keepers.start(4);
    pass(1s);
    const std::vector<Recollection> known = recall_from_keepers(
        environment(), keepers.cluster, {keepers.node(0).address, keepers.node(4).address},
        writer.membership(), io::after(1s));
    ASSERT_EQ(known.size(), 1U);
    EXPECT_THAT(known[0].find_fork(writer.membership(), writer.lineage()),
                testing::HasSubstr("has moved to"));
  });
}

TEST_F(Identity, ANewcomerGetsItsVoteOnlyOnceThatIsRecordedAndCommitsDoNotWait) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    keepers.record().is_down = true;
    const size_t newcomer = start_newcomer(keepers);
    EXPECT_CODE(replace(keepers, primary, 2, newcomer), Code::timed_out);
    EXPECT_FALSE(keepers.survey(0).membership.has_vote(keepers.node(newcomer).address));
    EXPECT_OK(primary.commit("meanwhile", 10ms));

    keepers.record().is_down = false;
    EXPECT_OK(replace(keepers, primary, 2, newcomer));
    pass(1s);
    EXPECT_EQ(keepers.record().entry.membership, primary.writer().membership());
  });
}

TEST_F(Identity, OnlyAWriterWithALeasePutsAWipedRecordBack) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    keepers.cut(primary, {0, 1});
    pass(1s);
    keepers.record().entry = {};
    pass(3s);
    EXPECT_EQ(keepers.record().entry.revision, 0);
    network().heal();
    pass(5s);
    EXPECT_EQ(keepers.record().entry.membership, primary.writer().membership());
  });
}

TEST_F(Identity, ARetiredDirectoryNeverVotesAgainNotEvenAtAMembersSeat) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    const size_t newcomer = start_newcomer(keepers);
    ASSERT_OK(replace(keepers, primary, 2, newcomer));
    pass(1s);
    const std::unique_ptr<io::Channel> channel = keepers.connect(2);
    ASSERT_OK(send(*channel, Vote{Epoch{9}, WriterId{9}, Round{1}, Epoch{1}}, io::after(1s)));
    EXPECT_EQ(must(receive<Ballot>(*channel, io::after(1s))).report.promised, Epoch{1});

    const SimulatedKeepers::Backup retired = keepers.back_up(2);
    restart_on(keepers, 2, {});
    ASSERT_OK(replace(keepers, primary, newcomer, 2));
    restart_on(keepers, 2, retired);
    pass(5s);
    EXPECT_FALSE(keepers.is_admitted(2));
    EXPECT_OK(primary.commit("without it"));
  });
}

}  // namespace
}  // namespace spillway::log
