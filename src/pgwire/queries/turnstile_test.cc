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

}  // namespace
}  // namespace spillway::pgwire
