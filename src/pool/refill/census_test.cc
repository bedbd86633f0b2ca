#include "pool/refill/census.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace spillway::pool
