#include "sql/feed/replication_slots.h"

#include "base/testing/status_matchers.h"
#include "sql/catalog/records.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

TEST(ReplicationSlots, TheEndOfAnOldCopyIsRecordedBeforeTheFeedGrowsThoughTheFirstAttemptFails) {
  with_engine([](TestEngine& engine) {
    TestSession(engine).must("CREATE TABLE t (id int); CREATE PUBLICATION p FOR TABLE t");
    TestSession(engine).must("SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
    const std::string key = record_key(RecordKind::replication_slots, {});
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

}  // namespace
}  // namespace spillway::sql
