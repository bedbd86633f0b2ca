#include "sql/feed/replication_slots.h"

#include "base/testing/status_matchers.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

TEST(ReplicationSlots, TheEndOfAnOldCopyIsRecordedBeforeTheFeedGrowsThoughTheFirstAttemptFails) {
  with_engine([](TestEngine& engine) {
    TestSession(engine).must("CREATE TABLE t (id int); CREATE PUBLICATION p FOR TABLE t");
    TestSession(engine).must("SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
    const std::string key = FeedRecord::key();
    Transaction transaction(*engine.database());
    const auto begin_and_read = [&] {
      std::string bytes;
      CHECK_OK(transaction.begin({.isolation = Isolation::read_committed}));
      CHECK(must(transaction.get(first_tree, key, bytes)));
      return FeedRecord::decode(bytes);
    };
    FeedRecord copy = begin_and_read();
    copy.timeline = log::TimelineId{2};
    ASSERT_OK(transaction.put(first_tree, key, copy.encode()));
    ASSERT_OK(transaction.commit());

    log::Tail& tail = engine.database().storage().tail();
    tail.set_space_limit({.refuse_from = tail.end(), .cause = "the archive is full"});
    engine.reopen();
    tail.set_space_limit({});
    TestSession(engine).must("INSERT INTO t VALUES (1)");
    EXPECT_EQ(begin_and_read().slots.front().furthest_sent, copy.end);
  });
}

// RP9. Writers go on while the snapshot is taken, so commits are under way and not yet durable.
TEST(ReplicationSlots, TheirPositionsRiseWithTheRowsThatASnapshotShows) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must("CREATE TABLE t (id int); CREATE PUBLICATION p FOR TABLE t");
    sql.must("SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
    const auto look = [&] {
      const std::string row =
          sql("SELECT count(*), pg_wal_lsn_diff(pg_current_wal_lsn(), (SELECT confirmed_flush_lsn FROM "
              "pg_replication_slots)) FROM t");
      return std::pair(std::stoi(row), std::stoi(row.substr(row.find('|') + 1)));
    };
    EXPECT_EQ(look(), std::pair(0, 0));
    sql.must("INSERT INTO t VALUES (1)");
    const int bytes_of_one = look().second;
    ASSERT_GT(bytes_of_one, 0);

    constexpr int writers = 4;
    constexpr int commits_of_each = 50;
    io::TaskGroup tasks(engine.environment());
    for (int writer = 0; writer < writers; ++writer) {
      tasks.spawn(
          [&] {
            TestSession own(engine);
            for (int commit = 0; commit < commits_of_each; ++commit) own.must("INSERT INTO t VALUES (1)");
          },
          io::StackSize::large);
    }
    for (int rows = 0; rows <= writers * commits_of_each;
         io::sleep_for(std::chrono::microseconds(50)).ignore()) {
      const auto [shown, lag] = look();
      EXPECT_EQ(lag, shown * bytes_of_one);
      rows = shown;
    }
    tasks.join();
  });
}

}  // namespace
}  // namespace spillway::sql
