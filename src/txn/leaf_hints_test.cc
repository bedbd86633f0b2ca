#include <gtest/gtest.h>

#include "base/page_reads.h"
#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"
#include "txn/testing/test_database.h"

namespace spillway::txn {
namespace {

std::string key_of(int row) { return fmt::format("{:06}", row); }

// Three rows fill a leaf.
void put_rows(Database& database, int first, int end, int step) {
  Transaction loader(database);
  ASSERT_OK(loader.begin());
  for (int row = first; row < end; row += step) {
    ASSERT_OK(loader.put(first_tree, key_of(row), key_of(row) + std::string(4000, 'v')));
  }
  ASSERT_OK(loader.commit());
}

TEST(LeafHints, ARowThatWasPrefetchedIsReadWithoutAnotherDescent) {
  io::Simulation simulation(1);
  simulation.run([&] {
    TestDatabase database(simulation.environment());
    put_rows(*database, 0, 100, 1);
    Transaction transaction(*database);
    transaction.prefetch(first_tree, key_of(20));
    transaction.prefetch(first_tree, key_of(70));
    ASSERT_OK(transaction.begin({.isolation = Isolation::read_committed}));

    std::string value;
    const PageReads before = PageReads::current();
    EXPECT_TRUE(must(transaction.get(first_tree, key_of(20), value)));
    EXPECT_TRUE(must(transaction.get_for_update(first_tree, key_of(70), value)));
    EXPECT_EQ(PageReads::current().since(before).local_hits, 2);
  });
}

TEST(LeafHints, RowsThatWereFetchedTogetherNeedNoDescentInAnyOrderAndHoweverOften) {
  io::Simulation simulation(1);
  simulation.run([&] {
    TestDatabase database(simulation.environment());
    put_rows(*database, 0, 100, 1);
    Transaction transaction(*database);
    ASSERT_OK(transaction.begin({.isolation = Isolation::read_committed}));
    const std::array keys{key_of(20), key_of(50), key_of(70)};
    transaction.fetch({{{first_tree, keys[0]}, {first_tree, keys[1]}, {first_tree, keys[2]}}});

    std::string value;
    const PageReads before = PageReads::current();
    for (const size_t i : {2, 0, 0, 1}) EXPECT_TRUE(must(transaction.get(first_tree, keys[i], value)));
    EXPECT_EQ(PageReads::current().since(before).local_hits, 4);
  });
}

// Reads the row in a transaction of its own, and gives how many pages that took.
uint64_t pages_to_read(Transaction& transaction, int row) {
  CHECK_OK(transaction.begin({.isolation = Isolation::read_committed}));
  std::string value;
  const PageReads before = PageReads::current();
  EXPECT_TRUE(must(transaction.get_for_update(first_tree, key_of(row), value)));
  const uint64_t pages = PageReads::current().since(before).local_hits;
  EXPECT_TRUE(value.starts_with(key_of(row)));
  CHECK_OK(transaction.commit());
  return pages;
}

TEST(LeafHints, TransactionsThatWereFetchedTogetherNeedNoDescent) {
  io::Simulation simulation(1);
  simulation.run([&] {
    TestDatabase database(simulation.environment());
    put_rows(*database, 0, 100, 1);
    Transaction transaction(*database);
    for (const int row : {20, 50, 70, 90}) transaction.prefetch(first_tree, key_of(row));

    EXPECT_EQ(pages_to_read(transaction, 20), 1);
    ASSERT_OK(transaction.begin());
    transaction.rollback();
    EXPECT_EQ(pages_to_read(transaction, 70), 1);
    EXPECT_EQ(pages_to_read(transaction, 90), 1);
  });
}

TEST(LeafHints, ThoseThatWerePassedOverOrAreUnwantedOrOldAreForgotten) {
  io::Simulation simulation(1);
  simulation.run([&] {
    TestDatabase database(simulation.environment());
    put_rows(*database, 0, 100, 1);
    Transaction transaction(*database);
    for (const int row : {20, 50, 70}) transaction.prefetch(first_tree, key_of(row));

    EXPECT_EQ(pages_to_read(transaction, 50), 1);
    EXPECT_GT(pages_to_read(transaction, 20), 1);
    EXPECT_GT(pages_to_read(transaction, 70), 1);

    transaction.prefetch(first_tree, key_of(90));
    ASSERT_OK(io::sleep_for(std::chrono::seconds(2)));
    EXPECT_GT(pages_to_read(transaction, 90), 1);
  });
}

TEST(LeafHints, ALaterTransactionFindsItsRowAlthoughAnEarlierOneHasReplacedTheTree) {
  io::Simulation simulation(1);
  simulation.run([&] {
    TestDatabase database(simulation.environment());
    put_rows(*database, 0, 100, 1);
    Transaction transaction(*database);
    for (const int row : {20, 51, 70}) transaction.prefetch(first_tree, key_of(row));
    ASSERT_OK(transaction.begin());
    ASSERT_OK(transaction.truncate_tree(first_tree));
    ASSERT_OK(transaction.commit());
    put_rows(*database, 0, 100, 10);

    pages_to_read(transaction, 20);
    ASSERT_OK(transaction.begin());
    std::string value;
    EXPECT_FALSE(must(transaction.get_for_update(first_tree, key_of(51), value)));
    transaction.rollback();
    pages_to_read(transaction, 70);
  });
}

TEST(LeafHints, ARowIsFoundAfterASplitHasMovedItOrItsTreeHasBeenReplaced) {
  io::Simulation simulation(1);
  simulation.run([&] {
    TestDatabase database(simulation.environment());
    put_rows(*database, 0, 1000, 50);
    Transaction transaction(*database);
    std::string value;
    for (const bool replaces_tree : {false, true}) {
      for (int row = 0; row < 1000; row += 25) transaction.prefetch(first_tree, key_of(row));
      if (replaces_tree) {
        Transaction truncation(*database);
        ASSERT_OK(truncation.begin());
        ASSERT_OK(truncation.truncate_tree(first_tree));
        ASSERT_OK(truncation.commit());
      }
      put_rows(*database, 0, 1000, replaces_tree ? 50 : 5);

      ASSERT_OK(transaction.begin({.isolation = Isolation::read_committed}));
      for (int row = 0; row < 1000; row += 25) {
        const bool exists = !replaces_tree || row % 50 == 0;
        ASSERT_EQ(must(transaction.get_for_update(first_tree, key_of(row), value)), exists) << row;
        EXPECT_TRUE(!exists || value.starts_with(key_of(row))) << row;
      }
      transaction.rollback();
    }
  });
}

}  // namespace
}  // namespace spillway::txn
