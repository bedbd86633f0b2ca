#include "pgwire/login/user_memories.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace spillway::pgwire {
namespace {

TEST(UserMemories, UsersThatHaveGoneAreForgottenAndOneWithAnAccountIsNot) {
  UserMemories memories;
  const std::weak_ptr<UserMemory> staying = memories.of("staying", MemoryRank::writer);
  const MemoryAccount::Handle account = MemoryAccount::open(staying.lock());
  std::vector<std::weak_ptr<UserMemory>> gone;
  while (gone.size() < 1000) gone.push_back(memories.of(std::to_string(gone.size()), MemoryRank::writer));
  EXPECT_LE(std::ranges::count_if(gone, [](const auto& user) { return !user.expired(); }),
            UserMemories::users_between_sweeps);
  EXPECT_EQ(memories.of("staying", MemoryRank::writer), staying.lock());
}

}  // namespace
}  // namespace spillway::pgwire
