#include "pool/local/reuse_sampler.h"

#include <gtest/gtest.h>

#include <random>

namespace spillway::pool {
namespace {

TEST(ReuseSampler, ItFindsAHotSetOfAnySize) {
  for (const uint64_t pages : {20'000, 1'000'000}) {
    ReuseSampler sampler;
    std::mt19937_64 random(pages);
    for (uint64_t miss = 0; miss < 12 * pages; ++miss)
      sampler.note_miss(PageId{7 * pages + random() % pages});
    EXPECT_NEAR(sampler.hot_pages(), pages, pages / 20);
  }
}

TEST(ReuseSampler, ItTellsWhatMoreMemoryWouldSaveAndFollowsAHotSetThatShrinks) {
  ReuseSampler sampler;
  std::mt19937_64 random(1);
  for (int miss = 0; miss < 2'000'000; ++miss) sampler.note_miss(PageId{random() % 100'000});
  EXPECT_NEAR(sampler.share_saved(50'000, 10'000), 0.2, 0.03);

  for (int miss = 0; miss < 2'000'000; ++miss) sampler.note_miss(PageId{random() % 30'000});
  EXPECT_NEAR(sampler.hot_pages(), 30'000, 1'500);
  EXPECT_EQ(sampler.share_saved(50'000, 10'000), 0);
}

TEST(ReuseSampler, PagesThatAreMissedOnceAreNotHot) {
  ReuseSampler sampler;
  for (uint64_t page = 0; page < 1'000'000; ++page) sampler.note_miss(PageId{page});
  EXPECT_EQ(sampler.hot_pages(), 0);
  EXPECT_EQ(sampler.share_saved(1'000, 1'000'000), 0);
}

}  // namespace
}  // namespace spillway::pool
