// A keeper short of space, one that follows the wrong writer, and one that is given bad input.
#include <gmock/gmock.h>

#include <numeric>

#include "base/checksum.h"
#include "log/testing/keeper_story.h"
#include "log/wire.h"

namespace spillway::log {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

using Space = KeeperStory;
using BadInput = KeeperStory;

TEST_F(Space, IsFreedOnlyWhenAMajorityHasCheckpointed) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    keepers.node(0).checkpoints = true;
    ASSERT_OK(primary.commit_bytes(500 * KiB));
    pass(1s);
    EXPECT_EQ(keepers.survey(0).report.start, Lsn{0});
    keepers.node(1).checkpoints = true;
    pass(1s);
    EXPECT_GT(keepers.survey(0).report.start, Lsn{400 * KiB});
    EXPECT_EQ(keepers.survey(2).report.start, Lsn{0});  // Its own page store still needs it.
  });
}

TEST_F(Space, IsKeptForALaggardWhileThereIsPlenty) {
  run([&](SimulatedKeepers& keepers) {
    keepers.set_checkpointing(true);
    SimulatedPrimary& primary = keepers.elect();
    keepers.crash(2);
    ASSERT_OK(primary.commit_bytes(500'000));
    pass(1s);
    keepers.start(2);
    EXPECT_EQ(keepers.durable_log(2).size(), 500);
  });
}

TEST_F(Space, RunningOutSlowsCommitsThenRefusesThemAndStillAllowsAFailover) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& first = keepers.elect();
    std::vector<io::Duration> waits;
    Status status;
    while (status.ok()) {
      const io::Instant began = io::now();
      status = first.commit_bytes(1000);
      waits.push_back(io::now() - began);
    }
    EXPECT_THAT(status.to_string(), HasSubstr("the log is at its limit"));
    const auto sum = [](auto from, auto until) { return std::accumulate(from, until, io::Duration()); };
    EXPECT_GT(sum(waits.end() - 51, waits.end() - 1), 5 * sum(waits.begin(), waits.begin() + 50));
    const auto first_slowed = std::ranges::find_if(waits, [](io::Duration wait) { return wait > 2ms; });
    EXPECT_GT(first_slowed - waits.begin(), 700);
    EXPECT_LT(sum(first_slowed, waits.end()), 5s);

    first.crash();
    SimulatedPrimary& second = keepers.elect();
    EXPECT_OK(second.confirm_read());
    keepers.set_checkpointing(true);
    EXPECT_OK(second.commit_bytes(100 * KiB));
  });
}

TEST_F(Space, OnAFullDiskRefusesCommitsUntilThereIsRoom) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    for (const size_t node : {0, 1}) {
      io::SimulatedDisk& disk = keepers.node(node).machine.disk();
      disk.set_capacity(disk.used_bytes());
    }
    EXPECT_CODE(primary.commit_bytes(500 * KiB), Code::disk_full);
    EXPECT_OK(primary.confirm_read());
    keepers.node(0).machine.disk().set_capacity(GiB);
    pass(2 * Timing().heartbeat);  // One for the keeper to try again, and one for the writer to hear of it.
    EXPECT_OK(primary.commit_bytes(100 * KiB));
  });
}

TEST_F(Space, ThatEvenAnOverwriteLacksIsWaitedFor) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    ASSERT_OK(primary.commit("before"));
    io::SimulatedDisk& disk = keepers.node(0).machine.disk();
    disk.set_copies_on_write(true);
    disk.set_capacity(disk.used_bytes());
    ASSERT_OK(primary.commit("meanwhile"));
    pass(3s);
    disk.set_capacity(GiB);
    pass(1s);
    keepers.crash(1);
    EXPECT_OK(primary.commit("after"));
  });
}

