#include "io/tasks/preemption.h"

#include <gmock/gmock.h>

#include <numeric>

#include "base/testing/status_matchers.h"
#include "io/tasks/priority.h"
#include "io/tasks/sync.h"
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

  // How many slices the others get meanwhile.
  int compute_for(int slices) const {
    const int before = all_slices();
    for (int look = 0; look < 16 * slices; ++look) EXPECT_OK(preemption_point(1000));
    return all_slices() - before;
  }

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
  run_beside_long_work([&] { EXPECT_LE(compute_for(10), 11); });
}

void compute_between_waits() {
  for (int wait = 0; wait < 1000; ++wait) {
    for (int look = 0; look < 4; ++look) EXPECT_OK(preemption_point(1000));
    EXPECT_OK(sleep_for(100us));
  }
}

TEST_F(Scheduling, AScanThatOftenWaitsSinksAllTheSameAndTheNextRequestStartsAfresh) {
  run_beside_long_work([&] {
    compute_between_waits();
    EXPECT_FALSE(is_long_work());
    {
      const UnitOfWork scan;
      compute_between_waits();
      EXPECT_TRUE(is_long_work());
      EXPECT_GE(compute_for(3), 60);
    }
    const UnitOfWork payment;
    EXPECT_FALSE(is_long_work());
    EXPECT_LE(compute_for(1), 1);
  });
}

TEST_F(Scheduling, LongWorkGoesFirstForAsLongAsItIsLentPriority) {
  run_beside_long_work([&] {
    const UnitOfWork batch;
    compute_for(200);
    InheritedPriority::of_this_task()->lend_until(after(1s));
    EXPECT_FALSE(is_long_work());
    EXPECT_LE(compute_for(20), 20);
    EXPECT_OK(sleep_for(1s));
    EXPECT_GE(compute_for(3), 60);
  });
}

TEST(LongWork, ACrowdThatWakesTogetherDoesNotGoAheadOfShortWork) {
  Simulation simulation(1);
  Machine& machine = simulation.add_machine("machine", 1);
  simulation.run([&] {
    machine.run([&] {
      int waiting = 0;
      Event pages_have_come;
      TaskGroup group(machine);
      for (int task = 0; task < 30; ++task) {
        group.spawn([&] {
          const UnitOfWork join;
          while (!is_long_work()) EXPECT_OK(preemption_point(1000));
          ++waiting;
          EXPECT_OK(pages_have_come.wait(no_deadline));
          --waiting;
        });
      }
      while (waiting < 30) yield();
      pages_have_come.set();
      yield();
      EXPECT_GE(waiting, 28);
      while (waiting > 0) yield();
    });
  });
}

TEST(BackgroundWork, DoesNotGoAheadOfShortWorkThatWakesAfterIt) {
  Simulation simulation(1);
  Machine& machine = simulation.add_machine("machine", 1);
  simulation.run([&] {
    machine.run([&] {
      int logins = 0;
      Event proofs_have_come;
      TaskGroup group(machine);
      for (int task = 0; task < 30; ++task) {
        group.spawn([&] {
          const BackgroundScope background;
          EXPECT_OK(proofs_have_come.wait(no_deadline));
          ++logins;
        });
      }
      EXPECT_OK(sleep_for(100ms));
      proofs_have_come.set();
      yield();
      EXPECT_LE(logins, 1);
      while (logins < 30) yield();
    });
  });
}

}  // namespace
}  // namespace spillway::io
