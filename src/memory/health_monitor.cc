#include "memory/health_monitor.h"

#include <algorithm>
#include <utility>

namespace spillway::memory {
namespace {

using namespace std::chrono_literals;

// Longer than a kernel keeps a runnable process waiting on a busy machine.
constexpr io::Duration min_patience = 20ms;
constexpr io::Duration max_patience = 100ms;
constexpr io::Duration second_look = 2ms;
// A node that takes this much longer than the others is no better than storage.
constexpr io::Duration slow_margin = 6ms;
constexpr int typical_multiple = 3;
constexpr int smoothing = 16;
// With the second look, that is the slow margin.
constexpr io::Duration shortest_stall = slow_margin - second_look;
constexpr double memory_of_stalls_s = 2;
constexpr io::Duration calm_that_ends_a_stutter = 500ms;
// With less, one node of sixteen delays under 1% of the misses, which is not worth its pages.
constexpr double share_of_a_stutter = 0.15;
constexpr double share_that_ends_a_stutter = 0.07;

// M1. When all nodes take this long, the primary's link or the machines are busy. Storage and the other pool are then no
// quicker than a node that takes five times as long, and their whole pages, at 50 times a slice, would fill that link.
constexpr io::Duration round_trip_of_a_busy_link = 3ms;
constexpr int multiple_on_a_busy_link = 16;

io::Duration usual_round_trip(io::Duration typical) {
  const io::Duration queueing = std::max<io::Duration>(typical - round_trip_of_a_busy_link, 0ms);
  return typical_multiple * typical + multiple_on_a_busy_link * queueing;
}

}  // namespace

void HealthMonitor::on_reply(io::Duration round_trip) {
  // The answers that piled up during one freeze say little about the next ones.
  round_trip_ += (std::min(round_trip, max_patience) - round_trip_) / smoothing;
  // Neither does one long stall.
  if (std::exchange(stall_, {}).is_confirmed)
    stalled_share_ += io::to_seconds(std::min(round_trip, min_patience)) / memory_of_stalls_s;
}

void HealthMonitor::judge(io::Instant now, std::optional<io::Instant> oldest_request,
                          io::Duration typical_round_trip, double typical_stalled_share) {
  const io::Duration usual = usual_round_trip(typical_round_trip);
  is_slow_ = round_trip_ > usual + (is_slow_ ? slow_margin / 2 : slow_margin);
  stalled_share_ *=
      std::max(0.0, 1 - io::to_seconds(now - std::exchange(judged_at_, now)) / memory_of_stalls_s);
  if (stall_.is_confirmed) stalled_at_ = now;
  if (now > stalled_at_ + calm_that_ends_a_stutter) stalled_share_ = 0;
  stutters_ = stalled_share_ > typical_multiple * typical_stalled_share +
                                   (stutters_ ? share_that_ends_a_stutter : share_of_a_stutter);

  const auto due_after = [&](io::Duration patience) {
    return oldest_request ? *oldest_request + patience : io::no_deadline;
  };
  overdue_.look(now, due_after(std::min(usual + min_patience, max_patience)));
  stall_.look(now, due_after(usual + shortest_stall));
}

void HealthMonitor::Lateness::look(io::Instant now, io::Deadline due) {
  if (now < due) {
    *this = {.next_look = due};
    return;
  }
  if (!noticed_at) noticed_at = now;
  is_confirmed = now >= *noticed_at + second_look;
  next_look = is_confirmed ? io::no_deadline : *noticed_at + second_look;
}

}  // namespace spillway::memory
