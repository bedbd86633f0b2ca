#include "io/real/processor_times.h"

#include <gtest/gtest.h>

#include <sstream>

namespace spillway::io {
namespace {

ProcessorTimes times_in(const char* proc_stat) {
  std::istringstream text(proc_stat);
  return ProcessorTimes::parse(text);
}

TEST(ProcessorTimes, TheStolenShareIsOfAllTimeButThatOfGuests) {
  const ProcessorTimes earlier = times_in("cpu  100 0 50 800 0 0 0 50 70 0\ncpu0 1 2 3");
  EXPECT_EQ(times_in("cpu  150 0 65 810 0 0 0 75 90 0\ncpu0 1 2 3").stolen_share_since(earlier), 0.25);
}

TEST(ProcessorTimes, ASystemThatDoesNotTellHasNothingStolen) {
  EXPECT_EQ(times_in("cpu  1 2 3 4\ncpu0 1 2 3 4").stolen_share_since(times_in("")), 0);
}

}  // namespace
}  // namespace spillway::io
