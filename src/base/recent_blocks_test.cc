#include "base/recent_blocks.h"

#include <gtest/gtest.h>

#include <memory>

namespace spillway {
namespace {

struct alignas(RecentBlocks::page_bytes) AllocatorPage {
  std::array<char, RecentBlocks::page_bytes> bytes;
};

TEST(RecentBlocks, GivesAFreedBlockOnlyToThoseWhomItFits) {
  const auto page = std::make_unique<AllocatorPage>();
  RecentBlocks blocks;
  size_t capacity = 0;
  size_t sizes = 0;
  for (size_t bytes = 16; bytes <= RecentBlocks::largest_block_bytes; ++bytes) {
    void* const block = blocks.allocate(bytes, [&](size_t asked) {
      capacity = asked;
      return &page->bytes[16 * sizes++];
    });
    ASSERT_EQ(block, &page->bytes[16 * (sizes - 1)]);
    ASSERT_GE(capacity, bytes);
    ASSERT_LE(capacity, bytes + std::max<size_t>(15, bytes / 4));
    ASSERT_TRUE(blocks.keep(block, bytes));
  }
  EXPECT_EQ(sizes, 36);
}

TEST(RecentBlocks, KeepsNoBlockOfAPageThatTheAllocatorHasLeft) {
  const auto earlier = std::make_unique<AllocatorPage>();
  const auto later = std::make_unique<AllocatorPage>();
  RecentBlocks blocks;
  blocks.allocate(100, [&](size_t /*bytes*/) { return earlier.get(); });
  blocks.allocate(100, [&](size_t /*bytes*/) { return later.get(); });
  EXPECT_FALSE(blocks.keep(earlier.get(), 100));
  EXPECT_TRUE(blocks.keep(later.get(), 100));
}

}  // namespace
}  // namespace spillway
