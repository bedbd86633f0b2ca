#include "pool/local/read_ahead_budget.h"

#include <array>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

TEST(ReadAheadBudget, IsSharedByTheScansThatKeepAsking) {
  io::Simulation simulation(1);
  simulation.run([] {
    ReadAheadBudget budget(1000);
    std::array<ReadAheadBudget::Ticket, 10> scans;
    for (ReadAheadBudget::Ticket& scan : scans) budget.pages_for(scan);
    for (int round = 0; round < 50; ++round) {
      for (ReadAheadBudget::Ticket& scan : scans) EXPECT_EQ(budget.pages_for(scan), 100);
      ASSERT_OK(io::sleep_for(10ms));
    }
    ASSERT_OK(io::sleep_for(200ms));
    EXPECT_EQ(budget.pages_for(scans.front()), 1000);
  });
}

}  // namespace
}  // namespace spillway::pool
