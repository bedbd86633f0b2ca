// The policy against others, on a model of remote memory. The test prints the figures of the journal.
#include "pool/eviction/parking_policy.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <vector>

#include "io/random.h"

namespace spillway::pool {
namespace {

constexpr uint64_t capacity = 65'536;
constexpr uint64_t all_pages = 64 * capacity;
constexpr uint64_t misses_of_a_run = 40 * capacity;

using Traffic = std::function<uint64_t(io::Random&, uint64_t time)>;
using Admits = std::function<bool(PageId, uint64_t remote_reads)>;

// Of 100 misses of the local cache.
struct Cost {
  double storage_reads = 0;
  double parked = 0;
};

// The nodes replace pages by a clock of one bit. They begin full of pages that nobody wants.
Cost cost_of(const Traffic& traffic, const Admits& admits) {
  std::vector<uint64_t> slots(capacity, all_pages);
  std::vector<bool> is_held(all_pages + 1), is_used(all_pages + 1);
  io::Random random(1);
  Cost cost;
  for (uint64_t time = 0, hand = 0, remote_reads = 0; time < 2 * misses_of_a_run; ++time) {
    if (time == misses_of_a_run) cost = {};
    const uint64_t page = traffic(random, time);
    if (is_held[page]) {
      is_used[page] = true;
      ++remote_reads;
      continue;
    }
    cost.storage_reads += 100.0 / misses_of_a_run;
    if (!admits(PageId{page}, remote_reads)) continue;
    cost.parked += 100.0 / misses_of_a_run;
    for (; is_used[slots[hand]]; hand = (hand + 1) % capacity) is_used[slots[hand]] = false;
    is_held[std::exchange(slots[hand], page)] = false;
    is_held[page] = true;
    hand = (hand + 1) % capacity;
  }
  return cost;
}

struct Costs {
  Cost always;
  Cost at_random;
  Cost second_miss;
  Cost ours;
};

Costs compare_policies(const Traffic& traffic) {
  io::Random random(2);
  ParkingPolicy policy, never_moved;
  uint64_t endless_reads = 0;
  const Costs costs{
      cost_of(traffic, [](PageId, uint64_t) { return true; }),
      cost_of(traffic, [&](PageId, uint64_t) { return random.below(16) == 0; }),
      cost_of(traffic,
              [&](PageId id, uint64_t) {
                return never_moved.admits(id, capacity, [&] { return endless_reads += UINT32_MAX; });
              }),
      cost_of(traffic,
              [&](PageId id, uint64_t reads) { return policy.admits(id, capacity, [&] { return reads; }); })};
  for (const auto& [reads, parked] : {costs.always, costs.at_random, costs.second_miss, costs.ours})
    fmt::print("| {:.1f}; {:.1f} ", reads, parked);
  fmt::print("|\n");
  return costs;
}

TEST(ParkingPolicy, UnderUniformTrafficItParksFewPagesAndLosesNothingByThat) {
  for (const uint64_t times_too_large : {2, 8}) {
    const Costs costs = compare_policies(
        [&](io::Random& random, uint64_t) { return random.below(times_too_large * capacity); });
    EXPECT_LT(costs.ours.storage_reads, costs.always.storage_reads * 1.02);
    EXPECT_LT(costs.ours.parked, costs.always.parked / 8);
  }
}

TEST(ParkingPolicy, PagesThatAreTouchedOnceDoNotDisplaceTheHotSet) {
  uint64_t next_cold = capacity;
  const Costs costs = compare_policies([&](io::Random& random, uint64_t time) {
    if (time == 0) next_cold = capacity;
    return random.chance(0.8) ? random.below(capacity * 9 / 10) : next_cold++;
  });
  EXPECT_GT(costs.always.storage_reads, 30);
  EXPECT_LT(costs.ours.storage_reads, 21);
}

TEST(ParkingPolicy, UnderSkewedTrafficItSavesReadsFromStorageToo) {
  // The hottest tenth of the pages gets nearly half of the misses.
  const Costs costs = compare_policies([](io::Random& random, uint64_t) {
    return static_cast<uint64_t>(4 * capacity *
                                 std::pow(static_cast<double>(random.below(1 << 30)) / (1 << 30), 3));
  });
  EXPECT_LT(costs.ours.storage_reads, costs.always.storage_reads);
  EXPECT_LT(costs.ours.parked, costs.always.parked / 8);
}

TEST(ParkingPolicy, ItFollowsAHotSetThatMoves) {
  for (const uint64_t step : {capacity / 2, uint64_t{1}}) {  // It jumps, or it drifts as fast.
    const Costs costs = compare_policies([&](io::Random& random, uint64_t time) {
      return time / 20 / step * step + random.below(capacity / 2);
    });
    EXPECT_LT(costs.ours.storage_reads, costs.always.storage_reads * 1.5);
    EXPECT_LT(costs.ours.storage_reads, costs.second_miss.storage_reads * 0.75);
  }
}

}  // namespace
}  // namespace spillway::pool
