// The traps that other systems fell into, in the order of journal/checking-the-log.md. The one about
// prefetches belongs to the buffer pool, and is tested there.
#include <gmock/gmock.h>

#include "io/epoch_ceiling.h"
#include "log/groups.h"
#include "log/protocol/acceptor.h"
#include "log/protocol/commit_tracker.h"
#include "log/testing/keeper_story.h"
#include "log/wire.h"

namespace spillway::log {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Trap : public KeeperStory {
 protected:
  // Leaves a group that was never committed on node 0 alone, and the primary dead.
  void strand(SimulatedKeepers& keepers, SimulatedPrimary& primary, Bytes text) {
    keepers.cut(primary, {1, 2});
    ASSERT_OK(primary.append(text));
    pass(10ms);
    primary.crash();
  }

  // The new primary cannot reach `absent`.
  static SimulatedPrimary& elect_without(SimulatedKeepers& keepers, size_t absent) {
    SimulatedPrimary& primary = keepers.add_primary();
    keepers.cut(primary, {absent});
    CHECK_OK(primary.take_over());
    return primary;
  }

  static void promise(SimulatedKeepers& keepers, size_t node, Epoch epoch) {
    const auto channel = keepers.connect(node);
    ASSERT_OK(send(*channel, Vote{epoch, WriterId{99}}, io::after(1s)));
    ASSERT_EQ(must(receive<Ballot>(*channel, io::after(1s))).report.promised, epoch);
  }
};

TEST_F(Trap, TheLongestLogOrTheHighestPromiseDoesNotWin) {
  run([&](SimulatedKeepers& keepers) {
    strand(keepers, keepers.elect(), std::string(3000, 's'));
    SimulatedPrimary& second = elect_without(keepers, 0);
    ASSERT_OK(second.commit("paid"));
    second.crash();
    promise(keepers, 0, Epoch{9});

    elect_without(keepers, 2);
    EXPECT_THAT(keepers.durable_log(0), ElementsAre("paid"));
  });
}

TEST_F(Trap, ALogIsCutWhereItDivergesAlthoughItIsTheShorterOne) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    ASSERT_OK(first.commit("shared"));
    strand(keepers, first, "stranded");
    SimulatedPrimary& second = elect_without(keepers, 0);
    ASSERT_OK(second.commit("longer than what was stranded"));
    second.crash();

    keepers.elect();
    EXPECT_THAT(keepers.durable_log(0), ElementsAre("shared", "longer than what was stranded"));
  });
}

TEST_F(Trap, ACrashAtAnyMomentOfACutBringsNoOldLogBack) {
  for (io::Duration moment = 0us; moment < 3ms; moment += 50us) {
    run([&](SimulatedKeepers& keepers) {
      strand(keepers, keepers.elect(), std::string(5000, 's'));
      SimulatedPrimary& second = elect_without(keepers, 0);
      ASSERT_OK(second.commit("paid"));
      network().heal();
      pass(moment);
      keepers.restart(0);
      EXPECT_THAT(keepers.durable_log(0), ElementsAre("paid"));
    });
  }
}

TEST_F(Trap, AWriteThatIsLostAfterACutBringsNoOldLogBack) {
  // The old group ends before, with or after the true one, and in the same sector or in a later one.
  for (const size_t stranded_bytes : {2, 12, 40, 1500}) {
    run([&](SimulatedKeepers& keepers) {
      strand(keepers, keepers.elect(), std::string(stranded_bytes, 's'));
      keepers.node(0).machine.disk().lose_writes(".log", 1);
      SimulatedPrimary& second = elect_without(keepers, 0);
      ASSERT_OK(second.commit("paid"));
      network().heal();
      pass(2s);
      keepers.node(0).machine.disk().lose_writes(".log", 0);
      keepers.crash(0);
      keepers.node(0).fed.clear();
      keepers.start(0);
      EXPECT_THAT(keepers.durable_log(0), ElementsAre("paid"));
    });
  }
}

