#include "io/real/blocking_calls.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "io/real/environment.h"
#include "io/tasks/preemption.h"
#include "io/tasks/sync.h"

namespace spillway::io {
namespace {

using namespace std::chrono_literals;

class HungCalls : public testing::Test {
 protected:
  struct Disk {
    Event has_been_called;
    Event answers;
  };

  ~HungCalls() override { disk_->answers.set(); }

  BlockingCalls::Call hanging_call() {
    return [disk = disk_] {
      disk->has_been_called.set();
      CHECK_OK(disk->answers.wait(no_deadline));
    };
  }

  const std::shared_ptr<Disk> disk_ = std::make_shared<Disk>();
  RealEnvironment environment_{{.workers = 1}};
  BlockingCalls calls_{1};
};

TEST_F(HungCalls, HoldUpTheirTaskButNotItsWorker) {
  environment_.run([&] {
    TaskGroup others(environment_);
    others.spawn([&] { disk_->answers.set(); });
    calls_.run([&] { hanging_call()(); });
  });
}

TEST_F(HungCalls, AreLeftBehindByATaskThatIsInterrupted) {
  environment_.run([&] {
    const auto check = [&] {
      return disk_->has_been_called.is_set() ? Status(Code::timed_out, "") : Status();
    };
    const InterruptScope scope(check);
    EXPECT_TRUE(calls_.run_or_give_up(1h, hanging_call()).is(Code::timed_out));
  });
}

TEST_F(HungCalls, AreLeftBehindByATaskThatIsCancelled) {
  environment_.run([&] {
    TaskGroup caller(environment_);
    caller.spawn([&] { EXPECT_TRUE(calls_.run_or_give_up(1h, hanging_call()).is(Code::cancelled)); });
    ASSERT_OK(disk_->has_been_called.wait(no_deadline));
  });
}

TEST_F(HungCalls, MakeOthersFailAtOnceWhenOverdueUntilTheDiskAnswers) {
  environment_.run([&] {
    calls_.run([] {});
    // On a busy machine the patience may end before the call has begun.
    Status status;
    do {
      status = calls_.run_or_give_up(50ms, hanging_call());
      ASSERT_TRUE(status.is(Code::io_error));
    } while (!disk_->has_been_called.is_set());
    EXPECT_TRUE(calls_.run_or_give_up(1h, [] {}).is(Code::io_error));
    disk_->answers.set();
    calls_.run([] {});
    EXPECT_OK(calls_.run_or_give_up(1h, [] {}));
  });
}

TEST_F(HungCalls, OneThatIsGivenUpBeforeItBeginsIsNeverMade) {
  environment_.run([&] {
    calls_.start(hanging_call());
    bool is_made = false;
    EXPECT_TRUE(calls_.run_or_give_up(1ms, [&] { is_made = true; }).is(Code::io_error));
    disk_->answers.set();
    calls_.run([] {});
    EXPECT_FALSE(is_made);
  });
}

}  // namespace
}  // namespace spillway::io
