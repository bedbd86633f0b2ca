// A small, fast generator for jitter, sampling and tests. Seed it from Environment::random(), so
// that a simulation repeats. Not for secrets, and not for use by several threads.
#pragma once

#include <cstdint>
#include <limits>

#include "io/tasks/clock.h"

namespace spillway::io {

// The SplitMix64 sequence. Unlike <random>'s distributions, it is the same with every library.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t next() {
    state_ += 0x9e3779b97f4a7c15;
    uint64_t mixed = (state_ ^ (state_ >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    return mixed ^ (mixed >> 31);
  }

  uint64_t below(uint64_t bound) { return next() % bound; }
  bool chance(double probability) { return static_cast<double>(next() >> 11) < probability * 0x1p53; }
  Duration between(Duration least, Duration most) {
    return least + Duration(below(static_cast<uint64_t>((most - least).count()) + 1));
  }

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  uint64_t operator()() { return next(); }

 private:
  uint64_t state_;
};

}  // namespace spillway::io
