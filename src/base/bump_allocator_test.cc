#include "base/bump_allocator.h"

#include <gtest/gtest.h>

#include <string>

namespace spillway {
namespace {

TEST(BumpAllocator, PiecesOfAnySizeStayInPlaceWhileItGrowsAndMoves) {
  BumpAllocator first;
  std::vector<std::pair<Bytes, std::string>> pieces;
  for (size_t size = 0; size < 2 * MiB; size = 3 * size + 1) {
    std::string content(size, static_cast<char>('a' + pieces.size()));
    const Bytes piece = first.copy(content);
    pieces.emplace_back(piece, std::move(content));
  }
  const BumpAllocator second = std::exchange(first, {});
  first.copy("this must not land in a block that has moved");

  for (const auto& [piece, content] : pieces) {
    EXPECT_TRUE(piece == content) << content.size();
    EXPECT_NE(piece.data(), nullptr);
    EXPECT_EQ(reinterpret_cast<uintptr_t>(piece.data()) % BumpAllocator::alignment, 0);
  }
}

TEST(BumpAllocator, ManyMegabytesCanBeGivenBackOneAtATime) {
  BumpAllocator memory(1 * MiB);
  while (memory.reserved_bytes() < 24 * MiB) memory.allocate(100);
  size_t pauses = 0;
  memory.reset([&] { ++pauses; });
  EXPECT_GE(pauses, 24);
  EXPECT_EQ(memory.used_bytes(), 0);
  EXPECT_LE(memory.reserved_bytes(), BumpAllocator::largest_kept_block_bytes);
}

TEST(BumpAllocator, AResetKeepsOneSmallBlockAndNoLargeOne) {
  BumpAllocator memory;
  const char* const start = memory.allocate(100);
  memory.allocate(1 * MiB);
  memory.reset();
  EXPECT_EQ(memory.used_bytes(), 0);
  EXPECT_LE(memory.reserved_bytes(), BumpAllocator::largest_kept_block_bytes);
  EXPECT_EQ(memory.allocate(100), start);
}

}  // namespace
}  // namespace spillway
