// CatchUpPace keeps a keeper that is far behind from taking the log as fast as it can. The peers that
// send it are the very ones that every commit then waits for. It does no I/O.
//   C1. A keeper always gains on the log: it may go a quarter faster, and `gain` on top of that.
//   C2. It holds nothing back while the log stands still, since the writer may be waiting for this
//       keeper, nor when the keeper is nearly there.
#pragma once

#include <array>

#include "base/ids.h"
#include "base/units.h"
#include "io/tasks/clock.h"

namespace spillway::log {

class CatchUpPace {
 public:
  static constexpr double gain_bytes_per_second = 48 * MiB;
  static constexpr uint64_t nearly_there_bytes = 8 * MiB;
  static constexpr io::Duration standstill = std::chrono::milliseconds(100);

  void on_durable(Lsn durable, io::Instant now);
  // When the keeper may add these bytes to a log that ends at `end`.
  io::Instant turn_for(size_t bytes, Lsn end, io::Instant now);

 private:
  Lsn durable_{};
  io::Instant moved_at_;

  Lsn sampled_{};
  io::Instant sampled_at_;
  std::array<double, 2> log_bytes_per_second_{};  // In the last two intervals.

  io::Instant next_turn_;
};

}  // namespace spillway::log
