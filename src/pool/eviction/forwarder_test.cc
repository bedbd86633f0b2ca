#include "base/testing/status_matchers.h"
#include "io/tasks/run_task.h"
#include "pool/testing/simulated_pool.h"

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

// Among clients it fell behind their redo, and pages could then not leave (journal/what-bounded-the-rig.md).
TEST(Forwarder, KeepsUpWhileNoWorkerOfTheClientsHasTimeForIt) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    log::Tail& tail = rig.storage().tail();
    while (rig.metric("forwarding_lag_bytes") == 0) {  // Until a commit meets it in its pause.
      ASSERT_OK(rig.pages().change(PageId{1}, 0));
      ASSERT_OK(tail.wait_durable(tail.end(), io::after(1s)));
    }
    io::Machine& primary = rig.primary();
    const double lag_bytes = io::run_task(primary, io::reserved_worker_index, [&] {
      for (size_t worker = 0; worker < primary.worker_count(); ++worker) {
        if (worker != io::worker_index()) primary.hold_worker(worker, 20ms);
      }
      io::sleep_for(10ms).ignore();
      return rig.metric("forwarding_lag_bytes");
    });
    EXPECT_EQ(lag_bytes, 0);
  });
}

}  // namespace
}  // namespace spillway::pool
