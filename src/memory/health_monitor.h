// HealthMonitor judges one connected memory node by how long its answers take. It does no I/O.
// The verdict steers where pages are sought and parked; no right answer depends on it.
//   M1. A node is judged against what is typical of all nodes, so a busy machine or a full link,
//       which slows them all, does not send their load to storage.
//   M2. An answer is overdue only if it is still missing a moment after that was first noticed, so
//       a stall of the primary's own worker is not blamed on the node.
//   M3. A node that is slow but steady stays late; it does not flap.
//   M4. So does one that is quick on the whole but keeps stalling. It is judged by the share of the time
//       in which an answer is some milliseconds late, since its mean would hide that.
#pragma once

#include <algorithm>
#include <optional>

#include "io/tasks/clock.h"

namespace spillway::memory {

class HealthMonitor {
 public:
  void on_reply(io::Duration round_trip);
  // `oldest_request` is when the oldest unanswered request was made, if there is one.
  void judge(io::Instant now, std::optional<io::Instant> oldest_request, io::Duration typical_round_trip,
             double typical_stalled_share = 0);

  bool is_late() const { return is_away() || stutters_; }
  bool is_away() const { return overdue_.is_confirmed || is_slow_; }
  bool is_slow() const { return is_slow_ || stutters_; }  // Beside the other nodes.
  // When judge() may next come to another verdict, if no reply arrives.
  io::Deadline next_judgement() const { return std::min(overdue_.next_look, stall_.next_look); }
  io::Duration round_trip() const { return round_trip_; }
  bool stutters() const { return stutters_; }
  double stalled_share() const { return stalled_share_; }

 private:
  // M2.
  struct Lateness {
    void look(io::Instant now, io::Deadline due);

    std::optional<io::Instant> noticed_at;
    io::Deadline next_look = io::no_deadline;
    bool is_confirmed = false;
  };

  io::Duration round_trip_{0};  // Smoothed.
  Lateness overdue_;
  Lateness stall_;
  io::Instant judged_at_;
  io::Instant stalled_at_;
  double stalled_share_ = 0;  // Smoothed too.
  bool is_slow_ = false;
  bool stutters_ = false;
};

}  // namespace spillway::memory
