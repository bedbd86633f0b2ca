// Nodes that come back, and nodes that are replaced (P5).
#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>

#include <sstream>

#include "log/testing/keeper_story.h"

namespace spillway::log {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

using Rejoin = KeeperStory;
using Replacement = KeeperStory;

TEST_F(Rejoin, OneNodeAfterAnotherIsWipedWithoutACommitWaiting) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    ASSERT_OK(primary.commit_bytes(200 * KiB));
    for (size_t node = 0; node < 3; ++node) {
      keepers.crash(node);
      keepers.wipe(node);
      keepers.start(node);
      while (!keepers.is_admitted(node)) ASSERT_OK(primary.commit("meanwhile", 5ms));
      EXPECT_GT(keepers.metric(node, "log_fetched_bytes_total"), 100 * KiB);
    }
    EXPECT_EQ(keepers.durable_log(0).front(), std::string(1000, 'x'));
  });
}

TEST_F(Rejoin, TakeoversThatFailForHoursDoNotRuinTheLog) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    keepers.set_checkpointing(true);
    keepers.node(1).checkpoints = false;  // Its log fills up, and it falls behind.
    ASSERT_OK(first.commit_bytes(1200 * KiB));
    keepers.crash(2);
    first.crash();

    // A database node makes such an attempt every 10 s, so this is a night of six hours.
    SimulatedPrimary& second = keepers.add_primary();
    for (int attempt = 0; attempt < 2100; ++attempt) ASSERT_FALSE(second.take_over(100ms).ok());
    EXPECT_LE(keepers.survey(0).history.entries.size(), 2);

    keepers.set_checkpointing(true);
    keepers.start(2);
    ASSERT_OK(second.take_over());
    EXPECT_OK(second.commit("morning"));
  });
}

TEST_F(Rejoin, TheRoomOfAKeeperThatIsGoneDoesNotCount) {
  for (const bool freezes : {false, true}) {
    run([&](SimulatedKeepers& keepers) {
      SimulatedPrimary& first = keepers.elect();
      keepers.set_checkpointing(true);
      io::SimulatedDisk& disk = keepers.node(1).machine.disk();
      pass(1s);
      disk.set_capacity(disk.used_bytes());
      keepers.node(1).checkpoints = false;
      freezes ? keepers.node(2).machine.pause() : keepers.crash(2);
      pass(1s);

      EXPECT_CODE(first.commit_bytes(1 * MiB), Code::disk_full);
      first.crash();
      EXPECT_OK(keepers.add_primary().take_over());
    });
  }
}

TEST_F(Rejoin, RoomThatADiskTurnsOutToLackIsGivenToNoCommit) {
  run({.tail_bytes = 2 * MiB}, [&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    pass(1s);
    for (size_t index = 0; index < 3; ++index) {
      io::SimulatedDisk& disk = keepers.node(index).machine.disk();
      disk.set_capacity(disk.used_bytes());
    }
    // More than the segments that are ready, and less than the limit.
    EXPECT_CODE(first.append(std::string(250 * KiB, 'x')).status(), Code::disk_full);
    EXPECT_OK(first.commit("paid"));
  });
}

TEST_F(Rejoin, AKeeperThatAFullDiskHasLeftBehindHasNoFilesToOffer) {
  run({.tail_bytes = 2 * MiB}, [&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    const auto fill = [&](size_t index) {
      pass(1s);
      io::SimulatedDisk& disk = keepers.node(index).machine.disk();
      disk.set_capacity(disk.used_bytes());
    };
    fill(0);
    ASSERT_OK(first.commit_bytes(200 * KiB));
    fill(1);
    keepers.node(1).machine.disk().set_delay({100ms, 100ms});  // It is the last to answer.
    EXPECT_CODE(first.append(std::string(200 * KiB, 'x')).status(), Code::disk_full);
    EXPECT_OK(first.commit("paid"));
  });
}

