#include "storage/flush/merge_policy.h"

#include <gtest/gtest.h>

#include "storage/files/run.h"

namespace spillway::storage {
namespace {

// An extent's runs, as the flusher would leave them.
struct RunStack {
  // Returns the bytes written.
  uint64_t flush(uint64_t bytes) {
    const Merge merge = plan_merge(id, runs, bytes, 0, {});
    EXPECT_GT(merge.kept_runs, 0);
    runs.resize(merge.kept_runs);
    runs.push_back({merge.input_bytes, merge.level});
    EXPECT_LE(runs.size(), max_runs_per_extent);
    return merge.input_bytes;
  }

  ExtentId id{};
  std::vector<RunSurvey> runs{{32 * MiB, RunOrigin::folded}};
};

TEST(MergePolicy, RunsAreMergedOnlyAtTheLimitOrWhenReadsPayForIt) {
  std::vector<RunSurvey> runs{{32 * MiB, RunOrigin::folded}, {MiB}, {MiB}, {MiB}};
  EXPECT_EQ(plan_merge(ExtentId{0}, runs, MiB, 0, {}).kept_runs, 4);
  EXPECT_EQ(plan_merge(ExtentId{0}, runs, MiB, 200, {}).kept_runs, 1);
  runs.resize(max_runs_per_extent, {MiB});
  EXPECT_EQ(plan_merge(ExtentId{0}, runs, MiB, 0, {}).kept_runs, 1);
}

TEST(MergePolicy, TheRedoOfALargeStoreIsWrittenLessThanFourTimesBeforeItsFold) {
  constexpr uint64_t flushes = 2500;
  RunStack extent;
  uint64_t written = 0;
  for (uint64_t flush = 0; flush < flushes; ++flush) written += extent.flush(12 * KiB);
  EXPECT_LT(written, 3.7 * flushes * 12 * KiB);
}

TEST(MergePolicy, LargeFlushesKeepFewerRuns) {
  RunStack extent;
  for (int flush = 0; flush < 30; ++flush) {
    extent.flush(MiB);
    EXPECT_LE(extent.runs.size(), 8);
  }
}

TEST(MergePolicy, ExtentsThatWereLoadedTogetherDoNotAllMergeInTheSameRound) {
  std::vector<RunStack> extents;
  for (uint64_t id = 0; id < 4000; ++id) extents.push_back({ExtentId{id}, {{32 * MiB}}});
  for (int round = 0; round < 1200; ++round) {
    uint64_t written = 0;
    for (RunStack& extent : extents) written += extent.flush(12 * KiB);
    ASSERT_LE(written, 12 * extents.size() * 12 * KiB) << "in round " << round;
  }
}

}  // namespace
}  // namespace spillway::storage
