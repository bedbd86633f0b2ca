// BackPressure slows the writers of one tree for the sake of whoever follows it (ChangeFeed). The follower
// decides when. Any thread may call it.
//   BP1. A writer waits only after its commit, when it holds no lock. So it is part of no cycle of waits.
//   BP2. The wait ends with a cancel request, with the statement's time, and when storage is away. The commit
//        stands all the same.
//   BP3. Unless the follower has asked for pauses, a small commit only reads one word here.
#pragma once

#include <atomic>

#include "base/units.h"
#include "io/tasks/clock.h"
#include "log/tail.h"
#include "txn/common/interrupt.h"

namespace spillway::txn {

class BackPressure {
 public:
  // What one commit has written to the tree.
  struct Commit {
    size_t rows = 0;
    size_t bytes = 0;
    bool is_staged = false;

    bool is_bulk() const { return is_staged || rows >= 256 || bytes >= 128 * KiB; }
  };

  // ---- For the follower

  uint64_t bulk_commits() const { return bulk_commits_; }
  void hold_bulk_writers_from(io::Deadline start) { hold_start_ = start; }
  void pause_writers(io::Duration for_a_row, io::Duration at_most);
  void lift();

  // ---- For writers

  bool concerns(const Commit& commit) const {
    return commit.is_bulk() || pause_for_a_row_.load(std::memory_order_relaxed) != io::Duration::zero();
  }
  void note(const Commit& commit) { bulk_commits_ += commit.is_bulk() ? 1 : 0; }
  void wait_after(const Commit& commit, log::Tail& tail, const Interrupt& interrupt) const;

 private:
  std::atomic<io::Duration> pause_for_a_row_{};
  std::atomic<io::Duration> longest_pause_{};
  std::atomic<io::Deadline> hold_start_ = io::no_deadline;
  std::atomic<uint64_t> bulk_commits_ = 0;
};

}  // namespace spillway::txn
