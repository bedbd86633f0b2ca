// Pacer spreads background writes evenly over time, so that the log's syncs never find a burst of
// them queued at the disk. Tasks on any worker may share one.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/latch.h"
#include "io/tasks/task.h"

namespace spillway::storage {

class Pacer {
 public:
  explicit Pacer(double bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  void set_rate(double bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  double rate() const { return bytes_per_second_; }

  // Waits for the turn of a write. Time that nobody used is not saved up.
  Status pace(size_t bytes) {
    const std::chrono::duration<double> cost(static_cast<double>(bytes) / bytes_per_second_);
    std::unique_lock lock(latch_);
    const io::Instant turn = std::max(next_turn_, io::now());
    next_turn_ = turn + std::chrono::duration_cast<io::Duration>(cost);
    lock.unlock();
    return io::sleep_until(turn);
  }

 private:
  std::atomic<double> bytes_per_second_;
  Latch latch_;
  io::Instant next_turn_;
};

}  // namespace spillway::storage