TEST_F(Trap, WhatALostWriteHasLeftIsNotWrittenAgainUnderANewStamp) {
  run([&](SimulatedKeepers& keepers) {
    strand(keepers, keepers.elect(), std::string(12, 's'));
    keepers.node(0).machine.disk().lose_writes(".log", 1);
    SimulatedPrimary& second = elect_without(keepers, 0);
    ASSERT_OK(second.commit("paid"));
    network().heal();
    pass(2s);
    keepers.node(0).machine.disk().lose_writes(".log", 0);
    keepers.node(0).reads_feed = false;  // So nobody reads that sector before the next commit goes into it.
    keepers.restart(0);
    ASSERT_OK(second.commit("later"));
    pass(2s);
    keepers.crash(0);
    keepers.node(0).fed.clear();
    keepers.node(0).reads_feed = true;
    keepers.start(0);
    EXPECT_THAT(keepers.durable_log(0), ElementsAre("paid", "later"));
  });
}

TEST_F(Trap, AMarkerThatTheNextWriterMakesItsOwnIsNotCut) {
  const EpochHistory own{{{Epoch{1}, Lsn{0}}, {Epoch{3}, Lsn{100}}}};
  const Elected elected{.history = own.continued(Epoch{4}, Lsn{108}, Lsn{50})};
  EXPECT_EQ(elected.history, (EpochHistory{{{Epoch{1}, Lsn{0}}, {Epoch{4}, Lsn{100}}}}));
  const Acceptor acceptor({.promised = Epoch{4}, .history = own}, Incarnation{1}, {}, {});
  EXPECT_EQ(must(acceptor.cut_for(elected, Lsn{300}, Lsn{50})), Lsn{108});
  EXPECT_EQ(must(acceptor.cut_for(elected, Lsn{108}, Lsn{108})), Lsn{108});
}

TEST_F(Trap, ARepeatedElectedMessageCutsNothing) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    const Ballot at_first = keepers.survey(0);
    ASSERT_OK(primary.commit("paid"));
    strand(keepers, primary, "acknowledged by this node");
    const Lsn end = keepers.survey(0).report.synced;

    const auto channel = keepers.connect(0);
    const Elected again{at_first.promised_to, at_first.history, at_first.membership, keepers.node(0).address,
                        at_first.lineage};
    ASSERT_OK(send(*channel, again, io::after(1s)));
    EXPECT_EQ(must(receive<Report>(*channel, io::after(1s))).synced, end);
  });
}

TEST_F(Trap, AnInheritedTailIsNotTrustedBeforeTheMarkerIsCommitted) {
  const Members members{{"a", 1}, {"b", 1}, {"c", 1}};
  const Mandate mandate{.history = {{{Epoch{1}, Lsn{0}}, {Epoch{3}, Lsn{100}}}},
                        .membership = {.epoch = Epoch{3}, .voters = members}};
  CommitTracker tracker(mandate, Lsn{108}, {});
  const auto report = [&](size_t node, Lsn synced) {
    return tracker.on_report(members[node],
                             {.incarnation = Incarnation{node + 1},
                              .standing = Standing::admitted,
                              .promised = Epoch{3},
                              .adopted = Epoch{3},
                              .synced = synced,
                              .received = synced},
                             {});
  };
  // Were the writer to die now, a log that ends in epoch 2 could still win and replace all this.
  ASSERT_OK(report(0, Lsn{100}));
  ASSERT_OK(report(1, Lsn{108}));
  EXPECT_EQ(tracker.durable(), Lsn{0});
  ASSERT_OK(report(0, Lsn{108}));
  EXPECT_EQ(tracker.durable(), Lsn{108});
}

TEST_F(Trap, AReusedMarkerCountsOnlyOnceAMajorityHasItInTheNewEpoch) {
  const Members members{{"a", 1}, {"b", 1}, {"c", 1}, {"d", 1}, {"e", 1}};
  const Mandate mandate{.history = {{{Epoch{1}, Lsn{0}}, {Epoch{3}, Lsn{100}}}},
                        .membership = {.epoch = Epoch{3}, .voters = members}};
  CommitTracker tracker(mandate, Lsn{108}, {});
  const auto report = [&](size_t node, Lsn durable) {
    return tracker.on_report(members[node],
                             {.incarnation = Incarnation{node + 1},
                              .standing = Standing::admitted,
                              .promised = Epoch{3},
                              .adopted = Epoch{3},
                              .start = durable,
                              .durable = durable,
                              .synced = Lsn{108},
                              .received = Lsn{108}},
                             {});
  };
  // This keeper did not vote, and knows that the marker was committed as that of epoch 2. Another may hold a
  // transaction behind it, which could still win an election after our clients had found it absent.
  ASSERT_OK(report(0, Lsn{108}));
  ASSERT_OK(report(1, Lsn{0}));
  EXPECT_LT(tracker.durable(), Lsn{108});
  ASSERT_OK(report(2, Lsn{0}));
  EXPECT_EQ(tracker.durable(), Lsn{108});
}

