// HealthMonitor judges one connected memory node by how long its answers take. It does no I/O.
// The verdict steers where pages are sought and parked; no right answer depends on it.
//   M1. A node is judged against what is typical of all nodes, so a busy machine or a full link,
//       which slows them all, does not send their load to storage.
//   M2. An answer is overdue only if it is still missing a moment after that was first noticed, so
//       a stall of the primary's own worker is not blamed on the node.
//   M3. A node that is slow but steady stays late; it does not flap.
#pragma once

#include <optional>

#include "io/tasks/clock.h"

namespace spillway::memory {

class HealthMonitor {
 public:
  void on_reply(io::Duration round_trip);
  // `oldest_request` is when the oldest unanswered request was made, if there is one.
  void judge(io::Instant now, std::optional<io::Instant> oldest_request, io::Duration typical_round_trip);

  bool is_late() const { return is_overdue_ || is_slow_; }
  bool is_slow() const { return is_slow_; }  // Beside the other nodes.
  // When judge() may next come to another verdict, if no reply arrives.
  io::Deadline next_judgement() const { return next_judgement_; }
  io::Duration round_trip() const { return round_trip_; }

 private:
  io::Duration round_trip_{0};  // Smoothed.
  std::optional<io::Instant> noticed_at_;
  io::Deadline next_judgement_ = io::no_deadline;
  bool is_overdue_ = false;
  bool is_slow_ = false;
};

}  // namespace spillway::memory
