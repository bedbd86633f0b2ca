#include "sql/catalog/seal.h"

#include <gtest/gtest.h>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"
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
  std::string inherited_value() {
    Transaction transaction = begin();
    std::string value;
    const Seal successor(credentials_, seal_.exchange_floors({}));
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
  Seal seal_{credentials_, {}};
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
    SealFloors floors;
    floors.raise(key, SealStamp{UINT64_MAX / 2});
    seal_.exchange_floors(floors);
    commit_put("second");
    EXPECT_EQ(inherited_value(), "second");
  });
}

TEST(SealFloors, TheHighestAreKept) {
  SealFloors floors;
  for (uint64_t stamp = 1; stamp <= SealFloors::max_keys + 1; ++stamp)
    floors.raise(std::to_string(stamp), SealStamp{stamp});
  floors.raise("2", SealStamp{1});
  EXPECT_EQ(floors.of("1"), SealStamp{});
  EXPECT_EQ(floors.of("2"), SealStamp{2});
}

}  // namespace
}  // namespace spillway::sql
