#include "backup/common/progress_meter.h"

#include <gmock/gmock.h>

#include "base/units.h"
#include "io/sim/simulation.h"

namespace spillway::backup {
namespace {

using namespace std::chrono_literals;

TEST(ProgressMeter, TellsTheTimeLeftByTheRateOfThisRunAlone) {
  io::Simulation(1).run([] {
    std::vector<std::string> lines;
    ProgressMeter meter([&](const std::string& line) { lines.push_back(line); }, "copying pages", 10'000,
                        4'000);
    meter.add(1, 0);
    io::sleep_for(10s).ignore();
    meter.add(99, 4000 * MiB);
    meter.add(1, 0);
    EXPECT_THAT(lines, testing::ElementsAre(testing::MatchesRegex(
                           "copying pages: 41%, 3.9 GiB at .* MiB/s, about 10 min left")));
  });
}

}  // namespace
}  // namespace spillway::backup
