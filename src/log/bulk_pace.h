// BulkPace holds bulk work, such as a load or an index build, to the pace of the slowest keeper that is at
// work. Such work writes log as fast as a majority takes it. The third keeper would fall behind by gigabytes,
// and all new log would be on two disks only. Small commits never wait here. Any thread may call it.
//   BW1. Bulk work waits while that keeper lacks more than the allowance.
//   BW2. However slow that keeper is, all bulk work together may write `least_bytes_per_second`.
#pragma once

#include <atomic>

#include "base/ids.h"
#include "base/metrics.h"
#include "base/units.h"
#include "io/tasks/clock.h"

namespace spillway::log {

class BulkPace {
 public:
  // Well under what a keeper gains on the log when it catches up (C1).
  static constexpr double least_bytes_per_second = 8 * MiB;

  explicit BulkPace(uint64_t allowance_bytes) : allowance_bytes_(allowance_bytes) {}

  // It falls when a keeper comes back.
  void set_slowest(Lsn synced) { slowest_.store(synced, std::memory_order_relaxed); }
  // For a task that has just written so many bytes, which end at `end`.
  void wait(size_t bytes, Lsn end, io::Deadline deadline);

  void report(MetricsVisitor& visitor) const;

 private:
  bool is_too_far_ahead(Lsn end) const;

  const uint64_t allowance_bytes_;
  std::atomic<Lsn> slowest_ = max_lsn;
  std::atomic<uint64_t> waiting_bytes_ = 0;
  Counter waits_;
};

}  // namespace spillway::log