TEST_F(BadInput, IsRefusedWithAReasonAndChangesNothing) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    ASSERT_OK(primary.commit("before"));
    pass(10ms);
    const Ballot state = keepers.survey(0);
    const Elected elected{state.promised_to, state.history, state.membership, keepers.node(0).address,
                          state.lineage};
    const auto refusal_of = [&](const io::Message& message) {
      const auto channel = keepers.connect(0);
      CHECK_OK(send(*channel, elected, io::after(1s)));
      CHECK_OK(channel->send(message, io::after(1s)));
      for (;;) {
        const Result<Report> answer = receive<Report>(*channel, io::after(1s));
        if (!answer.ok()) return answer.status().to_string();
      }
    };
    const auto refusal_of_append = [&](Lsn start, Bytes groups) {
      return refusal_of(
          {io::type_of(Append::kind), encode_fields(Append{.epoch = Epoch{1}, .start = start}), groups});
    };
    const Lsn end = state.report.synced;
    const std::string group = group_of("forged");
    std::string flipped = group;
    flipped.back() ^= 1;
    std::string without_records = group;
    without_records[sizeof(page::GroupHeader) + sizeof(page::ShortHeader) - 1] = '\xc0';  // Kind 6.
    store(without_records.data(), crc32c(Bytes(without_records).substr(sizeof(uint32_t))));

    EXPECT_THAT(refusal_of({999, "?"}), HasSubstr("unexpected log message"));
    EXPECT_THAT(refusal_of({io::type_of(Vote::kind), "short"}), HasSubstr("malformed"));
    EXPECT_THAT(refusal_of({io::type_of(Vote::kind), encode_fields(Vote{Epoch{UINT64_MAX}})}),
                HasSubstr("malformed"));
    EXPECT_THAT(refusal_of({io::type_of(Elected::kind), encode_fields(Elected())}),
                HasSubstr("needs an epoch"));
    EXPECT_THAT(refusal_of_append(end, Bytes(group).substr(0, 20)), HasSubstr("inside a group"));
    EXPECT_THAT(refusal_of_append(end, flipped), HasSubstr("checksum"));
    EXPECT_THAT(refusal_of_append(end, without_records), HasSubstr("malformed"));
    EXPECT_THAT(refusal_of_append(end + 8, group), HasSubstr("the log ends at"));
    EXPECT_THAT(refusal_of_append(Lsn{raw(end) - 8}, group), HasSubstr("inside one of these groups"));

    ASSERT_OK(primary.commit("after"));
    EXPECT_THAT(keepers.durable_log(0), ElementsAre("before", "after"));
  });
}

TEST_F(BadInput, ADirectoryOfAnotherClusterOrVersionIsLeftAlone) {
  run([&](SimulatedKeepers& keepers) {
    ASSERT_OK(keepers.elect().commit("paid"));
    keepers.crash(0);
    io::Machine& machine = keepers.node(0).machine;
    machine.restart();
    const auto open = [&](const KeeperOptions& options) {
      return machine.run([&] { return Keeper::open(machine, options).status().to_string(); });
    };
    KeeperOptions foreign = keepers.keeper_options();
    foreign.cluster = ClusterId{8};
    EXPECT_THAT(open(foreign), HasSubstr("belongs to cluster 0000000000000007"));
    EXPECT_CODE(Keeper::create(machine, foreign, {{"a", 1}}), Code::already_exists);

    const std::string control = must(machine.disk().read_file("/log/control"));
    std::string from_the_future = control;
    store<uint32_t>(&from_the_future[4], 99);
    store(from_the_future.data(),
          crc32c(Bytes(from_the_future).substr(4, 36 + load<uint64_t>(&control[32]))));
    ASSERT_OK(machine.disk().replace_file("/log/control", from_the_future));
    EXPECT_THAT(open(keepers.keeper_options()), HasSubstr("format version 99"));

    ASSERT_OK(machine.disk().replace_file("/log/control", control));
    keepers.start(0);
    EXPECT_EQ(keepers.survey(0).report.standing, Standing::restarted);
  });
}

TEST_F(BadInput, OneDamagedCopyOfTheControlFileLosesNothingAndTwoAreALostDisk) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    ASSERT_OK(primary.commit("paid"));
    keepers.cut(primary, {0});
    const auto restart_with_damage_at = [&](std::initializer_list<uint64_t> offsets) {
      keepers.crash(0);
      for (const uint64_t offset : offsets) keepers.node(0).machine.disk().flip_bits("/log/control", offset);
      keepers.start(0);
      return keepers.survey(0).report;
    };
    EXPECT_EQ(restart_with_damage_at({50}).promised, Epoch{1});
    EXPECT_EQ(restart_with_damage_at({32 * KiB + 50}).promised, Epoch{1});
    keepers.node(0).fed.clear();
    EXPECT_EQ(restart_with_damage_at({50, 32 * KiB + 50}).standing, Standing::incomplete);
    network().heal();
    EXPECT_THAT(keepers.durable_log(0), ElementsAre("paid"));
  });
}

TEST_F(BadInput, SegmentsThatOutliveTheirControlFileStillCountTowardTheLimit) {
  run([&](SimulatedKeepers& keepers) {
    SimulatedPrimary& primary = keepers.elect();
    keepers.set_checkpointing(true);
    ASSERT_OK(primary.commit_bytes(512 * KiB));
    keepers.set_checkpointing(false);
    EXPECT_CODE(primary.commit_bytes(2 * MiB), Code::overloaded);
    io::SimulatedDisk& disk = keepers.node(0).machine.disk();
    const size_t files_of_a_full_log = disk.paths().size();

    keepers.cut(primary, {0});
    keepers.crash(0);
    for (const uint64_t offset : {uint64_t{50}, 32 * KiB + 50}) disk.flip_bits("/log/control", offset);
    keepers.start(0);
    pass(1s);
    EXPECT_EQ(disk.paths().size(), files_of_a_full_log);
  });
}

}  // namespace
}  // namespace spillway::log
