// Commits, failover and leases, told as stories of real keepers on simulated machines.
#include <gmock/gmock.h>

#include "log/testing/keeper_story.h"
#include "log/vacancy.h"
#include "page/redo.h"

namespace spillway::log {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

using Commit = KeeperStory;
using Failover = KeeperStory;
using Lease = KeeperStory;

TEST_F(Commit, ReachesEveryPageStore) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    ASSERT_OK(primary.commit("one"));
    ASSERT_OK(primary.commit("two"));
    for (size_t node = 0; node < 3; ++node) EXPECT_THAT(keepers.durable_log(node), ElementsAre("one", "two"));
  });
}

TEST_F(Commit, IsNeitherAcknowledgedNorFedWithoutAMajority) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    keepers.cut(primary, {1, 2});
    EXPECT_CODE(primary.commit("lonely"), Code::timed_out);
    EXPECT_THAT(keepers.durable_log(0), ElementsAre());
    network().heal();
    EXPECT_THAT(keepers.durable_log(2), ElementsAre("lonely"));
  });
}

TEST_F(Commit, IsRefusedWithoutAMajorityAndNamesTheMissingNodes) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    keepers.cut(primary, {1, 2});
    pass(1s);
    const Status refused = primary.commit("refused");
    EXPECT_CODE(refused, Code::unavailable);
    EXPECT_THAT(refused.to_string(), HasSubstr("storage-1"));
    EXPECT_THAT(refused.to_string(), HasSubstr("storage-2"));
    network().heal();
    pass(3s);
    EXPECT_OK(primary.commit("taken"));
  });
}

TEST_F(Commit, DoesNotWaitForAFrozenOrASlowNode) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    keepers.node(0).machine.pause();
    for (int count = 0; count < 500; ++count) ASSERT_OK(primary.commit(std::string(1000, 'a'), 3ms));
    keepers.node(0).machine.resume();
    EXPECT_EQ(keepers.durable_log(0).size(), 500);

    keepers.node(1).machine.disk().set_delay({300ms, 300ms});
    for (int count = 0; count < 100; ++count) ASSERT_OK(primary.commit("b", 3ms));
  });
}

TEST_F(Commit, OutlivesTwoOfFiveNodes) {
  run({.nodes = 5}, [&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    keepers.crash(0);
    keepers.crash(3);
    ASSERT_OK(primary.commit("three are enough"));
    primary.crash();
    keepers.elect();
    EXPECT_THAT(keepers.durable_log(4), ElementsAre("three are enough"));
  });
}

TEST_F(Commit, TakesAGroupOfTheGreatestSize) {
  run({.limit_bytes = 128 * MiB, .tail_bytes = 64 * MiB}, [&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    const size_t header_bytes = group_of("h").size() - group_of("").size() - 1;
    const std::string huge(page::max_group_bytes - sizeof(page::GroupHeader) - 512 * header_bytes, 'h');
    ASSERT_EQ(group_of(huge).size(), page::max_group_bytes);
    keepers.crash(2);
    ASSERT_OK(primary.commit("small"));
    ASSERT_OK(primary.commit(huge));
    keepers.start(2);
    primary.crash();
    keepers.elect();
    const std::vector<std::string> log = keepers.durable_log(2);
    EXPECT_TRUE(log.size() == 2 && log[1] == huge);
  });
}

TEST_F(Failover, KeepsACommitThatOnlyOneSurvivorHolds) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    keepers.cut(first, {2});
    ASSERT_OK(first.commit("paid"));
    first.crash();
    keepers.crash(0);
    ASSERT_OK(keepers.elect().commit("next"));
    EXPECT_THAT(keepers.durable_log(2), ElementsAre("paid", "next"));
  });
}

TEST_F(Failover, FencesTheOldWriter) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    first.machine().pause();
    ASSERT_OK(keepers.elect().commit("new"));
    first.machine().resume();
    EXPECT_CODE(first.commit("old"), Code::fenced);
    EXPECT_CODE(first.writer().wait_until_fenced(io::after(1s)), Code::fenced);
    EXPECT_THAT(keepers.durable_log(0), ElementsAre("new"));
  });
}

