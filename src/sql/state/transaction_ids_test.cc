#include "sql/state/transaction_ids.h"

#include "base/testing/status_matchers.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

// A transaction that has an id, in a database whose segments have four.
struct WithId {
  WithId(Database& database, TransactionIds& ids) : transaction(database), own(ids), id(own.assign()) {
    EXPECT_TRUE(transaction.begin().ok());
  }

  int64_t commit() {
    own.store(transaction);
    EXPECT_TRUE(transaction.commit().ok());
    return id;
  }

  Transaction transaction;
  OwnTransactionId own;
  const int64_t id;
};

TEST(TransactionIds, OldFatesAreForgottenButNotWhileAnOlderTransactionRuns) {
  with_engine([](TestEngine& engine) {
    Database& database = *engine.database();
    TransactionIds ids(/*segment_ids=*/4, /*most_recent_commits=*/8);
    ids.open(database);
    Transaction asker(database);
    ASSERT_OK(asker.begin({.isolation = Isolation::snapshot}));
    WithId slow(database, ids);
    const int64_t early = WithId(database, ids).commit();
    const View old_view = must(asker.view());
    for (int i = 0; i < 100; ++i) WithId(database, ids).commit();
    EXPECT_EQ(ids.fate_of(early, asker), Fate::committed);
    EXPECT_EQ(ids.fate_of(slow.id, asker), Fate::running);
    EXPECT_THROW(ids.snapshot_for(old_view, 0), SqlError);

    slow.commit();
    const int64_t failed = WithId(database, ids).id;
    const int64_t late = WithId(database, ids).commit();
    TransactionIds successor(/*segment_ids=*/4);
    successor.open(database);
    EXPECT_EQ(successor.fate_of(early, asker), Fate::forgotten);
    EXPECT_EQ(successor.fate_of(failed, asker), Fate::rolled_back);
    EXPECT_EQ(successor.fate_of(late, asker), Fate::committed);
    EXPECT_GT(WithId(database, successor).commit(), late);
  });
}

}  // namespace
}  // namespace spillway::sql
