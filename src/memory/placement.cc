#include "memory/placement.h"

#include <cmath>
#include <limits>
#include <utility>

#include "base/checksum.h"
#include "io/random.h"

namespace spillway::memory {
namespace {

struct Runner {
  NodeSlot slot;
  uint64_t seed;
  double slowness;
};

// Each node finishes after an exponentially distributed time whose rate is its capacity, which
// makes its chance to come first proportional to that capacity.
Placement::Preferences race(std::span<const Runner> runners, size_t bucket) {
  Placement::Preferences leaders{};
  std::array<double, leaders.size()> times;
  times.fill(std::numeric_limits<double>::infinity());
  for (const Runner& runner : runners) {
    const double draw = static_cast<double>(io::Random(runner.seed + bucket).next() >> 11) * 0x1p-53;
    // The draw is a lower bound of its logarithm below, which most runners therefore never need.
    if (draw * runner.slowness >= times.back()) continue;
    double time = -std::log1p(-draw) * runner.slowness;
    NodeSlot slot = runner.slot;
    for (size_t place = 0; place < leaders.size(); ++place) {
      if (time >= times[place]) continue;
      std::swap(time, times[place]);
      std::swap(slot, leaders[place]);
    }
  }
  return leaders;
}

}  // namespace

void Placement::rebuild(std::span<const Candidate> candidates) {
  std::vector<Runner> runners;
  for (const Candidate& candidate : candidates) {
    if (candidate.capacity_bytes == 0) continue;
    runners.push_back({.slot = candidate.slot,
                       .seed = uint64_t{crc32c(candidate.name)} << 32,
                       .slowness = 1 / static_cast<double>(candidate.capacity_bytes)});
  }
  for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    buckets_[bucket].store(race(runners, bucket), std::memory_order_relaxed);
  }
}

}  // namespace spillway::memory
