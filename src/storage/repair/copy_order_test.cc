#include "storage/repair/copy_order.h"

#include <gtest/gtest.h>

#include <set>

#include "storage/placement/shards.h"

namespace spillway::storage {
namespace {

TEST(CopyOrder, ExtentsThatAreUnderWayTogetherAreOfDifferentShardsAndFewShardsAreUnfinished) {
  constexpr size_t at_once = 8;
  constexpr size_t extents_in_a_shard = 200;
  std::vector<ExtentId> missing;
  for (uint64_t id = 0; id < extents_in_a_shard * shard_count; id += 8) missing.push_back(ExtentId{id});
  const std::deque<ExtentId> order = in_copy_order(missing, at_once);
  ASSERT_EQ(order.size(), missing.size());

  const auto shards_among = [&](size_t first, size_t count) {
    std::set<Shard> shards;
    for (size_t i = first; i < first + count; ++i) shards.insert(shard_of(order[i]));
    return shards.size();
  };
  for (size_t first = 0; first + at_once <= order.size(); ++first) {
    ASSERT_EQ(shards_among(first, at_once), at_once);
  }
  EXPECT_EQ(shards_among(0, at_once * extents_in_a_shard), at_once);
}

}  // namespace
}  // namespace spillway::storage
