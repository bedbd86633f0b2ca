#include <gmock/gmock.h>

#include <deque>

#include "base/readings.h"
#include "base/testing/status_matchers.h"
#include "btree/testing/test_forest.h"
#include "io/sim/simulation.h"

namespace spillway::btree {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class ShortBatches : public testing::Test {
 protected:
  // Rows "a0" to "z3" of 3,000 bytes, so that each letter has about a leaf.
  void tell(absl::FunctionRef<void()> story) {
    io::Simulation simulation(1);
    simulation.run([&] {
      forest_.emplace(simulation.environment(), 256);
      for (char letter = 'a'; letter <= 'z'; ++letter) {
        for (const char digit : {'0', '1', '2', '3'}) set_without_hint({letter, digit}, large_);
      }
      short_batches_of_load_ = short_batches();
      story();
      forest_.reset();
    });
  }

  TestForest& forest() { return *forest_; }
  double short_batches() { return metric_of(*forest(), "short_batches_total") - short_batches_of_load_; }

  void set_without_hint(const std::string& key, const std::string& value) {
    ASSERT_OK(forest().apply(first_root, {{key, value}}));
    expected_[key] = value;
  }

  Mutation hinted(Bytes key, std::optional<Bytes> value) {
    std::string old_value;
    return {first_root, key, value,
            must(forest()->get(first_root, key, max_lsn, old_value, io::no_deadline)).leaf};
  }

  void apply(const std::vector<Mutation>& batch) {
    ASSERT_OK(forest().tail().wait_durable(must(forest()->apply(batch, io::no_deadline)), io::no_deadline));
    expect(batch);
  }

  // Says of each batch whether it was applied.
  std::vector<bool> try_to_apply(const std::vector<std::vector<Mutation>>& batches) {
    std::deque<ShortBatch> tried;
    std::vector<ShortBatch*> pointers;
    pointers.reserve(batches.size());
    for (const std::vector<Mutation>& batch : batches) pointers.push_back(&tried.emplace_back(batch));
    forest()->try_to_apply(pointers);
    std::vector<bool> applied;
    for (const ShortBatch& batch : tried) {
      applied.push_back(batch.end != no_lsn);
      if (batch.end == no_lsn) continue;
      expect(batch.mutations);
      EXPECT_TRUE(must(forest().read(first_root, batch.end)) == expected_);  // SB4.
    }
    return applied;
  }

  void expect(std::span<const Mutation> batch) {
    for (const Mutation& mutation : batch) {
      expected_.erase(std::string(mutation.key));
      if (mutation.value) expected_.emplace(mutation.key, *mutation.value);
    }
  }

  void crash_and_recover() {
    forest().crash_and_recover();
    short_batches_of_load_ = 0;
  }

  void expect_pages_and_log_to_agree() {
    EXPECT_TRUE(must(forest().read(first_root)) == expected_);
    ASSERT_OK(forest().tail().wait_durable(forest().tail().end(), io::no_deadline));
    crash_and_recover();
    EXPECT_TRUE(must(forest().read(first_root)) == expected_);
  }

  const std::string large_ = std::string(3000, 'v');

