#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

class CommitBatches : public Story {
 protected:
  // Each client fetches its row and then works. All are ready in one turn, in this order.
  void together(const std::vector<std::string>& keys, const std::function<void(Client&, Bytes key)>& work) {
    io::TaskGroup clients(machine());
    for (const std::string& key : keys) {
      clients.spawn([&] {
        Client own = client(Confirmation::deferred);
        own.fetch({{{first_tree, key}}});
        work(own.start(), key);
        EXPECT_OK(own.confirm());
      });
    }
    clients.join();
  }

  static void add_a_mark(Client& client, Bytes key) {
    std::string marks;
    ASSERT_TRUE(must(client.get_for_update(first_tree, key, marks)));
    ASSERT_OK(client.put(first_tree, key, marks + "+"));
    ASSERT_OK(client.commit());
  }
};

TEST_F(CommitBatches, TransactionsThatFetchTogetherCommitTogether) {
  tell([&] {
    commit_rows({{"a", ""}, {"b", ""}, {"c", ""}});
    const double batches_before = database().metric("commit_batches_total");
    together({"a", "b", "c"}, add_a_mark);
    EXPECT_EQ(database().metric("commit_batches_total"), batches_before + 1);
    database().crash();
    database().recover();
    EXPECT_EQ(committed_rows(), (Rows{{"a", "+"}, {"b", "+"}, {"c", "+"}}));
  });
}

TEST_F(CommitBatches, ALaterTransactionTakesARowOverWithoutLosingItsPlaceInTheTurn) {
  tell([&] {
    commit_rows({{"a", ""}, {"b", ""}, {"hot", ""}});
    const double batches_before = database().metric("commit_batches_total");
    together({"hot", "a", "hot", "b"}, add_a_mark);
    EXPECT_EQ(database().metric("commit_batches_total"), batches_before + 2);
    EXPECT_EQ(database().metric("batched_commits_total"), 4);
    EXPECT_EQ(committed_rows(), (Rows{{"a", "+"}, {"b", "+"}, {"hot", "++"}}));
  });
}

TEST_F(CommitBatches, ACommitThatMustSplitItsLeafKeepsItsRowUntilItIsPlaced) {
  tell([&] {
    const Rows rows = numbered_rows(0, 200);
    commit_rows(rows);
    const std::string key = key_of(1);
    together({key, key, key_of(2), key}, [&, next = 0](Client& client, Bytes own_key) mutable {
      for (int row = 0; row < 20; ++row)
        ASSERT_OK(client.put(first_tree, key + key_of(next++), std::string(900, 'v')));
      add_a_mark(client, own_key);
    });
    EXPECT_EQ(client().start().value(key), rows.at(key) + "+++");
    EXPECT_EQ(committed_rows().size(), 280);
  });
}

TEST_F(CommitBatches, AllAreRefusedAndChangeNothingIfTheLogIsFull) {
  tell([&] {
    commit_rows({{"a", ""}, {"b", ""}});
    log::Tail& tail = database().storage().tail();
    tail.set_space_limit({.refuse_from = tail.end() + 16, .cause = "the log is full"});
    together({"a", "b"}, [](Client& client, Bytes key) {
      ASSERT_OK(client.put(first_tree, key, "+"));
      EXPECT_CODE(client.commit(), Code::overloaded);
    });
    EXPECT_EQ(database().metric("batched_commits_total"), 2);
    EXPECT_EQ(committed_rows(), (Rows{{"a", ""}, {"b", ""}}));
  });
}

}  // namespace
}  // namespace spillway::txn
