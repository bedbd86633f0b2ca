// Throttling remembers when the log has made groups wait, in an outage that leaves the flushers at work. P4
// lets it do that to every group, and B1 promises an answer within 5 s only for one.
//
// Some requests are answered only after many groups. A schema change writes them itself. A large commit that
// has its place waits for its folds. Whoever locks rows may have to spill, to move each row out of an
// overlay, or to queue behind such work, as may a reader of a table that it has altered. For those alone the
// 5 s of L2 stand still while the log holds a group back, up to the 60 s of L1. All other time counts, so a
// short delay now and then excuses no starving. The outage lasts until they have their answers, so they
// cannot sit it out. Other reads and commits get no more time.
#pragma once

#include <algorithm>
#include <vector>

#include "io/tasks/clock.h"

namespace spillway::simulation {

// All times are the simulation's.
class Throttling {
 public:
  static constexpr io::Duration longest_silence = std::chrono::seconds(5);
  static constexpr io::Duration longest_wait = std::chrono::seconds(60);
  static constexpr io::Duration look_interval = std::chrono::milliseconds(50);

  enum class Work : uint8_t { other, locking, commit };

  // For each look at the log that finds it holding a group back.
  void note_delay(io::Instant now, bool is_beside_a_fold) { delays_.push_back({now, is_beside_a_fold}); }

  io::Instant answer_is_due(Work work, io::Instant asked_at) const {
    const auto excuses = std::ranges::count_if(delays_, [&](const Delay& delay) {
      return delay.seen_at > asked_at &&
             (work == Work::locking || (work == Work::commit && delay.is_beside_a_fold));
    });
    return asked_at + std::min(longest_silence + excuses * look_interval, longest_wait);
  }

 private:
  struct Delay {
    io::Instant seen_at;
    bool is_beside_a_fold;
  };

  std::vector<Delay> delays_;
};

}  // namespace spillway::simulation
