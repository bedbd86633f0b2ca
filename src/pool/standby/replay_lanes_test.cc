#include "pool/standby/replay_lanes.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "io/tasks/sync.h"
#include "io/testing/any_environment.h"
#include "page/group_builder.h"

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;
using io::name_of_world;
using io::World;

TEST_IN_BOTH_WORLDS(Lanes);

constexpr Lsn log_start{4096};
constexpr size_t lane_test_pages = 64;

// The pages take turns.
std::string groups_of(size_t bytes) {
  std::string groups;
  for (uint64_t number = 0; groups.size() < bytes; ++number) {
    page::GroupBuilder redo;
    redo.begin_format(PageId{number % lane_test_pages}, {});
    redo.add_entry({"key", std::string(1000, 'x')});
    groups += redo.finish();
  }
  return groups;
}

Status hand_over(ReplayLanes& lanes, Bytes groups) {
  while (!groups.empty()) {
    ASSIGN_OR_RETURN(const Bytes step, lanes.begin_step(groups));
    page::RecordReader reader(step, lanes.end());
    while (const std::optional<page::Record> record = reader.next()) lanes.add(*record);
    groups.remove_prefix(step.size());
    lanes.end_step();
  }
  return {};
}

TEST_P(Lanes, OthersGoOnWhileOneIsHeldUpButOnlyForAQuarterOfTheTail) {
  run([](io::Environment& environment) {
    log::FollowedTail tail(log_start, 4 * MiB);
    std::array<std::atomic<Lsn>, lane_test_pages> versions{};
    std::atomic<size_t> applied = 0;
    io::Event released;
    ReplayLanes lanes(environment, tail, [&](std::span<const page::Record> records) -> Status {
      for (const page::Record& record : records) {
        if (record.page == PageId{0}) RETURN_IF_ERROR(released.wait(io::after(60s)));
        EXPECT_LT(versions[raw(record.page)].exchange(record.lsn), record.lsn);  // LN1.
        EXPECT_GE(record.lsn, tail.durable());                                   // LN2.
        EXPECT_LT(record.lsn, tail.durable() + MiB);                             // LN3.
        ++applied;
      }
      return {};
    });
    const std::string large = groups_of(6 * MiB);
    const std::string small = groups_of(20 * KiB);
    io::TaskGroup parser(environment);
    parser.spawn([&] {
      for (const Bytes groups : {large, small, large, small, small}) EXPECT_OK(hand_over(lanes, groups));
      lanes.finish();
    });
    while (versions[4].load() < log_start + 900 * KiB) ASSERT_OK(io::sleep_for(1ms));
    EXPECT_EQ(tail.durable(), log_start);

    released.set();
    parser.join();
    const size_t bytes = 2 * large.size() + 3 * small.size();
    EXPECT_EQ(tail.durable(), log_start + bytes);
    EXPECT_EQ(applied, bytes / groups_of(1).size());
  });
}

// LN4.
TEST_P(Lanes, NothingCountsAsAppliedFromAFailureOn) {
  run([](io::Environment& environment) {
    log::FollowedTail tail(log_start, 4 * MiB);
    const Lsn bad_from = log_start + 2 * MiB;
    ReplayLanes lanes(environment, tail, [&](std::span<const page::Record> records) {
      const auto is_bad = [&](const page::Record& record) {
        return record.page == PageId{0} && record.lsn > bad_from;
      };
      return std::ranges::any_of(records, is_bad) ? Status(Code::corrupt, "it does not follow") : Status();
    });
    EXPECT_CODE(hand_over(lanes, groups_of(6 * MiB)), Code::corrupt);
    lanes.finish();
    EXPECT_LT(tail.durable(), bad_from + 70 * KiB);
  });
}

}  // namespace
}  // namespace spillway::pool
