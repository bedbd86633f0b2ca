#include "io/tasks/sync.h"

#include <mutex>

#include "base/testing/status_matchers.h"
#include "io/testing/any_environment.h"

namespace spillway::io {
namespace {

using namespace std::chrono_literals;

TEST_IN_BOTH_WORLDS(Sync);

TEST_P(Sync, AMutexExcludesAcrossSuspensionsWorkersAndTimeouts) {
  run([](Environment& environment) {
    Mutex mutex;
    int total = 0;
    TaskGroup group(environment);
    for (size_t task = 0; task < 16; ++task) {
      group.spawn_on(task, [&] {
        for (int round = 0; round < 100; ++round) {
          while (!mutex.lock_until(after(200us)).ok()) {
          }
          const int seen = total;
          yield();
          total = seen + 1;
          mutex.unlock();
        }
      });
    }
    group.join();
    EXPECT_EQ(total, 1600);
  });
}

TEST_P(Sync, SmallRequestsWaitBehindALargeOneUntilItGivesUp) {
  run([](Environment& environment) {
    Semaphore semaphore(1);
    TaskGroup large(environment);
    large.spawn([&] { EXPECT_CODE(semaphore.acquire(5, no_deadline), Code::cancelled); });
    yield();
    EXPECT_CODE(semaphore.acquire(after(1ms)), Code::timed_out);
    large.cancel();
    EXPECT_OK(semaphore.acquire(no_deadline));
    EXPECT_EQ(semaphore.available(), 0);
  });
}

}  // namespace
}  // namespace spillway::io