TEST_F(Rejoin, NorHasOneThatIsStillCatchingUp) {
  run({.limit_bytes = 8 * MiB, .tail_bytes = 2 * MiB}, [&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    pass(1s);
    keepers.node(2).machine.pause();
    ASSERT_OK(first.commit_bytes(4 * MiB));
    pass(1s);
    io::SimulatedDisk& full = keepers.node(1).machine.disk();
    full.set_capacity(full.used_bytes());
    io::SimulatedDisk& nearly_full = keepers.node(2).machine.disk();
    nearly_full.set_capacity(nearly_full.used_bytes() + 2 * MiB);
    nearly_full.set_delay({100ms, 100ms});
    keepers.node(2).machine.resume();
    pass(200ms);
    EXPECT_CODE(first.commit_bytes(3 * MiB), Code::disk_full);
    first.crash();
    EXPECT_OK(keepers.add_primary().take_over());
  });
}

TEST_F(Rejoin, TheRoomOfAKeeperWhoseDiskHangsDoesNotCount) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    keepers.set_checkpointing(true);
    io::SimulatedDisk& disk = keepers.node(1).machine.disk();
    pass(1s);
    disk.set_capacity(disk.used_bytes());
    keepers.node(1).checkpoints = false;
    keepers.node(2).machine.disk().set_hung(true);
    ASSERT_OK(first.commit("paid"));
    pass(2s);

    EXPECT_CODE(first.commit_bytes(1 * MiB), Code::disk_full);
    first.crash();
    EXPECT_OK(keepers.add_primary().take_over());
    keepers.node(2).machine.disk().set_hung(false);
  });
}

TEST_F(Rejoin, TwoOfFiveGiveUpADamagedTailThatNeverCommitted) {
  // Either both are damaged and all have restarted, or the second is dead and the other three have kept their
  // votes.
  for (const bool second_is_dead : {false, true}) {
    run({.nodes = 5}, [&](SimulatedKeepers& keepers) {
      SimulatedPrimary& first = keepers.elect();
      ASSERT_OK(first.commit("paid"));
      keepers.cut(first, {2, 3, 4});
      const Lsn end = must(first.append(std::string(3000, 's')));
      pass(2s);
      first.crash();
      const size_t crashed = second_is_dead ? 2 : 5;
      for (size_t index = 0; index < crashed; ++index) keepers.crash(index);
      for (const size_t index : {0, 1}) keepers.damage_log(index, back_from(end, 1500));
      for (size_t index = 0; index < crashed; ++index) {
        if (index != 1 || !second_is_dead) keepers.start(index);
      }
      // So that the damaged log is sure to be among the votes.
      for (const size_t index : {2, 3, 4})
        network().slow_down(keepers.node(index).machine.name(), {5ms, 5ms});

      keepers.elect();
      EXPECT_THAT(keepers.durable_log(0), ElementsAre("paid"));
    });
  }
}

TEST_F(Rejoin, KeepersThatRunOutOfDescriptorsWaitForOne) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    keepers.set_checkpointing(true);
    ASSERT_OK(primary.commit_bytes(2 * MiB));  // So that segments are being recycled.
    for (size_t index = 0; index < 3; ++index)
      keepers.node(index).machine.disk().set_out_of_descriptors(true);
    EXPECT_FALSE(primary.commit_bytes(1 * MiB).ok());

    for (size_t index = 0; index < 3; ++index)
      keepers.node(index).machine.disk().set_out_of_descriptors(false);
    pass(3s);
    for (size_t index = 0; index < 3; ++index) EXPECT_TRUE(keepers.is_admitted(index));
    EXPECT_OK(primary.commit_bytes(2 * MiB));
  });
}

