#include "sql/catalog/seal.h"

#include <gtest/gtest.h>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"
#include "txn/api/database_parts.h"
#include "txn/testing/test_database.h"

namespace spillway::sql {
namespace {

constexpr Bytes key = "uclerk";

// One sealed row has been committed.
class Seals : public testing::Test {
 protected:
  template <typename Story>
  void run(Story story) {
    simulation_.run([&] {
      database_.emplace(simulation_.environment());
      commit_put("first");
      story();
      database_.reset();
    });
  }

  Transaction begin(Isolation isolation = Isolation::read_committed) {
    Transaction transaction(**database_);
    CHECK_OK(transaction.begin({.isolation = isolation}));
    return transaction;
  }
  void commit_put(Bytes value) {
    Transaction transaction = begin();
    CHECK_OK(seal_.put(transaction, key, value));
    CHECK_OK(transaction.commit());
  }
  void raise_floors() { seal_.raise_floors(**database_); }

  // As a successor reads it, who has heard all that this primary knows.
  std::string inherited_value(const log::Lineage& lineage = {}) {
    Transaction transaction = begin();
    std::string value;
    const Seal successor(credentials_, lineage, seal_.exchange_memory({}));
    return must(successor.get_latest(transaction, key, value)) ? value : "absent";
  }

  // What a storage node can read and write.
  using Rows = std::map<std::string, std::string>;
  Rows stored_rows() {
    Transaction transaction = begin();
    Rows rows;
    for (Cursor cursor = must(transaction.scan(first_tree)); must(cursor.next());)
      rows.emplace(cursor.key(), cursor.value());
    return rows;
  }
  void store_rows(const Rows& rows) {
    Transaction transaction = begin();
    for (const auto& [name, value] : rows) CHECK_OK(transaction.put(first_tree, name, value));
    CHECK_OK(transaction.commit());
  }

  io::Simulation simulation_{1};
  const io::Credentials credentials_{io::Keyring::derive("a master secret", io::Principal::database)};
  Seal seal_{credentials_, {}, {}};
  std::optional<txn::TestDatabase> database_;
};

TEST_F(Seals, ARowThatWasReplacedNoLongerCountsEvenIfTheSameValueIsWrittenAgain) {
  run([&] {
    const Rows old = stored_rows();
    commit_put("second");
    commit_put("first");
    raise_floors();
    EXPECT_EQ(inherited_value(), "first");
    store_rows(old);
    EXPECT_EQ(inherited_value(), "absent");
    Transaction transaction = begin();
    std::string value;
    EXPECT_FALSE(must(seal_.get_latest(transaction, key, value)));
    EXPECT_FALSE(must(seal_.get_for_update(transaction, key, value)));
  });
}

TEST_F(Seals, AFloorWaitsForItsTransactionAndStaysIfThatRollsBack) {
  run([&] {
    const Rows old = stored_rows();
    for (const bool commits : {false, true}) {
      Transaction dropping = begin();
      ASSERT_OK(seal_.erase(dropping, key));
      raise_floors();
      if (commits) ASSERT_OK(dropping.commit());
      dropping.rollback();
      raise_floors();
      store_rows(old);
      EXPECT_EQ(inherited_value(), commits ? "absent" : "first");
    }
  });
}

TEST_F(Seals, ACommitThatACrashTakesBackRaisesNoFloor) {
  run([&] {
    database_->storage().pause();
    {
      Transaction dropping(**database_, Confirmation::deferred);
      ASSERT_OK(dropping.begin());
      ASSERT_OK(seal_.erase(dropping, key));
      ASSERT_OK(dropping.commit());
    }
    raise_floors();
    database_->crash();
    database_->recover();
    EXPECT_EQ(inherited_value(), "first");
  });
}

TEST_F(Seals, AnOldSnapshotStillListsARowThatHasBeenReplacedSince) {
  run([&] {
    Transaction listing = begin(Isolation::snapshot);
    const View view = must(listing.view());
    commit_put("second");
    raise_floors();
    EXPECT_TRUE(must(seal_.counts(view, key, "first")));
  });
}

TEST_F(Seals, ANewRowCountsThoughTheFloorWasSetByAClockThatIsAhead) {
  run([&] {
    SealMemory floors;
    floors.raise(key, {SealStamp{UINT64_MAX / 2}});
    seal_.exchange_memory(floors);
    commit_put("second");
    EXPECT_EQ(inherited_value(), "second");
  });
}

TEST_F(Seals, AFloorSaysNothingAboutALogThatHasAbandonedIt) {
  run([&] {
    const Rows old = stored_rows();
    const Lsn copied = txn::DatabaseParts::durable_end_of(**database_);
    commit_put("second");
    raise_floors();
    const Lsn stopped = txn::DatabaseParts::durable_end_of(**database_);
    store_rows(old);
    EXPECT_EQ(inherited_value(log::Lineage().continued(copied, log::TimelineId{1}, false)), "first");
    EXPECT_EQ(inherited_value(log::Lineage().continued(stopped, log::TimelineId{1}, false)), "absent");
  });
}

TEST(SealMemory, RowsAreAdoptedFromTheSealsThatTheyBoreInThisHistory) {
  using Names = std::set<std::string>;
  const auto leaving_at = [](uint64_t end) {
    return log::Lineage().continued(Lsn{end}, log::TimelineId{1}, false);
  };
  SealMemory memory{.sealings = {{Lsn{10}, {}, "", "a"}, {Lsn{30}, {}, "a", "c"}}};
  EXPECT_EQ(memory.former_seals(leaving_at(30), "c"), Names());
  EXPECT_EQ(memory.former_seals(leaving_at(30), "a"), Names{"c"});
  EXPECT_EQ(memory.former_seals(leaving_at(29), "c"), Names{"a"});
  EXPECT_EQ(memory.former_seals(leaving_at(9), "c"), Names{""});
  memory.merge({.sealings = {{Lsn{20}, {}, "a", "b"}}});
  EXPECT_EQ(memory.former_seals(leaving_at(30), "c"), Names{"b"});

  const log::Lineage forgetful{.timelines = {{log::TimelineId{1}, Lsn{30}}}};
  EXPECT_EQ(memory.former_seals(forgetful, "c"), Names{"b"});
}

TEST(SealMemory, TheHighestAreKept) {
  SealMemory floors;
  for (uint64_t stamp = 1; stamp <= SealMemory::max_keys + 1; ++stamp)
    floors.raise(std::to_string(stamp), {SealStamp{stamp}});
  floors.raise("2", {SealStamp{1}});
  EXPECT_EQ(floors.floor_of("1").stamp, SealStamp{});
  EXPECT_EQ(floors.floor_of("2").stamp, SealStamp{2});
}

}  // namespace
}  // namespace spillway::sql
