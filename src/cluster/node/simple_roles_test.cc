#include "cluster/node/simple_roles.h"

#include <gtest/gtest.h>

namespace spillway::cluster {
namespace {

TEST(StoreTrouble, ACopySaysHowFarItHasComeOnceThatIsKnown) {
  EXPECT_EQ(trouble_of_store({.unsound_shards = 9, .missing_extents = 195}),
            "is still copying pages from the others");
  EXPECT_EQ(
      trouble_of_store(
          {.unsound_shards = 9, .missing_extents = 115, .copied_extents = 80, .copy_seconds_left = 1400}),
      "is still copying pages from the others: 80 of 195 extents are done, and about 23 min is left");
}

TEST(StoreTrouble, ACopyIsOverOnlyWhenACheckpointHasMadeItDurable) {
  EXPECT_EQ(trouble_of_store({.unsound_shards = 1, .copied_extents = 195}),
            "is still copying pages from the others");
  EXPECT_EQ(trouble_of_store({.copied_extents = 195}), "");
}

TEST(StoreTrouble, DamageIsNotCalledACopy) {
  EXPECT_EQ(trouble_of_store({.unsound_shards = 1, .damaged_pages = 3}), "has 3 damaged pages to repair");
}

}  // namespace
}  // namespace spillway::cluster