TEST_F(Rejoin, AKeeperThatCannotReachItsPeerIsBroughtItsLogByTheWriter) {
  for (const bool fails_over : {false, true}) {
    run({.limit_bytes = 64 * MiB, .tail_bytes = 8 * MiB}, [&](SimulatedKeepers& keepers) {
      SimulatedPrimary& first = keepers.elect();
      const auto part_the_keepers = [&] {
        network().cut(keepers.node(0).machine.name(), keepers.node(1).machine.name());
      };
      part_the_keepers();
      keepers.cut(first, {1});
      for (int count = 0; count < 12; ++count)
        ASSERT_OK(first.commit(std::string(count * 180 * KiB + 1, 'x')));
      keepers.crash(2);
      if (fails_over) first.crash();
      network().heal();
      part_the_keepers();

      SimulatedPrimary& primary = fails_over ? keepers.elect() : first;
      pass(3s);
      primary.commit("perhaps refused while the keeper catches up").ignore();
      pass(3s);
      EXPECT_OK(primary.commit("paid"));
      EXPECT_EQ(keepers.durable_log(1), keepers.durable_log(0));
    });
  }
}

TEST_F(Rejoin, AlsoIfItsPeerHasFreedWhatItLacks) {
  for (const bool fails_over : {false, true})
    run([&](SimulatedKeepers& keepers) {
      SimulatedPrimary& first = keepers.elect();
      keepers.set_checkpointing(true);
      keepers.cut(first, {1});
      ASSERT_OK(first.commit_bytes(3 * MiB));
      keepers.crash(2);
      if (fails_over) first.crash();
      network().heal();
      network().cut(keepers.node(0).machine.name(), keepers.node(1).machine.name());
      SimulatedPrimary& primary = fails_over ? keepers.elect() : first;
      pass(30s);
      EXPECT_OK(primary.commit("paid"));

      network().heal();
      pass(30s);
      EXPECT_OK(primary.commit("healed"));
    });
}

TEST_F(Rejoin, EachKeeperMayHaveAnotherBlockThatCannotBeRead) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    ASSERT_OK(primary.commit_bytes(40'000));
    pass(2s);
    for (size_t index = 0; index < 3; ++index) {
      keepers.crash(index);
      keepers.node(index).machine.disk().make_unreadable("/log/000000000000.log",
                                                         (1 + index) * io::block_size);
      keepers.node(index).fed.clear();
    }
    for (size_t index = 0; index < 3; ++index) keepers.start(index);
    for (size_t index = 0; index < 3; ++index) EXPECT_EQ(keepers.durable_log(index).size(), 40);
  });
}

TEST_F(Rejoin, ANodeSkipsFreedLogAlthoughTheCheckpointOutrunsItsPeersAnswers) {
  run([&](SimulatedKeepers& keepers) {
    keepers.set_checkpointing(true);
    SimulatedPrimary& primary = keepers.elect();
    keepers.crash(2);
    ASSERT_OK(primary.commit_bytes(3 * MiB));
    network().cut(keepers.node(2).address.host,
                  keepers.node(1).address.host);  // Each round ends with a timeout.
    keepers.start(2);
    for (const io::Deadline deadline = io::after(5s); io::now() < deadline; pass(1ms))
      ASSERT_OK(primary.commit("busy"));
    EXPECT_GT(keepers.metric(2, "log_end_bytes"), 3 * MiB);
  });
}

TEST_F(Rejoin, AfterAPowerCutToAllNeedsEveryNodeAndSaysWhich) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    ASSERT_OK(first.commit("paid"));
    first.crash();
    for (size_t node = 0; node < 3; ++node) keepers.crash(node);
    keepers.start(0);
    keepers.start(1);
    SimulatedPrimary& second = keepers.add_primary();
    EXPECT_THAT(second.take_over().to_string(), HasSubstr("waiting for storage node storage-2:7000"));
    keepers.start(2);
    ASSERT_OK(second.take_over());
    EXPECT_THAT(keepers.durable_log(2), ElementsAre("paid"));
  });
}

