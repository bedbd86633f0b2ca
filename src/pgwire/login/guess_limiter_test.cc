#include "pgwire/login/guess_limiter.h"

#include <gtest/gtest.h>

#include "io/sim/simulation.h"

namespace spillway::pgwire {
namespace {

using namespace std::chrono_literals;

TEST(GuessLimiter, OnlyTheGuessedNameAtTheGuessersAddressWaits) {
  io::Simulation simulation(1);
  simulation.run([&] {
    GuessLimiter limiter;
    const auto delay_of = [&](const std::string& host, std::string_view name, bool is_right) {
      const io::Instant began = io::now();
      EXPECT_TRUE(limiter.await_turn(host, name, is_right));
      return io::now() - began;
    };
    for (int guess = 0; guess <= GuessLimiter::undelayed; ++guess)
      EXPECT_LT(delay_of("a", "till", false), 1ms);
    for (int guess = 0; guess < 100; ++guess) EXPECT_GT(delay_of("a", "till", false), 240ms);
    EXPECT_LT(delay_of("b", "till", true), 1ms);
    EXPECT_LT(delay_of("a", "spillway", true), 1ms);
    EXPECT_GT(delay_of("a", "till", true), 240ms);

    io::sleep_for(3s).ignore();
    EXPECT_LT(delay_of("a", "till", false), 1ms);
  });
}

}  // namespace
}  // namespace spillway::pgwire
