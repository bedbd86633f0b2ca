#include "pgwire/queries/turnstile.h"

#include <gtest/gtest.h>

#include "io/sim/simulation.h"

namespace spillway::pgwire {
namespace {

using namespace std::chrono_literals;

TEST(Turnstile, OnlySoManyAreInsideAndTheRestFollowInOrder) {
  io::Simulation simulation(1);
  simulation.run([&] {
    Turnstile turnstile;
    size_t arrived = 0;
    size_t entered = 0;
    size_t left = 0;
    io::TaskGroup clients(simulation.environment());
    for (size_t client = 0; client < 5 * Turnstile::places; ++client) {
      clients.spawn([&] {
        const size_t number = arrived++;
        const Turnstile::Pass pass(turnstile);
        EXPECT_EQ(entered++ / Turnstile::places, number / Turnstile::places);
        EXPECT_LE(entered - left, Turnstile::places);
        io::sleep_for(5ms).ignore();
        ++left;
      });
    }
    clients.join();
  });
}

// Of 2,000 clients that each keep waiting 5 ms with a pass, on a worker that is idle.
size_t most_inside(bool they_wait_for_pages, size_t room_in_cache) {
  io::Simulation simulation(1);
  size_t most = 0;
  simulation.run([&] {
    Turnstile turnstile;
    turnstile.set_room_in_cache(room_in_cache);
    io::TaskGroup crowd(simulation.environment());
    for (size_t client = 0; client < 2000; ++client) {
      crowd.spawn([&] {
        for (int round = 0; round < 15; ++round) {
          Turnstile::Pass pass(turnstile);
          most = std::max(most, turnstile.taken_places());
          if (they_wait_for_pages) pass.set_waits_for_pages(true);
          io::sleep_for(5ms).ignore();
          if (they_wait_for_pages) pass.set_waits_for_pages(false);
        }
      });
    }
    crowd.join();
  });
  return most;
}

TEST(Turnstile, WaitsForDistantPagesAddPlacesAsFarAsTheCacheHasRoom) {
  EXPECT_EQ(most_inside(/*they_wait_for_pages=*/true, 1'000'000), Turnstile::most_places_with_misses);
  EXPECT_EQ(most_inside(/*they_wait_for_pages=*/true, 300), 300);
  EXPECT_EQ(most_inside(/*they_wait_for_pages=*/true, 10), Turnstile::places);
  EXPECT_EQ(most_inside(/*they_wait_for_pages=*/false, 1'000'000), Turnstile::places);
}

TEST(Turnstile, ThoseWhoStayLongDelayOthersOnlyOnce) {
  io::Simulation simulation(1);
  simulation.run([&] {
    Turnstile turnstile;
    io::TaskGroup stuck(simulation.environment());
    for (size_t client = 0; client < Turnstile::places; ++client) {
      stuck.spawn([&] {
        const Turnstile::Pass pass(turnstile);
        io::sleep_for(1h).ignore();
      });
    }
    io::sleep_for(10ms).ignore();
    const io::Instant start = io::now();
    for (int round = 0; round < 10; ++round) const Turnstile::Pass pass(turnstile);
    EXPECT_LT(io::now() - start, 2 * Turnstile::patience);
  });
}

// When a newcomer gets in behind thousands who each keep their pass for an hour.
io::Duration wait_behind_a_crowd(bool they_wait_for_clients) {
  io::Simulation simulation(1);
  io::Duration waited{};
  simulation.run([&] {
    Turnstile turnstile;
    io::TaskGroup crowd(simulation.environment());
    for (size_t client = 0; client < 3000; ++client) {
      crowd.spawn([&] {
        Turnstile::Pass pass(turnstile);
        pass.set_waits_for_client(they_wait_for_clients);
        io::sleep_for(1h).ignore();
      });
    }
    io::sleep_for(1ms).ignore();
    const io::Instant start = io::now();
    const Turnstile::Pass pass(turnstile);
    waited = io::now() - start;
  });
  return waited;
}

TEST(Turnstile, ThousandsWhoAreStuckDelayANewcomerOnlyBriefly) {
  EXPECT_LT(wait_behind_a_crowd(false), 2 * Turnstile::patience);
}

TEST(Turnstile, SlowClientsDoNotLeaveTheWorkerIdle) {
  EXPECT_LT(wait_behind_a_crowd(true), Turnstile::patience);
}

// On a worker that is always busy, behind a line that lasts for two seconds.
io::Duration wait_under_overload(io::Duration timeout, io::Duration until_cancelled,
                                 io::Duration queue_timeout = {}) {
  io::Simulation simulation(1);
  io::Machine& machine = simulation.add_machine("busy", 1);
  io::Duration waited{};
  const auto story = [&] {
    Turnstile turnstile;
    io::TaskGroup crowd(machine);
    crowd.spawn([&] {
      for (; !io::is_cancelled(); io::yield()) machine.hold_worker(0, 1ms);
    });
    size_t arrived = 0;
    for (size_t client = 0; client < 20 * Turnstile::places; ++client) {
      crowd.spawn([&] {
        ++arrived;
        const Turnstile::Pass pass(turnstile);
        io::sleep_for(90ms).ignore();
      });
    }
    while (arrived < 20 * Turnstile::places) io::yield();
    const io::Instant cancellation = io::now() + until_cancelled;
    waited = Turnstile::Pass(
                 turnstile, timeout, [&] { return io::now() >= cancellation; }, queue_timeout)
                 .time_in_line();
  };
  simulation.run([&] { machine.run(story); });
  return waited;
}

TEST(Turnstile, ATimeoutOrACancelRequestEndsTheWaitUnderOverload) {
  EXPECT_LT(wait_under_overload(300ms, 1h), 350ms);
  EXPECT_LT(wait_under_overload({}, 300ms), 600ms);
}

TEST(Turnstile, TheWaitUnderOverloadHasABound) { EXPECT_LT(wait_under_overload({}, 1h, 900ms), 1s); }

// A crowd comes back as soon as it is served or refused, on a worker that is always busy.
uint64_t refusals_in_six_seconds(io::Duration queue_timeout, io::Duration& longest_wait) {
  io::Simulation simulation(1);
  io::Machine& machine = simulation.add_machine("busy", 1);
  Turnstile turnstile;
  const auto story = [&] {
    io::TaskGroup crowd(machine);
    crowd.spawn([&] {
      for (; !io::is_cancelled(); io::yield()) machine.hold_worker(0, 1ms);
    });
    for (size_t client = 0; client < 60 * Turnstile::places; ++client) {
      crowd.spawn([&] {
        while (!io::is_cancelled()) {
          const Turnstile::Pass pass(turnstile, {}, {}, queue_timeout);
          longest_wait = std::max(longest_wait, pass.time_in_line());
          if (!pass.is_refused()) io::sleep_for(95ms).ignore();
        }
      });
    }
    io::sleep_for(6s).ignore();
  };
  simulation.run([&] { machine.run(story); });
  return turnstile.refused.value();
}

TEST(Turnstile, RefusalsDoNotCrowdOutWorkAndYetNobodyWaitsMuchOverFiveSeconds) {
  io::Duration longest_wait{};
  EXPECT_GT(refusals_in_six_seconds(5s, longest_wait), 0);
  EXPECT_LT(refusals_in_six_seconds(500ms, longest_wait), 10'000);  // Of 70,000 that would be due.
  EXPECT_LT(longest_wait, Turnstile::latest_refusal + 100ms);
}

TEST(Turnstile, ThoseInLineLeaveWhenTheyAreCancelled) {
  io::Simulation simulation(1);
  simulation.run([&] {
    Turnstile turnstile;
    io::TaskGroup crowd(simulation.environment());
    for (size_t client = 0; client < 3 * Turnstile::places; ++client) {
      crowd.spawn([&] {
        const Turnstile::Pass pass(turnstile);
        io::sleep_for(1h).ignore();
      });
    }
    io::sleep_for(10ms).ignore();
    crowd.cancel_and_join();
    const io::Instant start = io::now();
    const Turnstile::Pass pass(turnstile);
    EXPECT_EQ(io::now(), start);
  });
}

}  // namespace
}  // namespace spillway::pgwire