TEST_F(Rejoin, AStoreThatIsBeingSeededIsNeverAheadOfWhatItsKeeperRemembersAfterAPowerCut) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    keepers.set_checkpointing(true);
    ASSERT_OK(primary.commit_bytes(2 * MiB));
    keepers.crash(0);
    keepers.wipe(0);
    SimulatedKeepers::Node& seeded = keepers.node(0);
    seeded.checkpoints = false;
    seeded.fed.clear();
    keepers.start(0);
    while (seeded.fed.size() < 100) ASSERT_OK(primary.commit("meanwhile"));

    primary.crash();
    keepers.restart(0);
    EXPECT_GT(keepers.survey(0).report.durable, seeded.fed.rbegin()->first);
  });
}

TEST_F(Rejoin, OfAllNodesUnderALivingWriterNeedsNoNewEpoch) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    for (size_t node = 0; node < 3; ++node) keepers.crash(node);
    for (size_t node = 0; node < 3; ++node) keepers.start(node);
    EXPECT_OK(primary.commit("paid", 500ms));
  });
}

TEST_F(Rejoin, GoesAheadWithoutTheLastNodeOnTheOperatorsWord) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    ASSERT_OK(first.commit("paid"));
    first.crash();
    keepers.crash(2);
    for (const size_t node : {0, 1}) {
      keepers.node(node).trust_disk = true;
      keepers.restart(node);
    }
    ASSERT_OK(keepers.elect().commit("next"));
    EXPECT_THAT(keepers.durable_log(0), ElementsAre("paid", "next"));
  });
}

TEST_F(Rejoin, TheOperatorsWordIsNotTakenForADiskThatIsKnownToBeLostAndHeIsTold) {
  run([&](SimulatedKeepers& keepers) {
    keepers.elect().crash();
    keepers.crash(0);
    keepers.wipe(0);
    std::ostringstream said;
    const auto usual_logger = spdlog::default_logger();
    spdlog::set_default_logger(
        std::make_shared<spdlog::logger>("test", std::make_shared<spdlog::sinks::ostream_sink_mt>(said)));
    keepers.node(0).trust_disk = true;
    keepers.start(0);
    spdlog::set_default_logger(usual_logger);
    EXPECT_FALSE(keepers.is_admitted(0));
    EXPECT_THAT(said.str(), HasSubstr("--trust-disk is ignored"));
  });
}

TEST_F(Rejoin, IsRefusedWhenAMajorityHasLostItsDisks) {
  run([&](SimulatedKeepers& keepers) {
    keepers.elect().crash();
    for (const size_t node : {0, 1}) {
      keepers.crash(node);
      keepers.wipe(node);
      keepers.start(node);
    }
    EXPECT_THAT(keepers.add_primary().take_over().to_string(), HasSubstr("have lost their data"));
  });
}

TEST_F(Rejoin, DoesNotHelpAWriterThatTheNodeHadHelpedToDepose) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    const SimulatedKeepers::Backup before_the_promise = keepers.back_up(0);
    keepers.cut(first, {0, 1});
    SimulatedPrimary& second = keepers.add_primary();
    keepers.cut(second, {2});
    ASSERT_OK(second.take_over());
    ASSERT_OK(second.commit("paid"));
    second.crash();

    // Nodes 0 and 2 now both believe in the first writer, and would be a majority for it.
    keepers.crash(0);
    keepers.roll_back(0, before_the_promise);
    network().reset_connections(first.machine().name());  // Or news of the promise may still be under way.
    network().heal();
    keepers.cut(first, {1});
    keepers.start(0);
    pass(5s);
    EXPECT_FALSE(keepers.is_admitted(0));
    EXPECT_CODE(first.commit("split brain"), Code::unavailable);
    EXPECT_CODE(first.confirm_read(), Code::timed_out);
  });
}

