#include "io/real/watchdog.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "base/testing/status_matchers.h"
#include "io/real/environment.h"
#include "io/tasks/preemption.h"

namespace spillway::io {
namespace {

using namespace std::chrono_literals;

constexpr Duration short_limit = 200ms;

void use_cpu_time(Duration amount) {
  const auto used = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  };
  for (const Duration end = used() + amount; used() < end;) {
  }
}

TEST(WatchdogDeathTest, EndsAProcessWhoseWorkerComputesWithoutYielding) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto get_stuck = [] {
    spdlog::set_default_logger(spdlog::stderr_logger_mt("stuck"));
    RealEnvironment environment({.workers = 2, .watchdog_limit = short_limit});
    run_task(environment, 1, [] { use_cpu_time(20s); });
  };
  EXPECT_EXIT(get_stuck(), testing::ExitedWithCode(EXIT_FAILURE), "worker-1 is stuck");
}

// For the watchdog, this is the same as a process that was stopped in the middle of a task.
TEST(Watchdog, IgnoresTimeInWhichAWorkerDidNotRun) {
  RealEnvironment environment({.watchdog_limit = short_limit});
  environment.run([] { std::this_thread::sleep_for(3 * short_limit); });
}

// Counting alone would look at the clock only after 64 of these steps, which is beyond the limit.
TEST(Watchdog, MakesATaskWithDearStepsYield) {
  RealEnvironment environment({.watchdog_limit = 2s});
  environment.run([&] {
    bool other_has_run = false;
    TaskGroup other(environment);
    EXPECT_OK(preemption_point(1000));
    other.spawn([&] { other_has_run = true; });
    int steps = 0;
    while (!other_has_run) {
      ++steps;
      use_cpu_time(50ms);
      EXPECT_OK(preemption_point());
    }
    EXPECT_LT(steps, 32);
  });
}

TEST(Watchdog, LeavesAloneATaskThatComputesForLongAndYields) {
  RealEnvironment environment({.watchdog_limit = short_limit});
  environment.run([] {
    for (int step = 0; step < 500; ++step) {
      use_cpu_time(1ms);
      EXPECT_OK(preemption_point(1000));
    }
  });
}

}  // namespace
}  // namespace spillway::io
