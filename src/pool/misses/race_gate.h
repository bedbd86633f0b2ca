// RaceGate decides whether a fetch from a late memory node is also asked of storage. Any thread may call it.
// Example: the primary's own link is full, so all nodes are late. Storage answers through the same link, with
// whole pages. To race every fetch would keep the link full, and fail the reads whose turn comes too late.
//   RG1. While most nodes are quick, every such fetch is raced.
//   RG2. Otherwise that holds only while storage proves quicker, and a few fetches a second try whether it
//   is. RG3. A fetch that is not raced still ends: a node that falls silent is hung up on, and storage is
//   asked.
#pragma once

#include <atomic>

#include "io/tasks/clock.h"

namespace spillway::pool {

class RaceGate {
 public:
  void on_storage_read(io::Instant began, io::Instant now) {
    if (now - began < slow_round_trip) was_quick_at_.store(now, std::memory_order_relaxed);
  }

  bool allows(io::Duration typical_round_trip, io::Instant now) {
    if (typical_round_trip < slow_round_trip) return true;
    if (now < was_quick_at_.load(std::memory_order_relaxed) + 2 * time_between_tries) return true;
    io::Instant tried_at = tried_at_;
    return now >= tried_at + time_between_tries && tried_at_.compare_exchange_strong(tried_at, now);
  }

 private:
  static constexpr io::Duration slow_round_trip = std::chrono::milliseconds(40);
  static constexpr io::Duration time_between_tries = std::chrono::milliseconds(250);

  std::atomic<io::Instant> was_quick_at_{};
  std::atomic<io::Instant> tried_at_{};
};

}  // namespace spillway::pool
