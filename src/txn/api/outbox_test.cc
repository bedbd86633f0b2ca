#include "txn/api/outbox.h"

#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

class NumberedRows : public Story {
 protected:
  void add_row(Client& client, TreeId tree, const std::string& value) {
    rows_[value].assign(counter_, 10, "#", value);
    ASSERT_OK(Outbox::add_to_commit(client, tree, rows_[value]));
  }

  std::string values_in_order(TreeId tree) {
    std::string values;
    for (const auto& [key, value] : committed_rows(tree)) values += key.starts_with('#') ? value : "";
    return values;
  }

  uint64_t last_number() const { return counter_.last; }

 private:
  btree::KeyCounter counter_;
  std::map<std::string, NumberedRow> rows_;
};

TEST_F(NumberedRows, AShortCommitThatOvertakesAStagedOneComesFirst) {
  tell({.limits = tiny_limits}, [&] {
    const TreeId outbox = commit_new_tree();
    Client large = client();
    Client small = client();
    ASSERT_OK(large.start().put_all(numbered_rows(0, 2000), outbox));
    add_row(large, outbox, "large");
    add_row(small.start(), outbox, "small,");
    ASSERT_OK(small.commit());
    ASSERT_OK(large.commit());
    EXPECT_EQ(values_in_order(outbox), "small,large");
    EXPECT_EQ(committed_rows(outbox).size(), 2002);
  });
}

TEST_F(NumberedRows, OneIsKeptIfTheStagedRowsBecomeItsTree) {
  tell({.limits = tiny_limits}, [&] {
    const TreeId outbox = commit_new_tree();
    Client large = client();
    ASSERT_OK(large.start().put_all(numbered_rows(0, 2000), outbox));
    add_row(large, outbox, "large");
    ASSERT_OK(large.commit());
    EXPECT_EQ(values_in_order(outbox), "large");
  });
}

TEST_F(NumberedRows, ThoseOfOneBatchHaveTheOrderOfItsCommits) {
  tell([&] {
    const double batches_before = database().metric("commit_batches_total");
    io::TaskGroup clients(machine());
    for (const std::string name : {"c", "a", "b"}) {
      clients.spawn([&, name] {
        Client own = client(Confirmation::deferred);
        own.fetch({{{first_tree, name}}});
        add_row(own.start(), first_tree, name);
        EXPECT_OK(own.commit());
        EXPECT_OK(own.confirm());
      });
    }
    clients.join();
    EXPECT_EQ(database().metric("commit_batches_total"), batches_before + 1);
    EXPECT_EQ(values_in_order(first_tree), "cab");
  });
}

TEST_F(NumberedRows, AnOldSnapshotMayAppendToATreeThatHasBeenEmptied) {
  tell([&] {
    const TreeId outbox = commit_new_tree();
    Client old = client();
    Client tidier = client();
    EXPECT_FALSE(old.start(Isolation::serializable).value("read"));
    ASSERT_OK(tidier.start().truncate_tree(outbox));
    ASSERT_OK(tidier.commit());
    ASSERT_OK(old.append(outbox, "piece", std::string(30'000, 'p')));
    add_row(old, outbox, "old");
    ASSERT_OK(old.commit());
    EXPECT_EQ(committed_rows(outbox).size(), 2);
  });
}

TEST_F(NumberedRows, ACommitThatFailsDrawsNoNumber) {
  tell([&] {
    Client loser = client();
    EXPECT_FALSE(loser.start(Isolation::serializable).value("read"));
    add_row(loser, first_tree, "lost");
    commit_rows({{"read", "changed"}});
    EXPECT_CODE(loser.commit(), Code::conflict);
    EXPECT_EQ(last_number(), 0);
    EXPECT_EQ(values_in_order(first_tree), "");
  });
}

}  // namespace
}  // namespace spillway::txn
