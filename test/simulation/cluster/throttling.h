// Throttling remembers when the log last made a group wait for its turn, in an outage that leaves the
// flushers at work. P4 lets it do that to every group, and B1 promises an answer within 5 s only for one.
//
// Some requests are answered only after many groups. A schema change writes them itself. A large commit that
// has its place waits for its folds. Whoever locks rows may have to spill, to move each row out of an
// overlay, or to queue behind such work. For those alone the 5 s of L2 begin anew with each delay, up to the
// 60 s of L1. The outage lasts until they have their answers, so they cannot sit it out. Reads and other
// commits get no more time.
#pragma once

#include <algorithm>

#include "io/tasks/clock.h"

namespace spillway::simulation {

// All times are the simulation's.
class Throttling {
 public:
  static constexpr io::Duration longest_silence = std::chrono::seconds(5);
  static constexpr io::Duration longest_wait = std::chrono::seconds(60);

  enum class Work : uint8_t { other, locking, commit };

  void note_delay(io::Instant now, bool is_beside_a_fold) {
    last_delay_ = now;
    if (is_beside_a_fold) last_delay_beside_a_fold_ = now;
  }

  io::Instant answer_is_due(Work work, io::Instant asked_at) const {
    const io::Instant counted_from = work == Work::locking  ? last_delay_
                                     : work == Work::commit ? last_delay_beside_a_fold_
                                                            : asked_at;
    return std::min(std::max(asked_at, counted_from) + longest_silence, asked_at + longest_wait);
  }

 private:
  io::Instant last_delay_ = io::Instant::min();
  io::Instant last_delay_beside_a_fold_ = io::Instant::min();
};

}  // namespace spillway::simulation
