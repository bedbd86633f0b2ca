#include "btree/access/history.h"

#include "base/testing/status_matchers.h"
#include "btree/access/navigator.h"
#include "btree/testing/test_forest.h"
#include "io/sim/simulation.h"

namespace spillway::btree {
namespace {

using namespace std::chrono_literals;

class CountedHistory final : public TailHistory {
 public:
  using TailHistory::TailHistory;

  Status read(Lsn from, std::span<char> out) override {
    ++reads;
    return TailHistory::read(from, out);
  }

  size_t reads = 0;
};

// Each test changes a tree of 100 rows, which it then reads as it was. A leaf holds 15 rows.
class OldPosition : public testing::Test {
 protected:
  static constexpr uint64_t old_rows = 100;
  static constexpr uint64_t middle = 1'000'000;

  static std::string key_of(uint64_t number) { return fmt::format("{:012}", number); }

  void tell(absl::FunctionRef<void()> story) {
    simulation_.run([&] {
      forest_.emplace(simulation_.environment(), 256, 128 * MiB);
      for (uint64_t i = 0; i < old_rows; ++i) put(middle + i);
      snapshot_ = forest_->tail().end();
      old_contents_ = must(forest_->read(first_root));
      changes_ = 0;
      story();
      forest_.reset();
    });
  }

  void put(uint64_t number) { change(number, std::string(1000, 'r')); }
  void erase(uint64_t number) {
    change(number, std::nullopt);
    ASSERT_OK(io::sleep_for(1us));  // For the merger.
  }

  // A record of this size takes two reads, and a scan against the order of the inserts passes it four times.
  // Without EditGaps it takes hundreds or thousands of reads for each change.
  void expect_scans_to_take_linear_time() {
    for (const Order order : {Order::ascending, Order::descending}) {
      CountedHistory history(forest_->tail());
      Navigator navigator(forest_->pool());
      RangeReader reader(navigator, history);
      Contents contents;
      for (reader.start(first_root, {}, order, snapshot_); !reader.is_finished();) {
        for (const auto& [key, value] : must(reader.next(1000, io::no_deadline)))
          contents.emplace(key, value);
      }
      EXPECT_TRUE(contents == old_contents_);
      EXPECT_LT(history.reads, 16 * changes_) << "in order " << int{raw(order)};
    }
  }

  io::Simulation simulation_{1};
  io::Random& random_ = simulation_.random();
  std::optional<TestForest> forest_;
  Lsn snapshot_ = no_lsn;

 private:
  void change(uint64_t number, std::optional<std::string> value) {
    ASSERT_OK(forest_->apply(first_root, {{key_of(number), std::move(value)}}));
    ++changes_;
  }

  Contents old_contents_;
  size_t changes_ = 0;
};

// More leaves than EditGaps remembers.
TEST_F(OldPosition, AScanIsLinearInTheAscendingInsertsSince) {
  tell([&] {
    for (uint64_t i = 0; i < 40'000; ++i) put(middle + old_rows + i);
    expect_scans_to_take_linear_time();
  });
}

TEST_F(OldPosition, AScanIsLinearInTheDescendingInsertsSince) {
  tell([&] {
    for (uint64_t i = 1; i < 5000; ++i) put(middle - i);
    expect_scans_to_take_linear_time();
  });
}

// As with serial ids from many clients, and with an index on the time of a row's last change.
TEST_F(OldPosition, AScanIsLinearIfKeysComeALittleOutOfOrderAndSomeLeaveAgain) {
  tell([&] {
    for (uint64_t i = 0; i < 10'000; ++i) {
      const uint64_t number = middle + old_rows + 10 * i;
      put(number + random_.below(50));
      put(number + 60);
      if (random_.chance(0.9)) erase(number + 60 - 10 * random_.below(3));
    }
    expect_scans_to_take_linear_time();
  });
}

// As with an index on account and time.
TEST_F(OldPosition, AScanIsLinearIfSeveralStreamsBeganInOneLeaf) {
  tell([&] {
    for (uint64_t i = 0; i < 3000; ++i) {
      for (uint64_t stream = 2; stream <= 4; ++stream) put(stream * middle + i);
    }
    expect_scans_to_take_linear_time();
  });
}

TEST_F(OldPosition, ALeafOfAnEarlierTreeWithTheSameRootIsNotUsed) {
  struct HistoryWithALeaf final : TailHistory {
    using TailHistory::TailHistory;
    std::unique_ptr<page::Page> earlier_leaf(const LeafQuery&) override {
      return std::make_unique<page::Page>(*leaf);
    }
    std::unique_ptr<page::Page> leaf;
  };
  tell([&] {
    Navigator navigator(forest_->pool());
    HistoryWithALeaf history(forest_->tail());
    const RootId root = must((*forest_)->create_tree(io::no_deadline));
    history.leaf = std::make_unique<page::Page>(*must(navigator.find({.root = root}, io::no_deadline)));
    EXPECT_NE(find_earlier_leaf(navigator, history, {.root = root}, io::no_deadline), nullptr);

    ASSERT_OK((*forest_)->destroy_tree(root, io::no_deadline));
    ASSERT_EQ(must((*forest_)->create_tree(io::no_deadline)), root);
    EXPECT_EQ(find_earlier_leaf(navigator, history, {.root = root}, io::no_deadline), nullptr);
  });
}

TEST_F(OldPosition, LookupsOfKeysThatCameLaterWalkTheirHistoryOnce) {
  tell([&] {
    constexpr uint64_t inserts = 3000;
    for (uint64_t i = 0; i < inserts; ++i) put(middle + old_rows + i);
    EditGaps gaps;
    size_t edits = 0;
    for (uint64_t i = 0; i < 100; ++i) {
      std::string value;
      const std::string key = key_of(middle + old_rows + random_.below(inserts));
      const Lookup lookup =
          must((*forest_)->get(first_root, key, snapshot_, value, io::no_deadline, no_hint, &gaps));
      EXPECT_FALSE(lookup.found);
      edits += lookup.edits_passed;
    }
    EXPECT_LT(edits, 2 * inserts);
  });
}

}  // namespace
}  // namespace spillway::btree
