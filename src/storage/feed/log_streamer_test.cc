#include "storage/feed/log_streamer.h"

#include "storage/common/redo_source.h"
#include "storage/testing/store_story.h"

namespace spillway::storage {
namespace {

NodeOptions with_a_long_log() {
  NodeOptions options = SimulatedFleet::small_options();
  options.log_limit_bytes = 256 * MiB;
  options.store_buffer_bytes = 64 * MiB;
  return options;
}

// Returns its groups, which begin at the former end of the log.
std::string write_a_long_log(SimulatedFleet& fleet) {
  log::Tail& tail = fleet.writer().tail();
  std::string groups;
  for (uint64_t page = 0; groups.size() < 12 * MiB; ++page) {
    Result<log::Tail::Reservation> room = tail.reserve(3 * page::page_bytes, io::after(10s));
    CHECK_OK(room.status());
    fleet.model().skip_to(tail.end());
    const std::string group = fleet.model().format(PageId{page}, 100);
    tail.append(*room, group);
    groups += group;
  }
  CHECK_OK(tail.wait_durable(tail.end(), io::after(10s)));
  return groups;
}

size_t count_records(const RedoBatch& batch) {
  size_t count = 0;
  CHECK_OK(batch.for_each_record([&](const page::Record&) {
    ++count;
    return Status();
  }));
  return count;
}

// LS2.
TEST(Streams, BringAFollowerThatIsBehindTheLogWithoutBeingAskedAgain) {
  with_fleet(
      [](io::Simulation& simulation, SimulatedFleet& fleet) {
        const Lsn start = fleet.writer().tail().end();
        const size_t records = count_records({.start = start, .bytes = write_a_long_log(fleet)});
        const Lsn end = fleet.model().end();
        KeeperLink link(simulation.environment(), fleet.options(0).cluster, fleet.address(0));
        for (const bool wants_groups : {true, false}) {
          size_t received = 0;
          size_t requests = 0;
          for (RedoBatch batch{.end = start, .is_excerpt = !wants_groups}; batch.end < end;) {
            requests += !link.is_streaming();
            batch.start = batch.end;
            if (wants_groups) {
              const Result<LogReply> reply = link.fetch_log({batch.start}, io::after(1s));
              ASSERT_OK(reply.status());
              batch.bytes = reply->groups;
              batch.end += reply->groups.size();
            } else {
              const Result<RedoReply> reply = link.fetch_redo({batch.start, ShardSet::all()}, io::after(1s));
              ASSERT_OK(reply.status());
              batch.bytes = reply->excerpt;
              batch.end = reply->end;
            }
            received += count_records(batch);
          }
          EXPECT_EQ(received, records);
          EXPECT_LE(requests, 2);  // The keeper may learn late that the last groups are durable.
        }
      },
      with_a_long_log());
}

TEST(Streams, EndWhenTheFollowerAsksForSomethingElse) {
  with_fleet(
      [](io::Simulation& simulation, SimulatedFleet& fleet) {
        const Lsn start = fleet.writer().tail().end();
        write_a_long_log(fleet);
        KeeperLink link(simulation.environment(), fleet.options(0).cluster, fleet.address(0));
        const Result<RedoReply> first = link.fetch_redo({start, ShardSet()}, io::after(1s));
        ASSERT_TRUE(first.ok() && first->has_more && first->excerpt.empty());
        const Result<RedoReply> with_new_shards =
            link.fetch_redo({first->end, ShardSet::all()}, io::after(1s));
        ASSERT_TRUE(with_new_shards.ok() && with_new_shards->has_more);
        EXPECT_FALSE(with_new_shards->excerpt.empty());
        EXPECT_OK(link.describe(io::after(1s)).status());
      },
      with_a_long_log());
}

// G4.
TEST(Streams, ComeFromTheKeeperInAStoresZoneWhileThatDelivers) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    for (size_t keeper = 0; keeper < SimulatedFleet::keeper_count; ++keeper) {
      fleet.stop(keeper);
      fleet.options(keeper).zone = fmt::format("zone-{}", keeper);
      ASSERT_OK(fleet.start(keeper));
    }
    const size_t store = fleet.add_stopped_store();
    fleet.options(store).zone = "zone-1";
    ASSERT_OK(fleet.start(store));
    ASSERT_TRUE(fleet.settle_on(4));
    const auto sent_by = [&](size_t keeper) {
      return metric_of(fleet.node(keeper), "relay_covered_bytes_total");
    };
    ASSERT_OK(fleet.write(4000));
    const double from_others = sent_by(0) + sent_by(2);
    ASSERT_OK(fleet.write(8000));
    EXPECT_EQ(sent_by(0) + sent_by(2), from_others);

    fleet.machine(1).pause();
    ASSERT_OK(fleet.write(2000));
    pass(1s);
    EXPECT_GE(fleet.node(store).store_figures().applied, fleet.model().end());
  });
}

}  // namespace
}  // namespace spillway::storage
