#include "io/tasks/stack.h"

#include <gtest/gtest.h>

#include <deque>

namespace spillway::io {
namespace {

TEST(Stack, TheKernelCarriesTwoForEachClientThatAServerMayTake) {
  // A sanitizer has mappings and memory of its own for each. A limit that somebody has raised would take long.
  constexpr bool is_sanitized = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);
  const size_t clients = std::min<size_t>(most_clients_with_stacks(), is_sanitized ? 100 : 40'000);
  std::deque<Stack> stacks;
  while (stacks.size() < 2 * clients) stacks.emplace_back(StackSize::small);
  EXPECT_GE(most_clients_with_stacks(), 11'000) << "the default limit, with its spare sockets";
}

TEST(StackDeathTest, AnOverflowCrashesAtOnce) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const Stack stack(StackSize::small);
  EXPECT_DEATH(*static_cast<volatile char*>(stack.bottom() - 1) = 1, "");
}

}  // namespace
}  // namespace spillway::io
