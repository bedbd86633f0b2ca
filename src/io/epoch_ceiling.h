// The bound on every epoch that comes from another node.
//
// Epochs only rise, so one vote for the greatest epoch that a message can carry would leave none for the
// next election, for good. A bound relative to the last epoch that a node has seen would shut out a node that
// was wiped or long away. The ceiling is therefore the same everywhere, and rises with the calendar:
//   EC1. An honest cluster never comes near it, whatever its clocks say. It starts at 2^32, which is an
//        election every second for 136 years.
//   EC2. Whoever drives the epoch up to it causes a delay: a tenth of a second later, plus the difference
//        between the nodes' clocks, there is room for another election.
#pragma once

#include <algorithm>

#include "base/ids.h"
#include "base/status.h"
#include "io/tasks/clock.h"

namespace spillway::io {

inline constexpr Epoch lowest_epoch_ceiling{uint64_t{1} << 32};

inline Epoch epoch_ceiling() {
  const int64_t tenths = wall_time().time_since_epoch() / std::chrono::milliseconds(100);
  return Epoch{raw(lowest_epoch_ceiling) + static_cast<uint64_t>(std::max<int64_t>(tenths, 0))};
}

inline Status check_epoch_ceiling(Epoch epoch) {
  if (epoch <= lowest_epoch_ceiling || epoch <= epoch_ceiling()) return {};
  return error(Code::invalid_argument, "epoch {} is higher than any election can have reached", raw(epoch));
}

}  // namespace spillway::io
