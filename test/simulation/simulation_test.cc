// Thousands of seeded runs of the real log and page store. To replay one with its story:
//   SPILLWAY_SEED=1234 build/simulation_test
// SPILLWAY_SEEDS sets how many seeds are tried, and SPILLWAY_FIRST_SEED the first of them.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdlib>

#include "world.h"

namespace spillway::simulation {
namespace {

#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
constexpr uint64_t usual_seeds = 64;
#else
constexpr uint64_t usual_seeds = 2048;
#endif
constexpr uint64_t batches = 32;

uint64_t setting(const char* name, uint64_t usual) {
  const char* text = std::getenv(name);
  return text == nullptr ? usual : std::stoull(text);
}

uint64_t running_seed = 0;

// A CHECK that fails inside a node ends the whole process.
void name_the_seed(int /*signal*/) { fmt::print(stderr, "replay with SPILLWAY_SEED={}\n", running_seed); }

void run_batch(uint64_t batch, Pages pages, uint64_t usual_count) {
  std::signal(SIGABRT, name_the_seed);
  const uint64_t only_seed = setting("SPILLWAY_SEED", 0);
  spdlog::set_level(only_seed == 0 ? spdlog::level::off : spdlog::level::info);
  const uint64_t first = only_seed == 0 ? setting("SPILLWAY_FIRST_SEED", 1) : only_seed;
  const uint64_t count = only_seed == 0 ? setting("SPILLWAY_SEEDS", usual_count) : 1;
  for (uint64_t seed = first + batch; seed < first + count; seed += batches) {
    running_seed = seed;
    const Outcome outcome = run_seed(seed, pages);
    ASSERT_EQ(outcome.violation, "") << "replay with SPILLWAY_SEED=" << seed;
    spdlog::info("{} commits in {} epochs", outcome.commits, outcome.epochs);
  }
}

class RandomFaults : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomFaults, NothingShownIsLostOrStaleAndTheClusterHeals) {
  run_batch(GetParam(), Pages::on_keepers, usual_seeds);
}

TEST_P(RandomFaults, NorWhileShardsMove) { run_batch(GetParam(), Pages::spread, usual_seeds / 4); }

INSTANTIATE_TEST_SUITE_P(, RandomFaults, testing::Range<uint64_t>(0, batches));

TEST(Simulation, ASeedReplaysExactly) {
  if (setting("SPILLWAY_SEED", 0) != 0) GTEST_SKIP();
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    const Outcome outcome = run_seed(seed);
    EXPECT_TRUE(run_seed(seed) == outcome) << "seed " << seed;
    EXPECT_TRUE(run_seed(seed, Pages::spread) == run_seed(seed, Pages::spread)) << "seed " << seed;
    EXPECT_NE(run_seed(seed + 1).fingerprint, outcome.fingerprint);
  }
}

}  // namespace
}  // namespace spillway::simulation
