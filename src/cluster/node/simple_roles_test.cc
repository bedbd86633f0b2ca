#include "cluster/node/simple_roles.h"

#include <gtest/gtest.h>

#include "base/units.h"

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
  EXPECT_EQ(trouble_of_store({.has_caught_up = true, .copied_extents = 195}), "");
}

TEST(StoreTrouble, AStoreThatHasShownNothingIsNotWell) {
  EXPECT_EQ(trouble_of_store({}), "is still catching up with the log");
}

TEST(StoreTrouble, AStoreThatHasItsPagesOnlyInMemoryIsNotWell) {
  EXPECT_EQ(trouble_of_store({.has_caught_up = true, .cannot_write = true}),
            "cannot write its pages; look at its disk, which may be full");
  EXPECT_EQ(
      trouble_of_store({.has_caught_up = true, .is_checkpoint_overdue = true, .applied = Lsn{50 * MiB}}),
      "has not written the last 50.0 MiB of log to its pages");
}

TEST(StoreTrouble, DamageIsNotCalledACopy) {
  EXPECT_EQ(trouble_of_store({.unsound_shards = 1, .damaged_pages = 3}), "has 3 damaged pages to repair");
}

}  // namespace
}  // namespace spillway::cluster
