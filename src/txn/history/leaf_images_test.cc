#include <gtest/gtest.h>

#include <deque>

#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

class HotLeaves : public Story {
 protected:
  static constexpr uint64_t row_count = 300;

  void tell_with_a_short_tail(absl::FunctionRef<void()> story) { tell({.tail_bytes = 1 * MiB}, story); }

  void change_rows(TreeId tree, int commits, bool resizes = false) {
    for (int commit = 0; commit < commits; ++commit) {
      Client writer = client();
      writer.start();
      // The table grows and shrinks in waves, so that leaves are split and merged.
      const double share_of_erasures = !resizes ? 0 : ++commits_ / 150 % 2 == 0 ? 0.97 : 0.03;
      for (int row = 0; row < 5; ++row) {
        const std::string key = key_of(random_.below(row_count));
        const std::string value(resizes ? 100 + random_.below(400) : 100,
                                static_cast<char>(random_.below(256)));
        ASSERT_OK(random_.chance(share_of_erasures) ? writer.erase(tree, key) : writer.put(tree, key, value));
      }
      ASSERT_OK(writer.commit());
      ASSERT_OK(io::sleep_for(2ms));
    }
  }

  static void expect_to_see(Client& reader, TreeId tree, const Rows& rows) {
    EXPECT_EQ(reader.rows(tree), rows);
    EXPECT_EQ(must(read_all(reader.scan(tree, {}, Direction::backward))), rows);
    for (uint64_t number = 0; number < row_count; number += 7) {
      const auto row = rows.find(key_of(number));
      EXPECT_EQ(reader.value(key_of(number), tree),
                row == rows.end() ? std::nullopt : std::optional(row->second));
    }
  }

  double image_bytes() { return database().metric("history_image_bytes"); }

  io::Random random_{1};

 private:
  int commits_ = 0;
};

// Every read of a file takes a millisecond, so the time counts the reads.
TEST_F(HotLeaves, CostAnOldSnapshotNoMoreHoweverOftenTheyChange) {
  tell_with_a_short_tail([&] {
    const TreeId tree = commit_new_tree();
    commit_rows(numbered_rows(0, row_count), tree);
    Client auditor = client();
    EXPECT_EQ(auditor.start(Isolation::snapshot).value("takes the snapshot"), std::nullopt);
    change_rows(tree, 5000);

    machine().disk().set_delay({1ms, 1ms});
    const io::Instant start = io::now();
    EXPECT_EQ(auditor.value(key_of(0), tree), numbered_rows(0, 1).begin()->second);
    EXPECT_EQ(auditor.rows(tree), numbered_rows(0, row_count));
    EXPECT_LT(io::now() - start, 2s);  // Each commit has left a record, at the least.

    auditor.rollback();
    ASSERT_OK(io::sleep_for(1s));
    EXPECT_EQ(image_bytes(), 0);
  });
}

TEST_F(HotLeaves, OfAQueueCostNoMoreHoweverManyRowsPassThrough) {
  tell_with_a_short_tail([&] {
    const TreeId tree = commit_new_tree();
    commit_rows(numbered_rows(0, row_count), tree);
    Client auditor = client();
    EXPECT_EQ(auditor.start(Isolation::snapshot).value("takes the snapshot"), std::nullopt);
    for (uint64_t head = 0; head < 10'000; ++head) {
      Client writer = client();
      ASSERT_OK(writer.start().erase(tree, key_of(head)));
      ASSERT_OK(writer.put_all(numbered_rows(head + row_count, 1), tree));
      ASSERT_OK(writer.commit());
      ASSERT_OK(io::sleep_for(2ms));
    }

    machine().disk().set_delay({1ms, 1ms});
    const io::Instant start = io::now();
    EXPECT_EQ(auditor.rows(tree), numbered_rows(0, row_count));
    EXPECT_LT(io::now() - start, 4s);
  });
}

TEST_F(HotLeaves, ShowEachSnapshotItsRowsThroughSplitsAndMerges) {
  tell_with_a_short_tail([&] {
    const TreeId tree = commit_new_tree();
    commit_rows(numbered_rows(0, row_count), tree);
    std::deque<std::pair<std::unique_ptr<Client>, Rows>> readers;
    for (uint64_t round = 0; round < seed_count(24); ++round) {
      auto reader = std::make_unique<Client>(*database());
      Rows rows = reader->start(Isolation::snapshot).rows(tree);
      readers.emplace_back(std::move(reader), std::move(rows));
      change_rows(tree, static_cast<int>(random_.below(300)), /*resizes=*/true);
      const auto chosen = readers.begin() + static_cast<ptrdiff_t>(random_.below(readers.size()));
      expect_to_see(*chosen->first, tree, chosen->second);
      if (random_.chance(0.4)) readers.erase(chosen);
    }
    EXPECT_GT(image_bytes(), 0);
    for (const auto& [reader, rows] : readers) expect_to_see(*reader, tree, rows);
  });
}

}  // namespace
}  // namespace spillway::txn
