// Who waits for a keeper that lags.
#include "base/readings.h"
#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using LaggingKeeper = Story;

TEST_F(LaggingKeeper, HoldsUpALoadThatCommitsInBatchesButNeitherItsRowsNorAPayment) {
  tell([&] {
    commit_rows(numbered_rows(0, 30'000));
    database().storage().tail().bulk_pace().set_slowest(Lsn{});
    const double waits_before = metric_of(database().storage().tail(), "bulk_waits_total");

    bool has_loaded = false;
    io::TaskGroup load(machine());
    load.spawn([&] {
      commit_rows(numbered_rows(100'000, 1000, 1000));
      has_loaded = true;
    });
    ASSERT_OK(io::sleep_for(std::chrono::milliseconds(50)));
    ASSERT_FALSE(has_loaded);
    commit_rows(numbered_rows(100'000, 3));
    EXPECT_FALSE(has_loaded);
    EXPECT_EQ(metric_of(database().storage().tail(), "bulk_waits_total"), waits_before + 1);
    load.join();
  });
}

}  // namespace
}  // namespace spillway::txn
