// Patience says how short the rounds of a build must be before the table is locked. Writers wait for about
// that long at the end (OB1). Any task may ask it, and one tells it of the rounds.
//   PT1. If the changes come about as fast as they can be written, the rounds never get short. So that the
//        statement ends all the same, each setback makes it a little more lenient, for good.
//   PT2. Under a tiny cache a round of a few rows is slow too, since each is a miss. If several rounds have
//        not got shorter, more will not help, and it settles for the best of them. That lasts only while they
//        stay slow, so a memory node that froze for a moment does not lengthen the wait at the end.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <span>

#include "io/tasks/clock.h"

namespace spillway::sql {

class Patience {
 public:
  io::Duration for_a_round() const { return std::max(limit_.load(), attainable_.load()); }

  void note_setback() { limit_ = limit_.load() + limit_.load() / 16; }  // PT1.

  // PT2. A round beside a fold says nothing about those after it.
  void note_round(io::Duration time, bool is_folding) {
    std::shift_left(recent_.begin(), recent_.end(), 1);
    recent_.back() = is_folding ? io::Duration() : time;
    const io::Duration older = std::ranges::min(std::span(recent_).first(recent_.size() / 2));
    const io::Duration newer = std::ranges::min(std::span(recent_).last(recent_.size() / 2));
    const io::Duration best = newer < older - older / 16 ? io::Duration() : std::min(older, newer);
    attainable_ = std::min(best + best / 4, longest_settled_for);
  }

 private:
  // Beyond that, the throttle slows the writers.
  static constexpr io::Duration longest_settled_for = std::chrono::milliseconds(250);

  std::atomic<io::Duration> limit_{std::chrono::milliseconds(30)};
  std::atomic<io::Duration> attainable_{};
  std::array<io::Duration, 6> recent_{};
};

}  // namespace spillway::sql
