#include "pool/refill/census.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "pool/standby/internals.h"
#include "pool/testing/simulated_pool.h"

namespace spillway::pool {
namespace {

using testing::ElementsAre;

TEST(Passes, EachHeatWithEnoughPagesHasItsOwnTheHottestFirst) {
  EXPECT_THAT(plan_passes({.strays_by_heat = {900, 900, 0, 900}}, 500), ElementsAre(3, 1, 0));
  EXPECT_THAT(plan_passes({.strays_by_heat = {1, 1, 1, 1}}, 0), ElementsAre(3, 2, 1, 0));
  EXPECT_THAT(plan_passes({}, 500), ElementsAre());
}

TEST(Passes, AFewPagesShareAWalkWithTheNextHeat) {
  EXPECT_THAT(plan_passes({.strays_by_heat = {9000, 9000, 450, 90}}, 500), ElementsAre(2, 1, 0));
  EXPECT_THAT(plan_passes({.strays_by_heat = {7, 5, 3, 1}}, 500), ElementsAre(0));
}

TEST(Census, TakesNoLongerForMoreColdPagesAndStillFindsTheHotOnes) {
  SimulatedPool::run({.refill_pages_per_second = 0}, [](SimulatedPool& rig) {
    const Loader::Parts parts = rig.pool().internals().transfers.parts;
    const auto time_with = [&](uint64_t pages) {
      for (uint64_t id = Versions::pages_per_range; id < pages; ++id) {
        Entry& entry = parts.directory[PageId{id}];
        entry.residence = {};
        entry.residence.set_absent(Lsn{8});
        entry.holder = memory::Holder::nobody();
        if (id >= pages - pages / 10) entry.residence.warm();
      }
      parts.versions.note_in_use(PageId{pages - 1});
      const io::Instant start = io::now();
      const Census census = must(take_census(parts, /*has_inventory=*/true));
      EXPECT_NEAR(census.strays_by_heat[1], pages / 10, pages / 500);
      return io::now() - start;
    };
    const io::Duration of_small = time_with(1'200'000);
    EXPECT_LT(time_with(4'000'000), of_small * 1.1);
  });
}

}  // namespace
}  // namespace spillway::pool
