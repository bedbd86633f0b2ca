#include "sql_clients.h"

#include <gtest/gtest.h>

namespace spillway::simulation {
namespace {

TEST(WrongError, IsNotAFairOneAfterWhichTheServerStops) {
  EXPECT_FALSE(is_wrong_error("C(BEGIN) E(ERROR 23505) closed", "23"));
  EXPECT_TRUE(is_wrong_error("C(BEGIN) E(ERROR 23505) closed", "none"));
  EXPECT_TRUE(is_wrong_error("C(BEGIN) E(ERROR 22012) closed", "23"));
  EXPECT_TRUE(is_wrong_error("C(BEGIN) E(ERROR 23505) E(FATAL XX000) closed", "23"));
}

}  // namespace
}  // namespace spillway::simulation