 private:
  std::optional<TestForest> forest_;
  Contents expected_;
  double short_batches_of_load_ = 0;
};

TEST_F(ShortBatches, InsertsUpdatesAndErasesInSeveralLeaves) {
  tell([&] {
    const std::string longer = large_ + "more";
    apply({hinted("a0", std::nullopt), hinted("a1", "shorter"), hinted("g absent", std::nullopt),
           hinted("m1+", "new"), hinted("z3", longer)});
    EXPECT_EQ(short_batches(), 1);
    expect_pages_and_log_to_agree();
  });
}

TEST_F(ShortBatches, FindTheLeavesThatHaveNoHint) {
  tell([&] {
    EXPECT_THAT(
        try_to_apply({{{first_root, "a0+", "new"}, hinted("a1", "hinted"), {first_root, "z3+", "last"}},
                      {{first_root, "g0", std::nullopt}, {first_root, "z3++", "later"}}}),
        ElementsAre(true, true));
    expect_pages_and_log_to_agree();
  });
}

TEST_F(ShortBatches, IsPlannedInsteadIfItsLastHintIsWrongOrNamesALeafTwice) {
  tell([&] {
    for (const Bytes key_of_wrong_leaf : {"m0", "a0"}) {
      std::vector batch{hinted("a0", key_of_wrong_leaf), hinted("g0", "second"),
                        hinted("z0", key_of_wrong_leaf)};
      batch.back().leaf_hint = hinted(key_of_wrong_leaf, "").leaf_hint;
      apply(batch);
    }
    EXPECT_EQ(short_batches(), 0);
    expect_pages_and_log_to_agree();
  });
}

TEST_F(ShortBatches, IsPlannedInsteadIfALeafIsFullOrHasLeftTheCache) {
  tell([&] {
    apply({hinted("a0", "first"), hinted("m1+", large_), hinted("m1++", large_)});
    const std::vector batch{hinted("c0", "one"), hinted("x0", "other")};
    crash_and_recover();
    apply(batch);
    EXPECT_EQ(short_batches(), 0);
    expect_pages_and_log_to_agree();
  });
}

TEST_F(ShortBatches, ChangesNothingIfTheValidatorObjectsOrTheLogIsFull) {
  tell([&] {
    const std::vector batch{hinted("a0", "one"), hinted("z0", "other")};
    const Lsn end = forest().tail().end();
    const auto object = [](Lsn /*end*/) { return Status(Code::conflict, "no"); };
    EXPECT_CODE(forest()->apply(batch, io::no_deadline, object), Code::conflict);
    forest().tail().set_space_limit({.refuse_from = end + 16, .cause = "the log is full"});
    EXPECT_CODE(forest()->apply(batch, io::no_deadline), Code::overloaded);
    EXPECT_EQ(forest().tail().end(), end);
    expect_pages_and_log_to_agree();
  });
}

TEST_F(ShortBatches, ShareLeavesInAnyOrderAndEachHasItsOwnPosition) {
  tell([&] {
    EXPECT_THAT(try_to_apply({{hinted("a0", "first"), hinted("m0", "first")},
                              {hinted("m1", std::nullopt), hinted("z0", "second")},
                              {hinted("a0+", "third"), hinted("m0+", "third"), hinted("z1", "third")}}),
                ElementsAre(true, true, true));
    expect_pages_and_log_to_agree();
  });
}

TEST_F(ShortBatches, OneThatIsGivenUpAtItsLastLeafLeavesNoTraceAmongTheOthers) {
  tell([&] {
    std::vector misled{hinted("a0+", "second"), hinted("z0", "second")};
    misled.back().leaf_hint = hinted("g0", "").leaf_hint;
    EXPECT_THAT(try_to_apply({{hinted("a0", "first")}, misled, {hinted("a1", "third")}}),
                ElementsAre(true, false, true));
    expect_pages_and_log_to_agree();
  });
}

TEST_F(ShortBatches, NeitherChangeOneKeyTwiceNorOverfillALeafTogether) {
  tell([&] {
    EXPECT_THAT(try_to_apply({{hinted("a0", "first")}, {hinted("a0", "second")}}), ElementsAre(true, false));
    apply({hinted("m0", "room")});
    std::vector<std::vector<Mutation>> inserts;
    for (const Bytes key : {"m0a", "m0b", "m0c", "m0d", "m0e", "m0f", "m0g", "m0h"})
      inserts.push_back({hinted(key, Bytes(large_).substr(0, 2500))});
    const std::vector<bool> applied = try_to_apply(inserts);
    EXPECT_TRUE(applied.front());
    EXPECT_FALSE(applied.back());
    expect_pages_and_log_to_agree();
  });
}

}  // namespace
}  // namespace spillway::btree