TEST_F(Failover, ByACandidateThatCannotWinDeposesNobody) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    SimulatedPrimary& candidate = keepers.add_primary();
    keepers.cut(candidate, {1, 2});
    EXPECT_CODE(candidate.take_over(), Code::unavailable);
    EXPECT_OK(primary.commit("still here"));
  });
}

TEST_F(Failover, ChoosesAgainWhenTheOnlyHolderOfTheChosenLogDies) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    keepers.cut(first, {1, 2});
    ASSERT_OK(first.append("never committed"));
    pass(10ms);
    first.crash();
    network().cut("storage-0", "storage-1");
    network().cut("storage-0", "storage-2");
    network().slow_down("storage-2", {50ms, 50ms});  // So that the holder is among the voters.

    SimulatedPrimary& second = keepers.add_primary();
    io::TaskGroup meanwhile(keepers.node(1).machine);
    meanwhile.spawn([&] {
      while (keepers.metric(1, "log_epoch") < 2) pass(1ms);
      keepers.crash(0);  // Before the writer has brought its log to the others.
    });
    ASSERT_OK(second.take_over());
    EXPECT_EQ(second.writer().epoch(), Epoch{3});
    EXPECT_THAT(keepers.durable_log(1), ElementsAre());
  });
}

TEST_F(Failover, AGroupThatTravelsInPiecesSurvivesBrokenConnections) {
  for (io::Duration moment = 0us; moment < 2ms; moment += 250us) {
    run({.limit_bytes = 64 * MiB, .tail_bytes = 32 * MiB}, [&](SimulatedKeepers& keepers) {
      SimulatedPrimary& primary = keepers.elect();
      const std::string large(6 * MiB, 'l');
      ASSERT_OK(primary.append(large));
      pass(moment);
      network().reset_connections(primary.machine().name());
      ASSERT_OK(primary.commit("next"));
      for (size_t node = 0; node < 3; ++node) {
        EXPECT_TRUE(keepers.durable_log(node) == (std::vector<std::string>{large, "next"}));
      }
    });
  }
}

TEST_F(Failover, ALargeGroupOnASlowLinkArrivesAndLetsNoStandbyIn) {
  run({.limit_bytes = 128 * MiB, .tail_bytes = 64 * MiB}, [&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    pass(1s);
    // A connection carries one window in that time.
    network().slow_down(primary.machine().name(), {140ms, 140ms});
    const io::Instant began = io::now();
    const Lsn end = must(primary.append(std::string(15 * MiB, 'l')));
    for (; primary.writer().tail().durable() < end; pass(50ms)) {
      ASSERT_LT(io::now() - began, 30s);
      for (size_t node = 0; node < 3; ++node) ASSERT_TRUE(keepers.survey(node).has_writer);
    }
    EXPECT_GT(io::now() - began, Timing().silence) << "the link is too fast to show anything";
  });
}

TEST_F(Lease, IsKeptWhileALargeGroupIsSentOnASlowLink) {
  run({.limit_bytes = 128 * MiB, .tail_bytes = 64 * MiB}, [&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    network().slow_down(primary.machine().name(), {140ms, 140ms});
    pass(5s);
    ASSERT_OK(primary.confirm_read(400ms));
    const Lsn end = must(primary.append(std::string(15 * MiB, 'l')));
    size_t waits = 0;
    for (int read = 0; read < 600 && primary.writer().tail().durable() < end; ++read, pass(50ms))
      waits += !primary.confirm_read(400ms).ok();
    EXPECT_EQ(waits, 0);
  });
}

