#include "pgwire/login/guess_limiter.h"

#include <gtest/gtest.h>

#include <array>
#include <functional>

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
      EXPECT_TRUE(limiter.await_turn({host}, name, is_right));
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

void with_limiter(const std::function<void(GuessLimiter&)>& story) {
  io::Simulation simulation(1);
  simulation.run([&] {
    GuessLimiter limiter;
    story(limiter);
  });
}

io::Duration time_for(GuessLimiter& limiter, const GuessLimiter::Client& client, bool is_right) {
  const io::Instant began = io::now();
  EXPECT_TRUE(limiter.await_turn(client, "till", is_right));
  return io::now() - began;
}

TEST(GuessLimiter, AGatewayThatMakesAddressesUpIsLimitedAsAWhole) {
  with_limiter([](GuessLimiter& limiter) {
    EXPECT_LT(time_for(limiter, {"regular", "rogue"}, true), 1ms);
    io::Duration total{};
    for (int guess = 0; guess < 3000; ++guess)
      total += time_for(limiter, {std::to_string(guess), "rogue"}, false);
    EXPECT_GT(total, 44s);
    EXPECT_LT(time_for(limiter, {"regular", "rogue"}, true), 1ms);
    EXPECT_LT(time_for(limiter, {"new", "honest"}, true), 1ms);
    EXPECT_GT(time_for(limiter, {"new", "rogue"}, true), 10ms);
  });
}

TEST(GuessLimiter, AGatewayCannotDelayAnAddressThatComesAnotherWay) {
  with_limiter([](GuessLimiter& limiter) {
    for (int guess = 0; guess < 100; ++guess) time_for(limiter, {"a", "rogue"}, false);
    EXPECT_LT(time_for(limiter, {"a", "honest"}, true), 1ms);
    EXPECT_LT(time_for(limiter, {"a"}, false), 1ms);
    EXPECT_LT(time_for(limiter, {"a"}, true), 1ms);
  });
}

TEST(GuessLimiter, OneGuesserSlowsNobodyElseOnItsGatewayAndGainsNothingByChangingWays) {
  with_limiter([](GuessLimiter& limiter) {
    const std::array<std::string, 3> ways{"", "first", "second"};
    io::Duration total{};
    for (size_t guess = 0; guess < 300; ++guess) {
      total += time_for(limiter, {"a", ways[guess % ways.size()]}, false);
      EXPECT_LT(time_for(limiter, {std::to_string(guess), "first"}, true), 1ms);
    }
    EXPECT_GT(total, 72s);
  });
}

}  // namespace
}  // namespace spillway::pgwire
