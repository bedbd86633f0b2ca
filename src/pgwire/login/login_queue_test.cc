#include "pgwire/login/login_queue.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <map>

#include "base/readings.h"
#include "pgwire/testing/test_server.h"

namespace spillway::pgwire {
namespace {

using namespace std::chrono_literals;

// Callers are numbered in the order of their arrival.
class Callers {
 public:
  explicit Callers(io::Machine& machine)
      : machine_(machine), listener_(must(machine.network().listen({machine.name(), 5432}))) {}

  void call(size_t count = 1) {
    for (; count > 0; --count) {
      clients_.push_back(must(machine_.network().connect(listener_->address(), io::after(1s))));
      std::unique_ptr<io::Socket> socket = must(listener_->accept(io::after(1s)));
      numbers_[socket.get()] = clients_.size() - 1;
      queue.add(std::move(socket));
    }
  }

  void hang_up(size_t number) { clients_[number].reset(); }

  size_t next() {
    CHECK_OK(queue.await_turn([this] { return load; }));
    const LoginQueue::Admission caller = queue.take_next();
    if (!are_silent) queue.end_turn(caller.turn);
    return numbers_[caller.socket.get()];
  }

  io::Duration time_to_take(size_t count) {
    const io::Instant start = io::now();
    for (; count > 0; --count) next();
    return io::now() - start;
  }

  size_t seen_off = 0;
  bool are_silent = false;
  LoginQueue queue{[this](std::unique_ptr<io::Socket>) { ++seen_off; }};
  LoginQueue::WorkerLoad load;

