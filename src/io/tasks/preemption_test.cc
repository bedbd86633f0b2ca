#include "io/tasks/preemption.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "io/testing/any_environment.h"

namespace spillway::io {
namespace {

using namespace std::chrono_literals;

TEST_IN_BOTH_WORLDS(Preemption);

Status compute_for_ever() {
  while (true) RETURN_IF_ERROR(preemption_point());
}

Status fail_if_cancelled() { return is_cancelled() ? Status(Code::cancelled, "cancelled") : Status(); }

TEST_P(Preemption, AnEndlessComputationLetsATimerFireAndThenStops) {
  run([](Environment& environment) {
    TaskGroup group(environment);
    group.spawn([] {
      const InterruptScope scope(fail_if_cancelled);
      EXPECT_TRUE(compute_for_ever().is(Code::cancelled));
    });
    EXPECT_OK(sleep_for(5ms));
    group.cancel_and_join();
  });
}

TEST_P(Preemption, ATaskThatWaitsMoreOftenThanItsSliceEndsIsInterruptedToo) {
  run([](Environment&) {
    bool should_stop = false;
    const auto check = [&] { return should_stop ? Status(Code::timed_out, "too late") : Status(); };
    const InterruptScope scope(check);
    EXPECT_OK(preemption_point());
    should_stop = true;
    EXPECT_OK(sleep_for(1ms));
    EXPECT_TRUE(preemption_point().is(Code::timed_out));
  });
}

TEST_P(Preemption, AScopeBelongsToItsTaskAndTheInnermostCounts) {
  run([](Environment& environment) {
    const auto always = [] { return Status(Code::cancelled, "cancelled"); };
    const InterruptScope scope(always);
    run_task(environment, worker_index(), [] { EXPECT_OK(preemption_point(1000)); });
    {
      const auto finish = InterruptScope::uninterruptible();
      EXPECT_OK(preemption_point(1000));
    }
    EXPECT_TRUE(preemption_point(1000).is(Code::cancelled));
  });
}

}  // namespace
}  // namespace spillway::io