TEST_F(Rejoin, WaitsForThePagesAsWellAsTheLog) {
  run([&](SimulatedKeepers& keepers) {
    keepers.set_checkpointing(true);
    SimulatedPrimary& primary = keepers.elect();
    ASSERT_OK(primary.commit_bytes(500 * KiB));
    pass(1s);
    keepers.crash(0);
    keepers.wipe(0);
    keepers.node(0).checkpoints = false;
    keepers.start(0);
    pass(2s);
    EXPECT_EQ(keepers.survey(0).report.synced, primary.writer().tail().end());
    EXPECT_FALSE(keepers.is_admitted(0));
    keepers.node(0).checkpoints = true;
    pass(1s);
    EXPECT_TRUE(keepers.is_admitted(0));
  });
}

TEST_F(Rejoin, GivesUpADamagedTailThatNoPeerEverHad) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    ASSERT_OK(first.commit("paid"));
    keepers.cut(first, {1, 2});
    const Lsn end = must(first.append(std::string(3000, 's')));
    pass(1500ms);
    first.crash();
    keepers.crash(0);
    keepers.damage_log(0, Lsn{raw(end) - 1500});
    keepers.start(0);
    keepers.restart(1);  // So that the election has to hear node 0, and chooses its log.
    ASSERT_OK(keepers.elect().commit("next"));
    EXPECT_THAT(keepers.durable_log(0), ElementsAre("paid", "next"));
  });
}

TEST_F(Rejoin, AfterMoreEpochsThanAHistoryRemembers) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    ASSERT_OK(primary.commit("paid"));
    keepers.cut(primary, {1, 2});
    ASSERT_OK(primary.append("stranded"));
    pass(10ms);
    primary.crash();
    keepers.crash(0);
    SimulatedPrimary& successor = keepers.add_primary();
    for (int count = 0; count < 100; ++count) {
      successor.stop();
      ASSERT_OK(successor.take_over());
    }
    EXPECT_LT(keepers.survey(1).history.entries.size(), 100);
    keepers.start(0);
    EXPECT_THAT(keepers.durable_log(0), ElementsAre("paid"));
    EXPECT_TRUE(keepers.is_admitted(0));
  });
}

TEST_F(Replacement, MakesTheNewNodeCountAndTheOldOneNot) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    ASSERT_OK(primary.commit("before"));
    const size_t joining = keepers.add_node();
    keepers.start(joining);
    primary.writer().permit_removal(keepers.node(0).address);
    ASSERT_OK(
        primary.writer().replace_node(keepers.node(0).address, keepers.node(joining).address, io::after(5s)));

    keepers.cut(primary, {1, joining});
    EXPECT_CODE(primary.commit("undecided"), Code::timed_out);
    primary.crash();
    keepers.crash(1);
    ASSERT_OK(keepers.elect().commit("after"));
    EXPECT_THAT(keepers.durable_log(joining), ElementsAre("before", "undecided", "after"));
  });
}

TEST_F(Replacement, IsFinishedByTheNextWriter) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    keepers.crash(0);
    const size_t joining = keepers.add_node();
    const io::Address& address = keepers.node(joining).address;
    EXPECT_CODE(first.writer().replace_node(keepers.node(0).address, address, io::after(1s)),
                Code::timed_out);
    ASSERT_OK(first.commit("meanwhile"));
    first.crash();
    keepers.start(joining);
    Writer& next = keepers.elect().writer();
    next.permit_removal(keepers.node(0).address);
    pass(400ms);
    EXPECT_THAT(next.nodes(), testing::Contains(address));
  });
}

TEST_F(Replacement, ByANodeThatNeverComesCanBeSuperseded) {
  run([&](SimulatedKeepers& keepers) {
    Writer& writer = keepers.elect().writer();
    const io::Address leaving = keepers.node(0).address;
    EXPECT_CODE(writer.replace_node(leaving, {"mistyped", 7000}, io::after(1s)), Code::timed_out);
    const size_t joining = keepers.add_node();
    keepers.start(joining);
    writer.permit_removal(leaving);
    ASSERT_OK(writer.replace_node(leaving, keepers.node(joining).address, io::after(5s)));
    EXPECT_THAT(writer.nodes(),
                ElementsAre(keepers.node(joining).address, keepers.node(1).address, keepers.node(2).address));
  });
}