TEST_F(Trap, WhatAWriterWithAReusedMarkerFoundAbsentStaysAbsent) {
  run({.nodes = 5}, [&](SimulatedKeepers& keepers) {
    const auto name = [&](size_t node) { return keepers.node(node).machine.name(); };
    // Nodes 3 and 4 lack a commit, and can fetch it from no peer.
    SimulatedPrimary& first = keepers.elect();
    keepers.cut(first, {3, 4});
    ASSERT_OK(first.commit("paid"));
    pass(100ms);
    first.crash();
    for (const size_t ahead : {0, 1, 2}) {
      for (const size_t behind : {3, 4}) network().cut(name(ahead), name(behind));
    }

    // We play the second writer. Its marker is committed, which node 0 is not told. Node 2 gets more.
    const Ballot ballot = keepers.survey(0);
    const Lsn end = ballot.report.synced;
    for (const size_t node : {0, 1, 2}) {
      const auto channel = keepers.connect(node);
      const Elected elected{WriterId{99}, ballot.history.continued(Epoch{2}, end, end), ballot.membership,
                            keepers.node(node).address, ballot.lineage};
      ASSERT_OK(send(*channel, elected, io::after(1s)));
      const Append append{.epoch = Epoch{2}, .start = end, .durable = node == 0 ? end : end + marker_bytes};
      ASSERT_TRUE(
          try_send(*channel, append, std::string(epoch_marker()) + (node == 2 ? group_of("ghost") : "")));
      pass(100ms);
    }

    SimulatedPrimary& third = keepers.add_primary();
    keepers.cut(third, {2});
    network().slow_down(name(1), {5ms, 5ms});  // Too slow to be among the votes.
    ASSERT_OK(third.take_over());
    ASSERT_EQ(third.writer().tail().start(), end + marker_bytes);
    ASSERT_OK(third.confirm_read());
    third.crash();

    SimulatedPrimary& fourth = keepers.add_primary();
    keepers.cut(fourth, {0, 1});
    ASSERT_OK(fourth.take_over());
    EXPECT_THAT(keepers.durable_log(2), ElementsAre("paid"));
  });
}

TEST_F(Trap, ARecoveryReadIsAnsweredOnlyByAKeeperThatIsFenced) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    const Lsn durable = primary.writer().tail().durable();
    strand(keepers, primary, "undecided");

    // Node 0 could still take appends from epoch 1, so neither its bytes nor their absence mean anything.
    const auto channel = keepers.connect(0, io::Service::log_peer);
    for (const Lsn from : {durable, durable + 1000}) {
      ASSERT_OK(
          send(*channel, Fetch{Epoch{2}, durable, from, from + 8, keepers.survey(0).lineage}, io::after(1s)));
      EXPECT_EQ(must(receive<Fetched>(*channel, io::after(1s))).outcome, FetchOutcome::unknown);
    }
  });
}

TEST_F(Trap, ACandidateThatCountsOnAHungDiskDeposesNobody) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    keepers.node(0).machine.disk().set_hung(true);
    EXPECT_OK(primary.commit("paid"));
    pass(2s);
    SimulatedPrimary& rival = keepers.add_primary();
    keepers.cut(rival, {2});
    EXPECT_FALSE(rival.take_over(3s).ok());
    EXPECT_OK(primary.commit("still leading"));
    keepers.node(0).machine.disk().set_hung(false);
  });
}

TEST_F(Trap, NorDoesItIfTheDiskBeganToHangInSavingAPromise) {
  run([&](SimulatedKeepers& keepers) {
    keepers.elect().crash();
    pass(3s);
    keepers.node(0).machine.disk().set_hung(true);
    SimulatedPrimary& primary = keepers.elect();
    pass(2s);
    SimulatedPrimary& rival = keepers.add_primary();
    keepers.cut(rival, {2});
    EXPECT_FALSE(rival.take_over(3s).ok());
    EXPECT_OK(primary.commit("still leading"));
    keepers.node(0).machine.disk().set_hung(false);
  });
}

