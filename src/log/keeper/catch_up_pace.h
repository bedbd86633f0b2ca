// CatchUpPace keeps a keeper that is far behind from taking the log as fast as it can. The peers that
// send it are the very ones that every commit then waits for. It does no I/O.
//   C1. A keeper always gains on the log: it may go a quarter faster, and a fixed rate on top of that.
//       The rate is lower for one that is being rebuilt, which has all its pages to copy in any case.
//   C2. It holds nothing back while the log stands still, since the writer may be waiting for this
//       keeper, nor when the keeper is nearly there.
//   C3. It asks for the least at once that keeps up with the pace: commits queue behind what it asks for.
#pragma once

#include <array>

#include "base/ids.h"
#include "base/units.h"
#include "io/tasks/clock.h"
#include "log/protocol/messages.h"

namespace spillway::log {

class CatchUpPace {
 public:
  static constexpr size_t most_pieces_at_once = 8;

  void on_durable(Lsn durable, io::Instant now);
  // When the keeper may add these bytes to a log that ends at `end`.
  io::Instant turn_for(size_t bytes, Lsn end, Standing standing, io::Instant now);
  size_t window_bytes() const { return window_bytes_; }

 private:
  static constexpr size_t smallest_window_bytes = 128 * KiB;

  io::Instant take_turn(size_t bytes, double gain, io::Instant now);

  Lsn durable_{};
  io::Instant moved_at_;

  Lsn sampled_{};
  io::Instant sampled_at_;
  std::array<double, 2> log_bytes_per_second_{};  // In the last two intervals.

  io::Instant next_turn_;
  size_t window_bytes_ = smallest_window_bytes;
};

}  // namespace spillway::log
