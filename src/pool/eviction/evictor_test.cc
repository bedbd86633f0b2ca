#include "base/testing/status_matchers.h"
#include "pool/testing/simulated_pool.h"

namespace spillway::pool {
namespace {

// Parking them elsewhere, and soon bringing them back, made other busy nodes late in turn
// (journal/what-bounded-the-rig.md).
TEST(Evictor, LeavesPagesWithAHolderThatHasOnlyJustTurnedLate) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    const double parked_before = rig.metric("parked_pages_total");
    const PoolStatistics before = rig.statistics();
    rig.machine(2).pause();
    for (uint64_t id = 0; id < 100; ++id) ASSERT_OK(rig.pages().check_whole(PageId{id}));
    ASSERT_EQ(rig.pool().memory_nodes()[2].health, memory::Health::late);
    ASSERT_GT(rig.statistics().storage_reads, before.storage_reads + 10);
    ASSERT_GT(rig.statistics().evictions, before.evictions + 90);
    EXPECT_EQ(rig.metric("parked_pages_total"), parked_before);
  });
}

}  // namespace
}  // namespace spillway::pool