TEST_F(Trap, RecoveryDoesNotWaitForAHungNode) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    keepers.cut(first, {2});
    ASSERT_OK(first.commit("paid"));
    first.crash();
    keepers.node(0).machine.pause();
    const io::Instant began = io::now();
    ASSERT_OK(keepers.add_primary().take_over());
    EXPECT_LT(io::now() - began, Timing().lease + 10ms);
    keepers.node(0).machine.resume();
  });
}

TEST_F(Trap, ADamagedRecordIsNotAnAbsentOne) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    std::vector<std::string> texts;
    for (char letter = 'a'; letter <= 'z'; ++letter) {
      ASSERT_OK(first.commit(texts.emplace_back(1000, letter)));
    }
    first.crash();
    // No node is intact, and taking damage for the end would lose most of the commits.
    for (size_t node = 0; node < 3; ++node) {
      keepers.crash(node);
      keepers.damage_log(node, Lsn{2000 + 3000 * node});
      keepers.start(node);
    }
    keepers.elect();
    for (size_t node = 0; node < 3; ++node) {
      EXPECT_EQ(keepers.durable_log(node), texts);
      EXPECT_EQ(keepers.metric(node, "log_repairs_total"), 1);
    }
  });
}

TEST_F(Trap, AWipedOrRolledBackNodeDoesNotVote) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary* primary = &keepers.elect();
    for (const SimulatedKeepers::Backup& old_disk : {keepers.back_up(0), SimulatedKeepers::Backup()}) {
      keepers.cut(*primary, {2});
      ASSERT_OK(primary->commit("paid"));
      primary->crash();
      keepers.crash(0);
      keepers.roll_back(0, old_disk);
      keepers.start(0);

      primary = &keepers.add_primary();
      keepers.cut(*primary, {1});
      EXPECT_THAT(primary->take_over().to_string(), HasSubstr("waiting for storage node storage-1:7000"));
      network().heal();
      ASSERT_OK(primary->take_over());
      pass(1s);
    }
    EXPECT_THAT(keepers.durable_log(0), ElementsAre("paid", "paid"));
  });
}

TEST_F(Trap, EmptyDirectoriesAreNotANewDatabase) {
  run([&](SimulatedKeepers& keepers) {
    for (size_t node = 0; node < 3; ++node) {
      keepers.crash(node);
      keepers.wipe(node);
      keepers.start(node);
    }
    EXPECT_THAT(keepers.add_primary().take_over().to_string(),
                HasSubstr("a storage node that holds the database"));
  });
}

TEST_F(Trap, AFailedSyncStopsTheNode) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    keepers.cut(primary, {2});
    keepers.node(0).machine.disk().fail_next_sync();
    EXPECT_CODE(primary.commit("not acknowledged"), Code::timed_out);
    EXPECT_CODE(keepers.node(0).machine.halt_reason(), Code::io_error);
  });
}

TEST_F(Trap, WhatAKilledProcessLeftUnsyncedIsSyncedAtStartUp) {
  for (int power_cut = 0; power_cut < 10; ++power_cut) {
    run([&](SimulatedKeepers& keepers) {
      strand(keepers, keepers.elect(), std::string(5000, 's'));
      keepers.crash(0);
      io::Machine& machine = keepers.node(0).machine;
      machine.restart();
      const std::string path = "/log/000000000000.log";
      const std::string segment = must(machine.disk().read_file(path));
      ASSERT_OK(machine.disk().replace_file(path, std::string(segment.size(), '\0')));
      ASSERT_OK(must(machine.disk().open(path, {}))->write(0, segment));

      keepers.start(0);
      ASSERT_GT(keepers.survey(0).report.synced, Lsn{5000});
      keepers.restart(0);
      EXPECT_TRUE(must(machine.disk().read_file(path)) == segment);
    });
  }
}

TEST_F(Trap, APromiseIsOnDiskBeforeTheBallotEvenIfTheDiskIsFull) {
  run([&](SimulatedKeepers& keepers) {
    io::SimulatedDisk& disk = keepers.node(0).machine.disk();
    disk.set_capacity(disk.used_bytes());
    promise(keepers, 0, Epoch{5});
    keepers.restart(0);
    EXPECT_EQ(keepers.survey(0).report.promised, Epoch{5});
  });
}