TEST_F(Lease, AndWhileGroupsOfAnySizeFillANarrowOne) {
  for (const size_t group_bytes : {12 * MiB, 768 * KiB, 16 * KiB}) {
    run({.limit_bytes = 128 * MiB, .tail_bytes = 64 * MiB}, [&](SimulatedKeepers& keepers) {
      SimulatedPrimary& primary = keepers.elect();
      network().limit_bandwidth(primary.machine().name(), 2 * MiB);
      pass(1s);
      const io::Instant began = io::now();
      Lsn end{};
      for (size_t bytes = 0; bytes < 12 * MiB; bytes += group_bytes)
        end = must(primary.append(std::string(group_bytes, 'l')));
      for (; primary.writer().tail().durable() < end; pass(10ms)) {
        ASSERT_OK(primary.confirm_read(1ms));
        ASSERT_LT(io::now() - began, 7s) << "the link was not kept full";
      }
    });
  }
}

TEST_F(Lease, IsSeldomLostOnALinkThatIsTooNarrowForTheUsualWindow) {
  run({.limit_bytes = 128 * MiB, .tail_bytes = 64 * MiB}, [&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    network().limit_bandwidth(primary.machine().name(), 256 * KiB);
    pass(1s);
    const io::Instant began = io::now();
    const Lsn end = must(primary.append(std::string(6 * MiB, 'l')));
    io::Duration waited{};
    for (; primary.writer().tail().durable() < end; pass(10ms)) {
      const io::Instant asked_at = io::now();
      ASSERT_OK(primary.confirm_read(1s));
      waited += io::now() - asked_at;
      ASSERT_LT(io::now() - began, 28s) << "the link was not kept full";
    }
    EXPECT_LT(waited, 3s);
  });
}

TEST_F(Lease, AndTheFirstBytesAfterAPauseDoNotHideTheWriterFromItsKeepers) {
  run({.limit_bytes = 128 * MiB, .tail_bytes = 64 * MiB}, [&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    ASSERT_OK(primary.commit(std::string(1 * MiB, 'w')));
    network().limit_bandwidth(primary.machine().name(), 32 * KiB);
    for (int commit = 0; commit < 2; ++commit) {
      pass(20s);
      const Lsn end = must(primary.append(std::string(1 * MiB, 'l')));
      for (; primary.writer().tail().durable() < end; pass(50ms))
        for (size_t node = 0; node < 3; ++node) ASSERT_TRUE(keepers.survey(node).has_writer);
    }
  });
}

TEST_F(Lease, AndALinkThatIsOnlyLongIsFilledAllTheSame) {
  run({.limit_bytes = 256 * MiB, .tail_bytes = 128 * MiB}, [&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    network().set_delay({125ms, 125ms});
    const io::Instant began = io::now();
    Lsn end{};
    for (int group = 0; group < 24; ++group) end = must(primary.append(std::string(1 * MiB, 'l')));
    while (primary.writer().tail().durable() < end) {
      ASSERT_LT(io::now() - began, 5s);
      pass(10ms);
    }
  });
}

TEST_F(Lease, EndsBeforeASuccessorCanCommit) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    keepers.cut(first, {0, 1, 2});
    EXPECT_OK(first.confirm_read(0ms));
    ASSERT_OK(keepers.add_primary().take_over());
    EXPECT_CODE(first.confirm_read(), Code::timed_out);
  });
}

TEST_F(Lease, IsHonouredAcrossRestartsOfEveryKeeper) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    keepers.cut(first, {0, 1, 2});
    for (size_t node = 0; node < 3; ++node) keepers.restart(node);
    EXPECT_OK(first.confirm_read(0ms));
    ASSERT_OK(keepers.add_primary().take_over());
    EXPECT_CODE(first.confirm_read(), Code::timed_out);
  });
}

TEST_F(Lease, IsHandedBackByAWriterThatStops) {
  run([&](SimulatedKeepers& keepers) {
    keepers.elect().stop();
    const io::Instant stopped_at = io::now();
    ASSERT_OK(keepers.add_primary().take_over());
    EXPECT_LT(io::now() - stopped_at, 100ms);
  });
}

