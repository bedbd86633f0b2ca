#include "sql/types/arena.h"

#include <gtest/gtest.h>

namespace spillway::sql {
namespace {

TEST(Arena, StopsGrowingOnceItHoldsOneUse) {
  Arena arena;
  const auto use = [&] {
    arena.reset();
    for (int piece = 0; piece < 50; ++piece) arena.allocate(100);
  };
  for (int warm_up = 0; warm_up < 3; ++warm_up) use();
  const size_t reserved = arena.reserved_bytes();
  use();
  EXPECT_EQ(arena.reserved_bytes(), reserved);
  arena.reset();
  EXPECT_EQ(arena.reserved_bytes(), reserved);
  arena.allocate(1 * MiB);
  arena.reset();
  EXPECT_EQ(arena.reserved_bytes(), reserved);
}

}  // namespace
}  // namespace spillway::sql
