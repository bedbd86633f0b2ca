// Random batches, reads at old positions and crashes, against a map for each position.
#include "base/testing/status_matchers.h"
#include "btree/testing/test_forest.h"
#include "io/sim/simulation.h"

namespace spillway::btree {
namespace {

class ForestModel : public testing::TestWithParam<uint64_t> {
 protected:
  std::string random_key() {
    const uint64_t number = random_.below(600);
    // Long common prefixes make long separators, and so tall trees and crowded fences.
    const size_t prefix = GetParam() % 2 == 0 ? number % 3 * 1000 : 0;
    return number == 0
               ? ""
               : std::string(prefix, 'k') + std::to_string(number) + std::string(number % 7 * 10, '\0');
  }

  Writes random_changes(double erase_chance) {
    Writes changes;
    for (uint64_t count = 1 + random_.below(6); count > 0; --count) {
      const std::string key = random_key();
      const size_t size = random_.below(random_.chance(0.2) ? page::max_entry_bytes - key.size() + 1 : 300);
      changes[key] = std::nullopt;
      if (!random_.chance(erase_chance)) {
        changes[key] = std::string(size, static_cast<char>(random_.below(3)));
      }
    }
    return changes;
  }

  void check_a_random_read(TestForest& forest) {
    const auto& [position, expected] = *std::next(snapshots_.begin(), random_.below(snapshots_.size()));
    const std::string lower = random_.chance(0.3) ? "" : random_key();
    const std::string upper = random_.chance(0.3) ? "" : random_key();
    Contents inside = expected;
    std::erase_if(inside,
                  [&](const auto& entry) { return !page::KeySpan{lower, upper}.contains(entry.first); });
    const Order order = random_.chance(0.5) ? Order::ascending : Order::descending;
    ASSERT_TRUE(must(forest.read(first_root, position, {lower, upper}, order, 1 + random_.below(30))) ==
                inside);

    // What one lookup has learned of the history must mislead no later one.
    for (std::string key = lower; key == lower || random_.chance(0.9); key = random_key()) {
      std::string value;
      const Lookup lookup =
          must(forest->get(first_root, key, position, value, io::no_deadline, no_hint, &gaps_[position]));
      ASSERT_EQ(lookup.found, expected.contains(key));
      ASSERT_TRUE(!lookup.found || value == expected.at(key));
    }
  }

  // The verifier's counts are exact only while no leaves are being merged.
  void check_everything(TestForest& forest) {
    EXPECT_OK(forest->verify(io::no_deadline));
    EXPECT_TRUE(must(forest.read(first_root)) == latest_);
    ASSERT_OK(io::sleep_for(std::chrono::seconds(1)));
    EXPECT_EQ(must(forest->verify(io::no_deadline)).entries, latest_.size());
  }

  void apply_random_changes(TestForest& forest, double erase_chance) {
    const Writes changes = random_changes(erase_chance);
    last_position_ = must(forest.apply(first_root, changes));
    for (const auto& [key, value] : changes) {
      if (value) {
        latest_[key] = *value;
      } else {
        latest_.erase(key);
      }
    }
  }

  void crash_with_one_batch_undurable(TestForest& forest) {
    ASSERT_OK(forest.tail().wait_durable(last_position_, io::no_deadline));
    forest.storage().pause();
    ASSERT_OK(forest.apply(first_root, {{"lost", "in the crash"}}));
    forest.crash_and_recover();
    ASSERT_TRUE(must(forest.read(first_root)) == latest_);
    gaps_.clear();
    snapshots_ = {{forest.tail().end(), latest_}};
  }

  io::Simulation simulation_{GetParam()};
  io::Random& random_ = simulation_.random();
  Contents latest_;
  Lsn last_position_ = no_lsn;
  std::map<Lsn, Contents> snapshots_;
  std::map<Lsn, EditGaps> gaps_;
};

TEST_P(ForestModel, EveryPositionReadsAsItWas) {
  simulation_.run([&] {
    TestForest forest(simulation_.environment(), 32, 64 * MiB);
    for (int step = 0; step < 2400 && !HasFailure(); ++step) {
      apply_random_changes(forest, step / 600 % 2 == 0 ? 0.1 : 0.95);
      if (step % 100 == 0) snapshots_[last_position_] = latest_;
      if (step % 20 == 0) check_a_random_read(forest);
      if (step % 300 == 0) check_everything(forest);
      if (random_.chance(0.001)) crash_with_one_batch_undurable(forest);
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, ForestModel, testing::Range<uint64_t>(0, 12));

}  // namespace
}  // namespace spillway::btree
