// BackPressure slows the writers of one tree for the sake of whoever follows it (ChangeFeed). The follower
// decides when. Any thread may call it.
//   BP1. A writer waits after its commit, when it holds no lock. So it is part of no cycle of waits.
//   BP2. The wait ends with a cancel request, with the statement's time, and when storage is away. The commit
//        stands all the same.
//   BP3. Unless the follower has asked for pauses, a small commit only reads one word here.
//   BP4. Writers that always cut that wait short would not be slowed. So once one has, and until the pressure
//        is lifted, longer waits begin before the commit, for twice as long as that one had lasted. Whoever
//        is as impatient then commits nothing. That part has an end of its own, since the writer holds its
//        locks.
//   BP5. That part also ends within moments if somebody waits for one of those locks, or has given up on it.
//        A writer whose time would have run out in it fails then, and any other commits. Who will cancel
//        cannot be known. So if several have got through in this way and then cancelled, those who are in
//        somebody's way all fail.
#pragma once

#include <absl/functional/function_ref.h>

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

  // How far the wait of one commit has got.
  struct Wait {
    io::Duration passed{};
    bool has_given_way = false;  // BP5.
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
  // The two parts of one wait. If the first fails, the writer must not commit.
  Status wait_before(const Commit& commit, Wait& wait, log::Tail& tail, const Interrupt& interrupt,
                     absl::FunctionRef<bool()> is_waited_for) const;
  void wait_after(const Commit& commit, Wait wait, log::Tail& tail, const Interrupt& interrupt);

 private:
  // Of the whole wait, as things stand.
  io::Duration length_of_wait(const Commit& commit) const;
  Status sleep(const Commit& commit, io::Duration& passed, absl::FunctionRef<io::Duration()> at_most,
               log::Tail& tail, const Interrupt& interrupt) const;

  std::atomic<io::Duration> pause_for_a_row_{};
  std::atomic<io::Duration> longest_pause_{};
  std::atomic<io::Deadline> hold_start_ = io::no_deadline;
  std::atomic<io::Duration> longest_wait_cut_short_{};  // BP4.
  std::atomic<int> cancels_after_giving_way_ = 0;       // BP5.
  std::atomic<uint64_t> bulk_commits_ = 0;
};

}  // namespace spillway::txn
