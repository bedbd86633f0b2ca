#include "storage/flush/flush_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

const StoreOptions options{.log_limit_bytes = 1000 * MiB, .buffer_bytes = 100 * MiB};

ExtentSurvey calm(uint64_t id) {
  return {.id = ExtentId{id},
          .memory_bytes = MiB,
          .lag_bytes = MiB,
          .age = 1s,
          .disk_bytes = 32 * MiB,
          .pages = 2048,
          .runs = 3};
}

TEST(FlushPolicy, WithoutPressureItFlushesOnlyWhenTheLogIsQuietOrABufferIsOldOrAwaited) {
  std::vector extents{calm(0), calm(1)};
  EXPECT_TRUE(plan_flush(extents, 0s, options).extents.empty());
  EXPECT_FALSE(plan_flush(extents, 5s, options).extents.empty());
  extents[0].is_awaited = true;
  EXPECT_THAT(plan_flush(extents, 0s, options).extents, ElementsAre(ExtentId{0}));
  extents[1].age = 2min;
  EXPECT_THAT(plan_flush(extents, 0s, options).extents, ElementsAre(ExtentId{1}));
}

TEST(FlushPolicy, TheHighestPressurePicksTheExtentAndSetsThePace) {
  std::vector extents{calm(0), calm(1), calm(2)};
  extents[0].memory_bytes = 66 * MiB;
  const FlushPlan for_memory = plan_flush(extents, 0s, options);
  EXPECT_THAT(for_memory.extents, ElementsAre(ExtentId{0}));

  extents[1].lag_bytes = 350 * MiB;
  const FlushPlan for_lag = plan_flush(extents, 0s, options);
  EXPECT_THAT(for_lag.extents, ElementsAre(ExtentId{1}));
  EXPECT_FALSE(for_lag.fold);
  EXPECT_GT(for_lag.bytes_per_second(), for_memory.bytes_per_second());

  extents[2].disk_bytes = 74 * MiB;
  const FlushPlan for_disk = plan_flush(extents, 0s, options);
  EXPECT_THAT(for_disk.extents, ElementsAre(ExtentId{2}));
  EXPECT_TRUE(for_disk.fold);
}

TEST(FlushPolicy, AnExtentThatCannotBeFlushedDoesNotHoldUpTheOthers) {
  std::vector extents{calm(0), calm(1)};
  extents[0].can_flush = false;
  extents[0].lag_bytes = 900 * MiB;
  extents[1].memory_bytes = 70 * MiB;
  EXPECT_THAT(plan_flush(extents, 0s, options).extents, ElementsAre(ExtentId{1}));
}

TEST(FlushPolicy, NoMoreIsFlushedForMemoryThatTheFlushesUnderWayWillFree) {
  std::vector extents{calm(0), calm(1)};
  extents[0].can_flush = false;
  extents[0].is_flushing = true;
  extents[0].memory_bytes = 70 * MiB;
  const FlushPlan plan = plan_flush(extents, 0s, options);
  EXPECT_TRUE(plan.extents.empty());
  EXPECT_GT(plan.pressure, 0);
}

TEST(FlushPolicy, ExtentsThatFellBehindTogetherAreFlushedAtAnEvenRate) {
  std::vector<ExtentSurvey> extents;
  for (uint64_t id = 0; id < 50; ++id) extents.push_back(calm(id));
  for (int step = 0; step < 100; ++step) {
    for (ExtentSurvey& extent : extents) extent.lag_bytes += 10 * MiB;
    int flushes = 0;
    for (FlushPlan plan; !(plan = plan_flush(extents, 0s, options)).extents.empty(); ++flushes) {
      extents[raw(plan.extents.front())].lag_bytes = 0;
    }
    // All 50 are due once in 250 MiB of log.
    EXPECT_LE(flushes, 3) << "in step " << step;
    for (const ExtentSurvey& extent : extents) ASSERT_LE(extent.lag_bytes, 250 * MiB);
  }
}

TEST(FlushPolicy, OneSurveyOfALargeStorePlansSeveralFlushes) {
  std::vector<ExtentSurvey> extents;
  for (uint64_t id = 0; id < 300; ++id) extents.push_back(calm(id));
  extents[70].memory_bytes = 4 * MiB;
  extents[20].memory_bytes = 3 * MiB;
  extents[110].memory_bytes = 2 * MiB;
  EXPECT_THAT(plan_flush(extents, 0s, options).extents,
              ElementsAre(ExtentId{70}, ExtentId{20}, ExtentId{110}));
}

TEST(FlushPolicy, WhatFreePagesTakeForGoodIsNoPressure) {
  std::vector<ExtentSurvey> extents;
  for (uint64_t id = 0; id < 200; ++id) {
    extents.push_back({.id = ExtentId{id}, .disk_bytes = 128 * KiB, .runs = 2, .free_pages = 2048});
  }
  EXPECT_TRUE(plan_flush(extents, 0s, options).extents.empty());
}

TEST(FlushPolicy, FreedPagesAreFoldedAwayWithoutHurry) {
  std::vector extents{calm(0), calm(1)};
  extents[0].pages -= 100;
  extents[0].dead_pages = 100;
  EXPECT_TRUE(plan_flush(extents, 0s, options).extents.empty());
  extents[0].are_dead_pages_overdue = true;
  EXPECT_THAT(plan_flush(extents, 0s, options).extents, ElementsAre(ExtentId{0}));

  extents[1].dead_pages = std::exchange(extents[1].pages, 0);
  const FlushPlan plan = plan_flush(extents, 0s, options);
  EXPECT_THAT(plan.extents, ElementsAre(ExtentId{1}));
  EXPECT_TRUE(plan.fold);
  EXPECT_LT(plan.bytes_per_second(), 128 * MiB);
}

}  // namespace
}  // namespace spillway::storage
