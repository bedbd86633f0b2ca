#include "base/memory_budget.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "base/ids.h"

namespace spillway {
namespace {

TEST(MemoryBudget, WhatCanSpillGivesWayFirstAndWhatIsVitalLast) {
  MemoryBudget sorts(192 * MiB);
  MemoryShare sort(sorts, 1);
  EXPECT_FALSE(sort.try_resize(193 * MiB, MemoryNeed::refusable));
  MemoryReservation hog;
  hog.resize(raw(MemoryNeed::spillable));
  EXPECT_FALSE(sort.try_resize(1, MemoryNeed::spillable));
  EXPECT_TRUE(sort.try_resize(1, MemoryNeed::refusable));
  hog.resize(raw(MemoryNeed::refusable));
  EXPECT_FALSE(sort.try_resize(2, MemoryNeed::refusable));
  EXPECT_TRUE(sort.try_resize(2, MemoryNeed::vital));
}

TEST(MemoryBudget, ASmallShareIsNeitherCountedNorRefused) {
  MemoryBudget nothing(0);
  MemoryShare small(nothing);
  EXPECT_TRUE(small.try_resize(MemoryShare::usual_step_bytes - 1, MemoryNeed::spillable));
  EXPECT_EQ(nothing.used_bytes(), 0);
  EXPECT_FALSE(small.try_resize(MemoryShare::usual_step_bytes, MemoryNeed::spillable));
}

TEST(MemoryBudget, RacingThreadsAreNeverGrantedTheSameRoom) {
  MemoryBudget budget(150 * MiB);
  std::atomic<int> holders = 0;
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int round = 0; round < 100'000; ++round) {
        MemoryShare share(budget);
        if (!share.try_resize(100 * MiB, MemoryNeed::spillable)) continue;
        ASSERT_EQ(++holders, 1);
        --holders;
      }
    });
  }
  threads.clear();
  EXPECT_EQ(budget.used_bytes(), 0);
}

}  // namespace
}  // namespace spillway
