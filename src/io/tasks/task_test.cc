#include "io/tasks/task.h"

#include <absl/functional/function_ref.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <stdexcept>
#include <thread>

#include "base/memory_account.h"
#include "base/testing/status_matchers.h"
#include "io/tasks/priority.h"
#include "io/tasks/sync.h"
#include "io/testing/any_environment.h"

namespace spillway::io {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST_IN_BOTH_WORLDS(Tasks);

TEST_P(Tasks, StayOnTheWorkerTheyWereGiven) {
  run([](Environment& environment) {
    TaskGroup group(environment);
    for (size_t worker = 0; worker < 2 * workers; ++worker) {
      group.spawn_on(worker, [worker] {
        EXPECT_OK(sleep_for(1ms));
        EXPECT_EQ(worker_index(), worker % workers);
      });
    }
    group.join();
  });
}

TEST_P(Tasks, CancellationEndsEveryWaitOfNestedGroups) {
  run([](Environment& environment) {
    Event started;
    Code inner_result = Code::ok;
    TaskGroup outer(environment);
    outer.spawn_on(1, [&] {
      TaskGroup inner(environment);
      inner.spawn_on(2, [&] {
        started.set();
        inner_result = sleep_until(no_deadline).code();
      });
      inner.join();
      EXPECT_CODE(sleep_for(1h), Code::cancelled);
    });
    ASSERT_OK(started.wait(no_deadline));
    outer.cancel_and_join();
    EXPECT_EQ(inner_result, Code::cancelled);
  });
}

TEST(Turns, UrgentWakesRunFirstAndTheEndOfTheTurnLast) {
  Simulation simulation(1);  // Its turns never run out of time.
  simulation.run([&] {
    std::vector<std::string> order;
    Wakeup sender;
    Wakeup normal;
    Wakeup urgent;
    TaskGroup group(simulation.environment());
    const auto record = [&](Wakeup& wakeup, const char* name) {
      group.spawn([&, name] {
        EXPECT_OK(wakeup.wait(no_deadline));
        if (&wakeup == &sender) yield_until_end_of_turn();
        order.emplace_back(name);
      });
    };
    record(sender, "sender");
    record(normal, "normal");
    record(urgent, "urgent");
    yield();
    sender.wake();
    normal.wake();
    urgent.wake(Urgency::urgent);
    group.join();
    EXPECT_THAT(order, ElementsAre("urgent", "normal", "sender"));
  });
}

TEST(Turns, AHurriedTaskRunsFirstUntilItsNextUnitOfWork) {
  Simulation simulation(1);
  simulation.run([&] {
    std::vector<int> order;
    std::vector<Wakeup> wakeups(3);
    TaskGroup group(simulation.environment());
    for (const int number : {0, 1, 2}) {
      group.spawn([&, number] {
        set_hurried(number > 0);
        if (number == 2) const UnitOfWork next;
        EXPECT_OK(wakeups[number].wait(no_deadline));
        order.push_back(number);
      });
    }
    yield();
    for (Wakeup& wakeup : wakeups) wakeup.wake();
    group.join();
    EXPECT_THAT(order, ElementsAre(1, 0, 2));
  });
}

TEST(Turns, AHurriedTaskRunsFirstWhenItsTimerExpires) {
  Simulation simulation(1);
  simulation.run([&] {
    std::vector<int> order;
    const Instant time = after(1ms);
    TaskGroup group(simulation.environment());
    for (const int number : {0, 1, 2, 3}) {
      group.spawn([&, number] {
        set_hurried(number == 2);
        EXPECT_OK(sleep_until(time));
        order.push_back(number);
      });
    }
    group.join();
    EXPECT_EQ(order.front(), 2);
  });
}

TEST_P(Tasks, ATimerLeftByAnEarlierWaitDoesNotEndALaterOne) {
  run([](Environment& environment) {
    Wakeup wakeup;
    TaskGroup group(environment);
    group.spawn([&] { wakeup.wake(); });
    wakeup.wait(after(2ms)).ignore();
    const Deadline later = after(20ms);
    EXPECT_OK(sleep_until(later));
    EXPECT_GE(now(), later);
  });
}

TEST_P(Tasks, AWakeRacingWithADeadlineIsNeverLost) {
  run([](Environment& environment) {
    constexpr int rounds = 2000;
    std::vector<Wakeup> pings(rounds);
    std::vector<Wakeup> pongs(rounds);
    const auto wait_impatiently = [](Wakeup& wakeup) {
      while (!wakeup.wait(after(5us)).ok()) {
      }
    };
    TaskGroup group(environment);
    group.spawn_on(1, [&] {
      for (int round = 0; round < rounds; ++round) {
        wait_impatiently(pings[round]);
        pongs[round].wake();
      }
    });
    for (int round = 0; round < rounds; ++round) {
      pings[round].wake();
      wait_impatiently(pongs[round]);
    }
    group.join();
  });
}

TEST_P(Tasks, EachKeepsItsOwnExceptionAcrossASuspension) {
  run([](Environment& environment) {
    TaskGroup group(environment);
    for (const std::string name : {"first", "second"}) {
      group.spawn([name] {
        try {
          try {
            throw std::runtime_error(name);
          } catch (...) {
            yield();
            throw;
          }
        } catch (const std::runtime_error& caught) {
          EXPECT_EQ(caught.what(), name);
        }
      });
    }
    group.join();
  });
}

TEST_P(Tasks, BusyTasksDoNotStarveTimers) {
  run([](Environment& environment) {
    Semaphore ping(1);
    Semaphore pong(0);
    TaskGroup group(environment);
    group.spawn([&] {
      while (ping.acquire(no_deadline).ok() && !is_cancelled()) pong.release();
    });
    group.spawn([&] {
      while (pong.acquire(no_deadline).ok() && !is_cancelled()) ping.release();
    });
    EXPECT_OK(sleep_for(1ms));
  });
}

TEST(Deadlines, ExpireOnTimeHoweverManyThereAre) {
  Simulation simulation(1);
  simulation.run([&] {
    TaskGroup group(simulation.environment());
    for (int task = 0; task < 200; ++task) {
      group.spawn([&] {
        for (int round = 0; round < 20; ++round) {
          const Deadline deadline = after(simulation.random().between(1ms, 1s));
          EXPECT_OK(sleep_until(deadline));
          EXPECT_THAT(now() - deadline, testing::AllOf(testing::Ge(0us), testing::Le(2us)));
        }
      });
    }
    group.join();
  });
}

// Calls `at_bottom` with the address of a frame that lies about 256 bytes deeper for each level.
[[gnu::noinline]] void descend(int levels, absl::FunctionRef<void(volatile char*)> at_bottom) {
  volatile char frame[200] = {1};
  if (levels == 0) return at_bottom(frame);
  descend(levels - 1, at_bottom);
  frame[0] = frame[1];
}

TEST(Stacks, AClientPaysForADeepStackWhileItWaitsThereAndGivesItBackAfterwards) {
  if (__has_feature(address_sanitizer) || __has_feature(thread_sanitizer)) GTEST_SKIP();
  RealEnvironment environment;
  TaskGroup group(environment);
  const auto client = [] {
    const auto account = MemoryAccount::open(std::make_shared<UserMemory>(MemoryRank::reader));
    const ChargedTo connection(account.get());
    void* page = nullptr;
    descend(2000, [&](volatile char* frame) {
      page = const_cast<char*>(frame) - reinterpret_cast<uintptr_t>(frame) % 4096;
      yield();
      EXPECT_GT(account->used_bytes(), 350 * KiB);
    });
    yield();
    unsigned char is_resident = 1;
    ASSERT_EQ(mincore(page, 1, &is_resident), 0);
    EXPECT_EQ(is_resident & 1, 0);
    EXPECT_EQ(account->used_bytes(), 0);
  };
  group.spawn(client, StackSize::large);
  group.join();
}

TEST(OrdinaryThreads, WaitAndWakeLikeTasks) {
  RealEnvironment environment;
  Event question;
  Event answer;
  TaskGroup group(environment);
  group.spawn([&] {
    EXPECT_OK(question.wait(no_deadline));
    answer.set();
  });
  EXPECT_CODE(answer.wait(after(1ms)), Code::timed_out);
  question.set();
  EXPECT_OK(answer.wait(no_deadline));
}

}  // namespace
}  // namespace spillway::io
