// Keepers and writers of two histories under one cluster id (LI3).
#include <gmock/gmock.h>

#include "log/testing/keeper_story.h"
#include "log/wire.h"

namespace spillway::log {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

using Histories = KeeperStory;
using Copy = std::vector<SimulatedKeepers::Backup>;

Copy copy_all(SimulatedKeepers& keepers) {
  Copy copy;
  for (size_t node = 0; node < 3; ++node) keepers.crash(node);
  for (size_t node = 0; node < 3; ++node) {
    copy.push_back(keepers.back_up(node));
    keepers.start(node);
  }
  return copy;
}

void put_back(SimulatedKeepers& keepers, const Copy& copy, std::initializer_list<size_t> nodes = {0, 1, 2}) {
  for (const size_t node : nodes) keepers.crash(node);
  if (nodes.size() == copy.size())
    keepers.record().entry = {};  // Or it would forbid the second history (EL9).
  for (const size_t node : nodes) {
    keepers.roll_back(node, copy[node]);
    keepers.start(node);
  }
}

// The keepers then also remember that it is durable.
void commit_and_stop(SimulatedKeepers& keepers, Bytes text) {
  SimulatedPrimary& primary = keepers.elect();
  CHECK_OK(primary.commit(text));
  CHECK_OK(io::sleep_for(2s));
  primary.crash();
}

TEST_F(Histories, AKeeperThatIsLeftOverDoesNotWinANewLog) {
  run([&](SimulatedKeepers& keepers) {
    const auto create_anew = [&](size_t index) {
      keepers.crash(index);
      keepers.wipe(index);
      io::Machine& machine = keepers.node(index).machine;
      machine.start([] {});
      const Members members{keepers.node(0).address, keepers.node(1).address, keepers.node(2).address};
      CHECK_OK(machine.run([&] { return Keeper::create(machine, keepers.keeper_options(), members); }));
      keepers.crash(index);
      keepers.start(index);
    };
    commit_and_stop(keepers, "first attempt");
    for (const size_t node : {0, 1}) create_anew(node);
    SimulatedPrimary& primary = keepers.add_primary();
    for (int attempt = 0; attempt < 2; ++attempt)
      EXPECT_THAT(primary.take_over().to_string(), HasSubstr("has another directory than it had"));
    create_anew(2);
    ASSERT_OK(primary.take_over());
    ASSERT_OK(primary.commit("second attempt"));
    EXPECT_THAT(keepers.durable_log(2), ElementsAre("second attempt"));
  });
}

TEST_F(Histories, CopiesFromBeforeTheFirstWriterCatchUpFromTheKeeperThatHasTheLog) {
  run([&](SimulatedKeepers& keepers) {
    const Copy unused = copy_all(keepers);
    commit_and_stop(keepers, "paid");
    put_back(keepers, unused, {0, 1});
    ASSERT_OK(keepers.elect().commit("paid again"));
    EXPECT_THAT(keepers.durable_log(0), ElementsAre("paid", "paid again"));
  });
}

TEST_F(Histories, AWriterThatIsLeftOverDoesNotFillANewLogAndStops) {
  run([&](SimulatedKeepers& keepers) {
    const Copy restored = copy_all(keepers);
    SimulatedPrimary& old = keepers.elect();
    ASSERT_OK(old.commit("first attempt"));
    put_back(keepers, restored);
    EXPECT_CODE(old.writer().wait_until_fenced(io::after(5s)), Code::fenced);
    ASSERT_OK(keepers.elect().commit("second attempt"));
    EXPECT_THAT(keepers.durable_log(0), ElementsAre("second attempt"));
  });
}

TEST_F(Histories, AKeeperOfAnotherHistoryNeitherJoinsNorLeadsNorDeposes) {
  run([&](SimulatedKeepers& keepers) {
    commit_and_stop(keepers, "common");
    const Copy fork = copy_all(keepers);
    for (int epoch = 0; epoch < 5; ++epoch) commit_and_stop(keepers, "abandoned");
    const Copy abandoned = copy_all(keepers);
    put_back(keepers, fork);
    SimulatedPrimary& first = keepers.elect();
    ASSERT_OK(first.commit("kept"));
    pass(2s);

    put_back(keepers, abandoned, {2});  // It has the higher epoch, and the longer log.
    pass(2s);
    ASSERT_OK(first.commit("beside it"));
    first.crash();
    commit_and_stop(keepers, "after a failover");
    EXPECT_FALSE(keepers.is_admitted(2));
    EXPECT_THAT(keepers.durable_log(0), ElementsAre("common", "kept", "beside it", "after a failover"));

    copy_all(keepers);  // Now nobody can vouch for either history.
    EXPECT_THAT(keepers.add_primary().take_over().to_string(),
                HasSubstr("storage-2:7000 is of another history"));
  });
}

// A keeper saves how far the log is durable only now and then, so its tail may be all that tells.
TEST_F(Histories, NorDoesOneThatLostPowerBeforeItHadSavedThatItsCommitsAreDurable) {
  run([&](SimulatedKeepers& keepers) {
    commit_and_stop(keepers, "common");
    const Copy fork = copy_all(keepers);
    SimulatedPrimary& old = keepers.elect();
    ASSERT_OK(old.commit("owes 999"));
    ASSERT_OK(old.commit("and more"));
    pass(20ms);
    old.crash();
    const Copy abandoned = copy_all(keepers);
    pass(100ms);
    ASSERT_LE(keepers.survey(2).report.durable, keepers.survey(2).lineage.timelines.back().start);
    put_back(keepers, fork);
    commit_and_stop(keepers, "owes 111");

    put_back(keepers, abandoned, {2});  // It has the same epoch, and the longer log.
    commit_and_stop(keepers, "after a failover");
    EXPECT_FALSE(keepers.is_admitted(2));
    EXPECT_THAT(keepers.durable_log(0), ElementsAre("common", "owes 111", "after a failover"));
  });
}

TEST_F(Histories, NorDoesItKeepThatTailUnderALaterWriter) {
  run([&](SimulatedKeepers& keepers) {
    commit_and_stop(keepers, "common");
    const Copy fork = copy_all(keepers);
    SimulatedPrimary& old = keepers.elect();
    ASSERT_OK(old.commit("owes 999"));
    pass(20ms);
    old.crash();
    const Copy abandoned = copy_all(keepers);
    put_back(keepers, fork);
    commit_and_stop(keepers, "owes 111");
    ASSERT_OK(keepers.elect().commit("after a failover"));

    put_back(keepers, abandoned, {2});
    pass(2s);
    EXPECT_FALSE(keepers.is_admitted(2));
    EXPECT_THAT(keepers.durable_log(2), testing::Not(testing::Contains("owes 999")));
  });
}

TEST_F(Histories, APeerOfAnotherHistoryIsSentNoLogThoughItsEpochIsTheSame) {
  run([&](SimulatedKeepers& keepers) {
    const Copy restored = copy_all(keepers);
    commit_and_stop(keepers, "owes 999");
    const Ballot first = keepers.survey(0);
    put_back(keepers, restored);
    commit_and_stop(keepers, "owes 111");
    ASSERT_EQ(keepers.survey(0).history, first.history);

    const auto channel = keepers.connect(0, io::Service::log_peer);
    const Fetch fetch{first.report.adopted, first.report.durable, {}, first.report.durable, first.lineage};
    ASSERT_OK(send(*channel, fetch, io::after(1s)));
    EXPECT_EQ(must(receive<Fetched>(*channel, io::after(1s))).outcome, FetchOutcome::unknown);
  });
}

TEST_F(Histories, ACopyThatIsPutBackBesideAWriterIsNotGivenUp) {
  run([&](SimulatedKeepers& keepers) {
    commit_and_stop(keepers, "in the copy");
    const Copy copy = copy_all(keepers);
    keepers.set_checkpointing(true);
    SimulatedPrimary& old = keepers.elect();
    ASSERT_OK(old.commit_bytes(500 * KiB));
    pass(1s);
    keepers.set_checkpointing(false);
    put_back(keepers, copy);
    // It no longer has what the copy lacks, and while it stayed no standby would try.
    EXPECT_CODE(old.writer().wait_until_fenced(io::after(5s)), Code::fenced);
    pass(5s);
    old.crash();
    SimulatedPrimary& refused = keepers.add_primary();
    EXPECT_CODE(refused.take_over(), Code::unavailable);  // RL5.
    refused.crash();
    for (size_t node = 0; node < 3; ++node) keepers.node(node).trust_disk = true;
    copy_all(keepers);
    ASSERT_OK(keepers.elect().commit("after it"));
    EXPECT_THAT(keepers.durable_log(0), ElementsAre("in the copy", "after it"));
  });
}

TEST_F(Histories, OnlyAStartOfMostKeepersBeginsATimelineEvenIfTheirDisksAreTrusted) {
  run([&](SimulatedKeepers& keepers) {
    commit_and_stop(keepers, "first");
    const Lineage lineage = keepers.survey(0).lineage;
    keepers.restart(2);
    commit_and_stop(keepers, "failover");
    EXPECT_EQ(keepers.survey(0).lineage, lineage);
    for (size_t node = 0; node < 3; ++node) keepers.node(node).trust_disk = true;
    copy_all(keepers);
    commit_and_stop(keepers, "restart");
    EXPECT_NE(keepers.survey(0).lineage.current(), lineage.current());
  });
}

}  // namespace
}  // namespace spillway::log
