#include "io/tasks/turn_batch.h"

#include <gmock/gmock.h>

#include <numeric>
#include <vector>

#include "io/sim/simulation.h"
#include "io/tasks/priority.h"
#include "io/tasks/task.h"

namespace spillway::io {
namespace {

using ::testing::ElementsAre;

class TurnBatches : public ::testing::Test {
 protected:
  // Starts the tasks from a task, so that all are ready in one turn.
  void run_tasks(size_t count, const std::function<void(int)>& body) {
    simulation_.run([&] {
      machine_.run([&] {
        TaskGroup group(machine_);
        for (size_t i = 0; i < count; ++i) group.spawn([&body, i] { body(static_cast<int>(i)); });
        group.join();
      });
    });
  }

  int negate(TurnBatch<int>& batch, int number, BatchTerms terms = {}) {
    batch.join(
        number,
        [this](std::span<int* const> numbers) {
          sizes_.push_back(numbers.size());
          for (int* each : numbers) seen_.push_back(std::exchange(*each, -*each));
        },
        terms);
    return number;
  }

  // A turn ends by the clock, so with a real one a busy machine would split the batches.
  Simulation simulation_{1};
  Machine& machine_ = simulation_.add_machine("machine", 1);
  TurnBatch<int> first_;
  TurnBatch<int> second_;
  std::vector<size_t> sizes_;
  std::vector<int> seen_;
};

TEST_F(TurnBatches, EveryRequestIsServedOnceInOrderOfArrival) {
  constexpr size_t tasks = 3 * max_turn_batch + 5;
  run_tasks(tasks, [&](int number) { EXPECT_EQ(negate(first_, number), -number); });
  std::vector<int> expected(tasks);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(seen_, expected);
  EXPECT_THAT(sizes_, ::testing::Each(::testing::Le(max_turn_batch)));
  EXPECT_LT(sizes_.size(), tasks / 2);
}

TEST_F(TurnBatches, TasksGoFromStageToStageTogether) {
  run_tasks(3, [&](int number) { EXPECT_EQ(negate(second_, negate(first_, number)), number); });
  EXPECT_THAT(sizes_, ElementsAre(3, 3));
}

TEST_F(TurnBatches, ABatchRunsEvenIfOtherTasksAreAlwaysReady) {
  std::array<Wakeup, 2> turns;
  bool is_served = false;
  run_tasks(3, [&](int number) {
    if (number == 0) {
      is_served = negate(first_, 7) == -7;
      return;
    }
    while (!is_served) {
      turns[number - 1].reset();
      turns[2 - number].wake();
      turns[number - 1].wait_ignoring_cancellation();
    }
    turns[2 - number].wake();
  });
  EXPECT_TRUE(is_served);
}

TEST_F(TurnBatches, APromptBatchRunsBeforeAnyTaskThatIsNotExpectedInIt) {
  run_tasks(6, [&](int number) {
    {
      const ExpectedInBatch expected(number != 3);
      negate(first_, number);
    }
    if (number == 3) EXPECT_THAT(sizes_, ElementsAre(6, 2));
    if (number != 2 && number != 3) negate(second_, number, {BatchTerms::Pace::prompt});
  });
  EXPECT_THAT(sizes_, ElementsAre(6, 2, 2));
}

TEST_F(TurnBatches, LongWorkAndOrdinaryThreadsGoAlone) {
  EXPECT_EQ(negate(first_, 1), -1);
  run_tasks(2, [&](int number) {
    const BackgroundScope background;
    EXPECT_EQ(negate(first_, number), -number);
  });
  EXPECT_THAT(sizes_, ElementsAre(1, 1, 1));
}

}  // namespace
}  // namespace spillway::io
