#include <gmock/gmock.h>
#include <unistd.h>

#include <thread>

#include "base/testing/status_matchers.h"
#include "io/real/environment.h"

namespace spillway::io {
namespace {

using namespace std::chrono_literals;

TEST(WorkerThread, HearsTheOrderToStopWhileItSpins) {
  alarm(60);  // One that misses it sleeps for an hour.
  {
    RealEnvironment environment({.longest_spin = 10s});
    EXPECT_OK(environment.run([] { return sleep_for(1ms); }));  // A short wait, so it spins through the next.
    std::this_thread::sleep_for(50ms);
  }
  alarm(0);
}

}  // namespace
}  // namespace spillway::io