 private:
  io::Machine& machine_;
  const std::unique_ptr<io::Listener> listener_;
  std::vector<std::unique_ptr<io::Socket>> clients_;
  std::map<const io::Socket*, size_t> numbers_;
};

template <typename Story>
void with_callers(Story story) {
  io::Simulation simulation(1);
  io::Machine& machine = simulation.add_machine("localhost", 1);
  simulation.run([&] {
    machine.run([&] {
      Callers callers(machine);
      story(callers, machine);
    });
  });
}

TEST(LoginQueue, CallersGoInOrderUntilTheOldestHasWaitedLongAndThenTheNewestGoesFirst) {
  with_callers([](Callers& callers, io::Machine&) {
    callers.call(20);
    for (const size_t expected : {0, 1, 2, 3, 4, 5}) EXPECT_EQ(callers.next(), expected);
    ASSERT_OK(io::sleep_for(LoginQueue::long_wait));
    for (const size_t expected : {19, 18, 6, 17}) EXPECT_EQ(callers.next(), expected);
  });
}

TEST(LoginQueue, ACallerWithoutATimeoutGetsInAlthoughNewOnesNeverStopComing) {
  with_callers([](Callers& callers, io::Machine&) {
    callers.call(10);
    ASSERT_OK(io::sleep_for(LoginQueue::long_wait));
    size_t early_ones = 0;
    for (size_t turn = 0; turn < 10 * LoginQueue::turns_for_each_of_the_oldest; ++turn) {
      callers.call(2);
      if (callers.next() < 10) ++early_ones;
    }
    EXPECT_EQ(early_ones, 10);
  });
}

TEST(LoginQueue, NoLoginBeginsWhileOthersAreReadyToRunUnlessLongStatementsTakeTheirTurns) {
  with_callers([](Callers& callers, io::Machine& machine) {
    callers.call(2);
    callers.load.ready_logins = LoginQueue::most_ready_logins;
    io::TaskGroup worker(machine);
    worker.spawn([&] {
      ASSERT_OK(io::sleep_for(1s));
      --callers.load.ready_logins;
    });
    EXPECT_GE(callers.time_to_take(1), 1s);
    callers.load = {.ready_logins = 50, .other_long_work = 50};
    EXPECT_LT(callers.time_to_take(1), 1ms);
  });
}

TEST(LoginQueue, AnOverloadedWorkerBeginsFewLoginsAndThoseWhoHaveHungUpUseNoTurn) {
  with_callers([](Callers& callers, io::Machine&) {
    constexpr io::Duration turn = LoginQueue::time_between_logins_under_overload;
    callers.call(120);
    callers.load.is_overloaded = true;
    for (size_t number = 0; number < 100; ++number) callers.hang_up(number);
    ASSERT_OK(io::sleep_for(LoginQueue::long_wait));
    EXPECT_LT(callers.time_to_take(1), turn);
    EXPECT_EQ(callers.seen_off, 100);
    EXPECT_THAT(callers.time_to_take(19), testing::AllOf(testing::Gt(18 * turn), testing::Lt(22 * turn)));
  });
}

TEST(LoginQueue, SilentCallersLoseTheirPlacesAndThePlacesDoubleWhileNoLoginEnds) {
  with_callers([](Callers& callers, io::Machine&) {
    callers.call(7 * LoginQueue::fewest_places);
    callers.are_silent = true;
    EXPECT_LT(callers.time_to_take(LoginQueue::fewest_places), LoginQueue::lease);
    EXPECT_THAT(callers.time_to_take(6 * LoginQueue::fewest_places),
                testing::AllOf(testing::Gt(LoginQueue::lease), testing::Lt(3 * LoginQueue::lease)));
  });
}

TEST(LoginQueue, ACancelRequestCountsAlthoughItsSenderHasHungUpInTheQueue) {
  const auto story = [](TestServer& server) {
    TestClient sleeper = server.log_in();
    sleeper.send(query_message("SELECT pg_sleep(60)"));
    std::deque<TestClient> strangers;
    for (int count = 0; count < 2000; ++count) {
      if (count == 300) server.connect().send(sleeper.cancel_packet());
      strangers.push_back(server.connect());
    }
    EXPECT_THAT(sleeper.replies(5s), testing::HasSubstr("E(ERROR 57014)"));
    EXPECT_EQ(metric_of(*server.server, "login_queue_hangups_total"), 1);
  };
  with_server({}, story, /*workers=*/1);
}

TEST(LoginQueue, SilentCallersHoldNobodyUp) {
  with_server({}, [](TestServer& server) {
    std::deque<TestClient> strangers;
    for (int count = 0; count < 3000; ++count) strangers.push_back(server.connect());
    const io::Instant start = io::now();
    EXPECT_EQ(server.connect().log_in(), "ready");
    EXPECT_LT(io::now() - start, 2 * LoginQueue::long_wait);
  });
}

// The worker gets a millisecond's rest after each turn, so the storm needs many times the clients' timeout.
TEST(LoginQueue, AllGetInFromAStormOfClientsThatGiveUpAndCallAgain) {
  io::Simulation simulation(1);
  io::Machine& machine = simulation.add_machine("localhost", 1);
  const auto story = [&] {
    TestServer server(machine);
    io::TaskGroup hog(machine);
    hog.spawn([&] {
      for (; !io::is_cancelled(); io::yield()) machine.hold_worker(0, 1ms);
    });
    constexpr size_t crowd = 1000;
    size_t inside = 0;
    io::TaskGroup clients(machine);
    for (size_t count = 0; count < crowd; ++count) {
      clients.spawn([&] {
        while (!io::is_cancelled()) {
          TestClient client = server.connect();
          client.send(startup_packet());
          if (!client.replies(500ms).ends_with("Z(I)")) continue;
          ++inside;
          return;
        }
      });
    }
    ASSERT_OK(io::sleep_for(1s));
    EXPECT_GT(inside, 0);
    ASSERT_OK(io::sleep_for(1500ms));
    EXPECT_THAT(server.server->trouble(), testing::HasSubstr("storm of logins"));
    clients.join_until(io::after(30s)).ignore();
    EXPECT_EQ(inside, crowd);
  };
  simulation.run([&] { machine.run(story); });
}

}  // namespace
}  // namespace spillway::pgwire