TEST_F(Lease, IsHandedBackByAWriterThatResignsWhileItsTailIsStillInUse) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    first.writer().resign();
    EXPECT_CODE(first.confirm_read(0ms), Code::unavailable);
    const io::Instant resigned_at = io::now();
    ASSERT_OK(keepers.add_primary().take_over());
    EXPECT_LT(io::now() - resigned_at, 100ms);
  });
}

// Stops the writer as its node's end does, and returns how long that took.
io::Duration stop_with_the_node(SimulatedPrimary& primary) {
  const io::Instant start = io::now();
  io::TaskGroup node(primary.machine());
  node.spawn(
      [&] {
        io::sleep_until(io::no_deadline).ignore();
        primary.writer().resign();
      },
      io::StackSize::large);
  io::yield();
  node.cancel_and_join();
  return io::now() - start;
}

TEST_F(Commit, TheLastTickOfANodeThatStopsOutwaitsKeepersThatStall) {
  run([&](SimulatedKeepers& keepers) {
    for (const io::Duration stalled_before : {0ms, 500ms}) {  // The second outlasts the lease.
      SimulatedPrimary& primary = keepers.elect();
      ASSERT_OK(primary.commit("last"));
      for (size_t node = 0; node < 3; ++node) keepers.node(node).machine.pause();
      pass(stalled_before);
      const Lsn end = primary.writer().tail().end();
      io::TaskGroup thaw(primary.machine());
      thaw.spawn([&] {
        pass(200ms);
        for (size_t node = 0; node < 3; ++node) keepers.node(node).machine.resume();
      });
      stop_with_the_node(primary);
      thaw.join();
      EXPECT_GT(primary.writer().tail().durable(), end);
      EXPECT_EQ(primary.writer().tail().durable(), primary.writer().tail().end());
    }
  });
}

TEST_F(Commit, ANodeThatStopsDoesNotWaitForKeepersThatAreGone) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    keepers.crash(1);
    keepers.crash(2);
    pass(2s);
    EXPECT_LT(stop_with_the_node(primary), 10ms);
  });
}

TEST_F(Lease, OutlivesItsConnectionsThoughTheLogIsSoonCalledVacant) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    pass(1s);
    network().reset_connections(first.machine().name());
    pass(1ms);
    keepers.cut(first, {0, 1, 2});
    pass(3 * Timing().heartbeat);
    EXPECT_FALSE(keepers.survey(0).has_writer);
    EXPECT_OK(first.confirm_read(0ms));
    ASSERT_OK(keepers.add_primary().take_over());
    EXPECT_CODE(first.confirm_read(0ms), Code::timed_out);
  });
}

TEST_F(Lease, AWriterThatConnectsAgainIsNeverCalledAbsent) {
  run([&](SimulatedKeepers& keepers) {
    network().reset_connections(keepers.elect().machine().name());
    for (const io::Instant end = io::after(1s); io::now() < end; pass(5ms)) {
      ASSERT_TRUE(keepers.survey(0).has_writer);
    }
  });
}

TEST_F(Lease, AWriterThatReachesOnlyAMinorityDoesNotKeepAStandbyAway) {
  run([&](SimulatedKeepers& keepers) {
    io::Machine& standby = keepers.add_primary().machine();
    const auto ask = [&] {
      return must(standby.run([&] {
               return poll_keepers(standby, keepers.cluster, {keepers.node(0).address}, io::after(1s));
             }))
          .tenancy;
    };
    SimulatedPrimary& primary = keepers.elect();
    keepers.crash(2);
    keepers.cut(primary, {1});
    pass(3s);
    EXPECT_EQ(ask(), Tenancy::vacant);
    network().heal();
    pass(3s);
    EXPECT_EQ(ask(), Tenancy::led);
  });
}

