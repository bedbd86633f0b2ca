#include "io/tasks/preemption.h"

#include <gmock/gmock.h>

#include <numeric>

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

// Thirty computations on one simulated worker, which count the slices that they get.
class Scheduling : public testing::Test {
 protected:
  template <typename Story>
  void run_beside_long_work(Story story) {
    Simulation simulation(1);
    Machine& machine = simulation.add_machine("machine", 1);
    simulation.run([&] {
      machine.run([&] {
        TaskGroup group(machine);
        for (size_t task = 0; task < slices_.size(); ++task) group.spawn([this, task] { compute(task); });
        while (std::ranges::min(slices_) < 250) EXPECT_OK(sleep_for(1ms));
        story();
      });
    });
  }

  int all_slices() const { return std::accumulate(slices_.begin(), slices_.end(), 0); }

  std::array<int, 30> slices_{};

 private:
  // Simulated time moves only between turns.
  void compute(size_t task) {
    for (Instant last = now(); !is_cancelled();) {
      EXPECT_OK(preemption_point(1000));
      if (std::exchange(last, now()) != now()) ++slices_.at(task);
    }
  }
};

TEST_F(Scheduling, AShortTaskWaitsForOneSliceAtMostAndStarvesNobody) {
  run_beside_long_work([&] {
    const std::array at_first = slices_;
    for (const Instant end = after(50ms); now() < end;) {
      const int before = all_slices();
      yield();
      ASSERT_LE(all_slices(), before + 1);
    }
    for (size_t task = 0; task < slices_.size(); ++task) EXPECT_GT(slices_.at(task), at_first.at(task));
  });
}

TEST(LongSteps, DoNotGoAheadOfShortWorkThatCameAfterThem) {
  Simulation simulation(1);
  Machine& machine = simulation.add_machine("machine", 1);
  simulation.run([&] {
    machine.run([&] {
      int steps = 0;
      TaskGroup group(machine);
      for (int task = 0; task < 30; ++task) {
        group.spawn([&] {
          EXPECT_OK(preemption_point_before_long_step());
          ++steps;
        });
      }
      yield();
      EXPECT_LE(steps, 1);
      while (steps < 30) yield();
    });
  });
}

TEST_F(Scheduling, AComputationOfAFewSlicesDoesNotQueueBehindAllTheEndlessOnes) {
  run_beside_long_work([&] {
    const int before = all_slices();
    constexpr int looks_in_ten_slices = 160;
    for (int look = 0; look < looks_in_ten_slices; ++look) EXPECT_OK(preemption_point(1000));
    EXPECT_LE(all_slices(), before + 11);
  });
}

}  // namespace
}  // namespace spillway::io