TEST_F(Trap, AVoteForTheHighestEpochThatIsTakenLeavesRoomForElectionsAndForAWipedKeeper) {
  run([&](SimulatedKeepers& keepers) {
    keepers.elect();
    for (size_t index = 0; index < 3; ++index) {
      const auto channel = keepers.connect(index);
      ASSERT_OK(send(*channel, Vote{.epoch = Epoch{uint64_t{1} << 59}}, io::no_deadline));
      EXPECT_CODE(receive<Ballot>(*channel, io::no_deadline), Code::not_permitted);
      promise(keepers, index, io::epoch_ceiling());
    }
    keepers.elect();
    pass(std::chrono::seconds(2));
    keepers.crash(0);
    keepers.wipe(0);
    keepers.start(0);
    pass(std::chrono::seconds(5));
    EXPECT_TRUE(keepers.is_admitted(0));
    EXPECT_GT(keepers.survey(0).report.adopted, io::lowest_epoch_ceiling);
  });
}

TEST_F(Trap, AKeeperThatClaimsAnImpossibleEpochNeitherDeposesNorMisleads) {
  // The liar must be heard before the honest majority, which depends on the seed.
  for (int seed = 0; seed < 10; ++seed) {
    run([&](SimulatedKeepers& keepers) {
      keepers.elect();
      pass(std::chrono::seconds(1));
      const Ballot honest = keepers.survey(0);
      keepers.crash(0);
      io::Machine& machine = keepers.node(0).machine;
      machine.restart();
      const auto liar = must(io::ChannelServer::listen(machine, keepers.node(0).address, keepers.cluster));
      liar->serve(io::Service::log, [&](io::Channel& channel) {
        Ballot ballot = honest;
        ballot.report.promised = Epoch{uint64_t{1} << 58};
        for (auto asked = channel.receive(io::no_deadline); asked.ok();
             asked = channel.receive(io::no_deadline)) {
          asked->type == io::type_of(Vote::kind) ? try_send(channel, ballot)
                                                 : try_send(channel, ballot.report);
        }
      });
      SimulatedPrimary& primary = keepers.elect();
      pass(std::chrono::seconds(1));
      EXPECT_OK(primary.commit("paid"));
      EXPECT_EQ(keepers.survey(1).report.promised, Epoch{2});
    });
  }
}

TEST_F(Trap, AReplacementNeedsMajoritiesOfTheOldAndTheNewMembers) {
  const Membership joint{.voters = {{"a", 1}, {"b", 1}, {"c", 1}},
                         .incoming = {{"a", 1}, {"b", 1}, {"d", 1}}};
  const auto suffice = [&](Bytes hosts) {
    return joint.majority([&](const io::Address& node) { return hosts.find(node.host) != Bytes::npos; });
  };
  EXPECT_FALSE(suffice("ac"));
  EXPECT_FALSE(suffice("bd"));
  EXPECT_TRUE(suffice("ab"));
  EXPECT_TRUE(suffice("acd"));
}

TEST_F(Trap, ADeadNodeDoesNotPinTheLog) {
  run([&](SimulatedKeepers& keepers) {
    keepers.set_checkpointing(true);
    SimulatedPrimary& primary = keepers.elect();
    keepers.crash(2);
    ASSERT_OK(primary.commit_bytes(3 * MiB));
    EXPECT_LT(keepers.node(0).machine.disk().used_bytes(), 1 * MiB + 128 * KiB);
    keepers.start(2);
    pass(1s);
    EXPECT_TRUE(keepers.is_admitted(2));
  });
}

TEST_F(Trap, APositionThatIsUsedAgainWasNeverFedToAPageStore) {
  run([&](SimulatedKeepers& keepers) {
    strand(keepers, keepers.elect(), "from the future");
    keepers.restart(0);
    EXPECT_THAT(keepers.durable_log(0), ElementsAre());
    ASSERT_OK(elect_without(keepers, 0).commit("the real thing"));
    network().heal();
    EXPECT_THAT(keepers.durable_log(0), ElementsAre("the real thing"));
  });
}

TEST_F(Trap, TheThrottleEndsInAnError) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    EXPECT_CODE(primary.commit_bytes(2 * MiB), Code::overloaded);
    EXPECT_OK(primary.confirm_read());
  });
}

}  // namespace
}  // namespace spillway::log