TEST_F(Replacement, IsRefusedIfItIsSenseless) {
  run([&](SimulatedKeepers& keepers) {
    Writer& writer = keepers.elect().writer();
    const io::Address fresh{"fresh", 7000};
    EXPECT_CODE(writer.replace_node({"stranger", 1}, fresh, io::after(1s)), Code::not_found);
    EXPECT_CODE(writer.replace_node(keepers.node(0).address, keepers.node(1).address, io::after(1s)),
                Code::already_exists);
  });
}

// The third keeper is being replaced, by a node that gets the log but cannot fetch its beginning.
size_t begin_slow_replacement(SimulatedKeepers& keepers, SimulatedPrimary& primary,
                              io::SimulatedNetwork& network) {
  CHECK_OK(primary.commit_bytes(256 * KiB));
  const size_t joining = keepers.add_node();
  for (size_t peer = 0; peer < 3; ++peer)
    network.cut(keepers.node(joining).machine.name(), keepers.node(peer).machine.name());
  keepers.start(joining);
  primary.writer().permit_removal(keepers.node(2).address);
  EXPECT_CODE(
      primary.writer().replace_node(keepers.node(2).address, keepers.node(joining).address, io::after(1s)),
      Code::timed_out);
  return joining;
}

TEST_F(Replacement, CommitsGoOnIfAnotherKeeperDiesWhileTheNewcomerLearns) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    begin_slow_replacement(keepers, primary, network());
    keepers.crash(0);
    pass(3s);
    EXPECT_OK(primary.commit("paid"));
    primary.crash();
    EXPECT_OK(keepers.add_primary().take_over());
  });
}

TEST_F(Replacement, AWriterIsElectedIfAnotherDiskIsLostWhileTheNewcomerLearns) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    const size_t joining = begin_slow_replacement(keepers, primary, network());
    primary.crash();
    keepers.crash(0);
    keepers.wipe(0);
    keepers.start(0);
    SimulatedPrimary& successor = keepers.add_primary();
    ASSERT_OK(successor.take_over());
    EXPECT_OK(successor.commit("paid"));

    network().heal();
    successor.writer().permit_removal(keepers.node(2).address);
    pass(10s);
    EXPECT_THAT(successor.writer().nodes(), testing::Contains(keepers.node(joining).address));
  });
}

TEST_F(Replacement, MayBeginWhileAnotherKeeperIsDown) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    keepers.crash(0);
    const size_t joining = begin_slow_replacement(keepers, primary, network());
    EXPECT_OK(primary.commit("while it learns"));
    network().heal();
    EXPECT_OK(primary.writer().replace_node(keepers.node(2).address, keepers.node(joining).address,
                                            io::after(10s)));
    EXPECT_OK(primary.commit("once it votes"));
  });
}

TEST_F(Replacement, GivesNoVoteToALearnerThatHasCaughtUpAndThenFallenSilent) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    const size_t joining = keepers.add_node();
    keepers.start(joining);
    EXPECT_CODE(
        primary.writer().replace_node(keepers.node(2).address, keepers.node(joining).address, io::after(1s)),
        Code::timed_out);
    ASSERT_TRUE(keepers.is_admitted(joining));
    keepers.cut(primary, {joining});
    pass(500ms);
    primary.writer().permit_removal(keepers.node(2).address);
    pass(500ms);
    keepers.crash(0);
    EXPECT_OK(primary.commit("paid"));
  });
}

TEST_F(Replacement, CanBeCalledOff) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    const Members before = primary.writer().nodes();
    begin_slow_replacement(keepers, primary, network());
    primary.writer().cancel_replacement();
    network().heal();
    pass(10s);
    EXPECT_EQ(primary.writer().nodes(), before);
    EXPECT_EQ(keepers.survey(0).membership.everyone(), before);
  });
}

}  // namespace
}  // namespace spillway::log
