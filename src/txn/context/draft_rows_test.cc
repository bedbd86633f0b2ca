#include "txn/context/draft_rows.h"

#include <gtest/gtest.h>

#include <set>
#include <string>

#include "io/random.h"

namespace spillway::txn {
namespace {

TEST(DraftRows, StayInOrderWhileTheirCommonPrefixShrinks) {
  std::pmr::monotonic_buffer_resource memory;
  DraftRows rows(&memory);
  std::set<std::string> expected;
  io::Random random(1);
  const auto random_key = [&](size_t prefix) {
    return std::string(prefix, '5') + std::to_string(random.below(2000));
  };
  for (size_t count = 0; count < 6000; ++count) {
    const std::string key = random_key(59 - count / 100);
    rows.find_or_add(key);
    expected.insert(key);

    const std::string sought = random_key(random.below(64));
    ASSERT_EQ(rows.find(sought) != nullptr, expected.contains(sought));
    auto rest = rows.between(sought, "z");
    const auto next = expected.lower_bound(sought);
    ASSERT_EQ(rest.empty() ? "" : rest.front().key(), next == expected.end() ? "" : *next);
  }
  EXPECT_TRUE(std::ranges::equal(rows.all(), expected, {}, &DraftRow::key));
}

}  // namespace
}  // namespace spillway::txn