TEST_F(Lease, AWriterWhoseMajorityHasAHungDiskGivesWayOnlyToOneThatIsBetterOff) {
  for (const bool is_third_dead : {false, true}) {
    run([&](SimulatedKeepers& keepers) {
      SimulatedPrimary& standby = keepers.add_primary();
      SimulatedPrimary& primary = keepers.elect();
      pass(1s);
      keepers.node(0).machine.disk().set_hung(true);
      is_third_dead ? keepers.crash(2) : keepers.cut(primary, {2});
      ASSERT_OK(primary.append("paid").status());
      pass(4s);
      const Poll poll = must(standby.machine().run([&] {
        return poll_keepers(standby.machine(), keepers.cluster, {keepers.node(1).address}, io::after(1s));
      }));
      EXPECT_EQ(poll.tenancy == Tenancy::vacant, !is_third_dead);
      keepers.node(0).machine.disk().set_hung(false);
    });
  }
}

TEST_F(Lease, NorDoesOneThatCannotAdmitTheKeepersThatItReaches) {
  // The writer reaches nodes 0 and 1, and needs node 2 to admit those of them that have restarted.
  for (const size_t restarted : {1, 2}) {
    run([&](SimulatedKeepers& keepers) {
      SimulatedPrimary& standby = keepers.add_primary();
      const auto ask = [&] {
        return must(standby.machine().run([&] {
                 return poll_keepers(standby.machine(), keepers.cluster, {keepers.node(0).address},
                                     io::after(1s));
               }))
            .tenancy;
      };
      SimulatedPrimary& primary = keepers.elect();
      keepers.cut(primary, {2});
      keepers.cut(standby, {2});
      for (size_t index = 0; index < restarted; ++index) keepers.restart(index);
      pass(3s);
      ASSERT_FALSE(primary.commit("refused").ok());
      EXPECT_NE(ask(), Tenancy::vacant) << "this standby would be no better off";

      network().heal();
      keepers.cut(primary, {2});
      EXPECT_EQ(ask(), Tenancy::vacant);
      EXPECT_OK(standby.take_over());
    });
  }
}

TEST_F(Lease, KeepersThatOnlyHearAWriterDoNotVouchForItsMembership) {
  run([&](SimulatedKeepers& keepers) {
    io::Machine& standby = keepers.add_primary().machine();
    const auto ask = [&] {
      return must(standby.run(
          [&] { return poll_keepers(standby, keepers.cluster, {keepers.node(0).address}, io::after(1s)); }));
    };
    keepers.elect();
    pass(1s);
    EXPECT_TRUE(ask().is_vouched_for);
    keepers.crash(2);
    for (const size_t node : {0, 1}) keepers.restart(node);
    pass(300ms);
    const Poll poll = ask();
    EXPECT_EQ(poll.tenancy, Tenancy::led);
    EXPECT_FALSE(poll.is_vouched_for);
  });
}

TEST_F(Lease, TellsAStandbyWhetherTheLogIsVacant) {
  run([&](SimulatedKeepers& keepers) {
    io::Machine& standby = keepers.add_primary().machine();
    const auto ask = [&] {
      return standby.run([&]() -> Result<Tenancy> {
        ASSIGN_OR_RETURN(const Poll poll,
                         poll_keepers(standby, keepers.cluster, {keepers.node(0).address}, io::after(1s)));
        return poll.tenancy;
      });
    };
    EXPECT_EQ(must(ask()), Tenancy::vacant);
    SimulatedPrimary& primary = keepers.elect();
    keepers.cut(primary, {0});
    pass(2s);
    EXPECT_EQ(must(ask()), Tenancy::led);
    for (const size_t node : {0, 2}) network().cut(standby.name(), keepers.node(node).machine.name());
    EXPECT_CODE(standby.run([&] {
      return poll_keepers(standby, keepers.cluster, {keepers.node(1).address}, io::after(1s));
    }),
                Code::unavailable);
    network().heal();
    primary.crash();
    keepers.node(2).machine.pause();
    pass(1100ms);
    EXPECT_EQ(must(ask()), Tenancy::vacant);
    keepers.crash(1);
    EXPECT_CODE(ask(), Code::unavailable);
  });
}

}  // namespace
}  // namespace spillway::log
