// BacklogPace spreads out what the writer sends to a keeper that has fallen behind the majority. Say that
// its disk stalls for a second. It would then be sent megabytes in one go, and new commits would queue
// behind those on the writer's thread and on its network card (journal/stalls-of-the-log.md). It does no I/O.
//   BL1. The keeper always gains on the log: each time that the log moves, it gets a quarter more than that,
//        and a fixed rate on top.
//   BL2. What it was not able to take is not saved up.
//   BL3. Nothing is held back once the log has stood still for a moment, since commits may need this keeper.
#pragma once

#include "base/ids.h"
#include "base/units.h"
#include "io/tasks/clock.h"

namespace spillway::log {

class BacklogPace {
 public:
  static constexpr size_t piece_bytes = 64 * KiB;

  void on_durable(Lsn durable, io::Instant now);
  // A piece may also be one group that is larger.
  bool allows_piece(io::Instant now) const;
  void count(size_t sent_bytes);

 private:
  Lsn durable_{};
  io::Instant moved_at_;
  double credit_bytes_ = 0;
};

}  // namespace spillway::log
