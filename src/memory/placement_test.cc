#include "memory/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <string>

namespace spillway::memory {
namespace {

constexpr uint64_t pages = 400'000;

class Nodes {
 public:
  explicit Nodes(size_t count) {
    for (size_t i = 0; i < count; ++i) add("memory-" + std::to_string(i), 1);
  }
  void add(const std::string& name, uint64_t capacity) { capacities_[name] = capacity; }
  void remove(const std::string& name) { capacities_.erase(name); }

  // By page: the name of its first or later choice. Slots follow the names, so they differ between sets.
  std::vector<std::string> homes(size_t choice = 0) const {
    std::vector<Placement::Candidate> candidates;
    for (const auto& [name, capacity] : capacities_) {
      candidates.push_back({NodeSlot{static_cast<uint16_t>(candidates.size() + 1)}, name, capacity});
    }
    Placement placement;
    placement.rebuild(candidates);
    std::vector<std::string> homes;
    for (uint64_t page = 0; page < pages; ++page) {
      homes.emplace_back(candidates[raw(placement.preferences(PageId{page})[choice]) - 1].name);
    }
    return homes;
  }

 private:
  std::map<std::string, uint64_t> capacities_;
};

double share_of(const std::string& name, const std::vector<std::string>& homes) {
  return static_cast<double>(std::ranges::count(homes, name)) / pages;
}

TEST(Placement, NodesAreFilledInProportionToTheirCapacity) {
  Nodes nodes(6);
  nodes.add("large", 4);
  const auto homes = nodes.homes();
  EXPECT_NEAR(share_of("large", homes), 0.4, 0.01);
  EXPECT_NEAR(share_of("memory-0", homes), 0.1, 0.01);
}

TEST(Placement, NoneOf128NodesGetsAQuarterMoreThanItsShare) {
  std::map<std::string, uint64_t> counts;
  for (const std::string& home : Nodes(128).homes()) ++counts[home];
  ASSERT_EQ(counts.size(), 128);
  for (const auto& [name, count] : counts) EXPECT_LT(count, pages / 128 * 5 / 4) << name;
}

TEST(Placement, ANewNodeTakesItsShareAndNothingElseMoves) {
  Nodes nodes(16);
  const auto before = nodes.homes();
  nodes.add("a-newcomer", 1);
  const auto after = nodes.homes();
  for (uint64_t page = 0; page < pages; ++page) {
    if (after[page] != "a-newcomer") ASSERT_EQ(after[page], before[page]);
  }
  EXPECT_NEAR(share_of("a-newcomer", after), 1.0 / 17, 0.005);
}

TEST(Placement, ThePagesOfANodeThatLeavesGoToTheirSecondChoice) {
  Nodes nodes(16);
  const auto first = nodes.homes();
  const auto second = nodes.homes(1);
  nodes.remove("memory-3");
  const auto after = nodes.homes();
  for (uint64_t page = 0; page < pages; ++page) {
    ASSERT_EQ(after[page], first[page] == "memory-3" ? second[page] : first[page]);
  }
}

}  // namespace
}  // namespace spillway::memory
