// BulkPace is the one place that decides how fast bulk work, such as a load, a fold or an index build, may
// write log. Left alone it would write as fast as a majority takes it, and every payment would queue behind
// it. Short commits never wait here. Any thread may call it.
//   BW1. Bulk work waits while the slowest keeper that is at work lacks more than the allowance. Otherwise
//        that keeper would fall behind by gigabytes, and all new log would be on two disks only.
//   BW2. However long the reasons in BW1 and BW4 last, all bulk work together may write
//        some bytes a second, since it may hold locks that others want.
//   BW3. A commit finds at most `most_bytes_ahead` of bulk log ahead of it that is not durable yet, and one
//        more group for each writer.
//   BW4. Beside short commits, bulk work leaves them the last quarter of the room that storage has lately
//        offered. Admission slows everybody alike, so it must not come to that for bulk work's sake.
//   BW5. Beside short commits, no group is larger than `largest_group_bytes`. A larger commit comes in parts.
//   BW6. A few short commits for each large one do not count. A load has some of its own, for its small
//        tables and its sequences.
//   BW7. Beside short commits, long work also waits while the log is congested, whatever the cause. BW2
//        holds for that too. A task for whose locks a payment waits is no long work (io/tasks/priority.h).
#pragma once

#include <atomic>
#include <deque>
#include <optional>

#include "base/ids.h"
#include "base/latch.h"
#include "base/metrics.h"
#include "base/units.h"
#include "io/tasks/clock.h"
#include "log/admission.h"
#include "log/watermark.h"

namespace spillway::log {

class BulkPace {
 public:
  // Well under what a keeper gains on the log when it catches up (C1).
  static constexpr double least_bytes_per_second = 8 * MiB;
  // Well under what payments write, so that the room that is left to them lasts.
  static constexpr double least_bytes_per_second_without_room = 1 * MiB;
  // About what 70,000 payments a second write.
  static constexpr double least_bytes_per_second_in_congestion = 16 * MiB;
  // Each is a millisecond or two of a keeper's disk.
  static constexpr size_t most_bytes_ahead = 512 * KiB;
  static constexpr size_t largest_group_bytes = 1 * MiB;

  BulkPace(Watermark& durable, Admission& admission, uint64_t allowance_bytes)
      : durable_(durable), admission_(admission), allowance_bytes_(allowance_bytes) {}

  // It falls when a keeper comes back.
  void set_slowest(Lsn synced) { slowest_.store(synced, std::memory_order_relaxed); }
  void set_congested(bool is_congested) { is_congested_.store(is_congested, std::memory_order_relaxed); }

  bool is_beside_short_commits() const;
  // BW5. Ask it before the group is appended.
  bool is_too_large(size_t group_bytes) const {
    return group_bytes > largest_group_bytes && is_beside_short_commits();
  }

  // Both are for a task that has just written so many bytes, which end at `end`, and holds no latch.
  // A commit counts as bulk work if it is large. If the log has stopped, they give up after a moment, and
  // leave it to the next reservation to say so.
  void after_commit(size_t bytes, Lsn end, io::Instant begun_at, io::Deadline deadline);
  void note_large_commit();  // after_commit() does that too.
  void after_bulk_group(size_t bytes, Lsn end, io::Deadline deadline);

  void report(MetricsVisitor& visitor) const;

 private:
  struct Group {
    Lsn end;
    size_t bytes;
  };

  Lsn note_undurable(Group group);
  // Nothing if bulk work need not hold back.
  std::optional<double> allowed_bytes_per_second(Lsn end);
  bool is_short_of_room();

  Watermark& durable_;
  Admission& admission_;
  const uint64_t allowance_bytes_;

  // The last two moments at which a short commit was noted. Most only read them.
  alignas(cache_line_bytes) std::atomic<io::Instant> short_commit_at_ = io::Instant::min();
  std::atomic<io::Instant> short_commit_before_ = io::Instant::min();

  Counter short_commits_;
  alignas(cache_line_bytes) std::atomic<uint64_t> excused_short_commits_ = 0;  // BW6.

  alignas(cache_line_bytes) std::atomic<Lsn> slowest_ = max_lsn;
  std::atomic<bool> is_congested_ = false;
  std::atomic<uint64_t> waiting_bytes_ = 0;
  Latch latch_;
  std::deque<Group> recent_groups_;  // The newest that fit into `most_bytes_ahead`.
  size_t recent_bytes_ = 0;
  Lsn before_recent_groups_ = no_lsn;
  uint64_t most_room_bytes_ = 0;
  io::Instant most_room_at_;
  Counter waits_;
};

}  // namespace spillway::log
