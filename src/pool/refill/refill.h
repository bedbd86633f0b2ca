// Refill is the background task that gives every page in the directory a copy at its home, after a memory
// node has been lost, has restarted or joined, or begins to drain, and after a takeover.
// docs/internals/refill.md explains it. Any thread may call it.
//   RF1. The pages that are missed most often go first.
//   RF2. A refill begins when the nodes change, and it ends although clients go on losing and displacing
//        copies: when no page is left that its home has room for, or else after two sweeps that moved all
//        they found. Such later losses are made good too, but they start no refill.
#pragma once

#include <atomic>

#include "io/log_throttle.h"
#include "pool/refill/inventory.h"
#include "pool/refill/transfers.h"

namespace spillway::pool {

class Refill {
 public:
  // With a pace of zero it does nothing.
  Refill(const Transfers::Context& context, const DirectoryTrimmer& trimmer);
  void stop();
  const Transfers::Context& context() const { return context_; }
  OtherPool& other_pool() { return other_pool_; }
  void set_held(bool is_held) { is_held_ = is_held; }
  // As if the nodes had changed. For a standby that has only now learned which pages are hot.
  void start_again() { ++restarts_; }

  bool is_balanced() const {
    return !parts_.remote.has_members() || balanced_at_ == parts_.remote.layout_changes() + restarts_;
  }
  // At the last census, which is taken every few seconds at the least.
  uint64_t pages_to_go() const { return pages_to_go_; }
  uint64_t seconds_to_go() const;

 private:
  // Rises whenever a copy may have been lost or displaced, or a page without one has been learned.
  uint64_t disturbances() const {
    return parts_.remote.changes() + parts_.counters.lost_copies.value() +
           parts_.counters.learned_versions.value();
  }
  void keep_balanced();
  Status do_round();
  Status wait_for_inventory(io::Deadline deadline);
  Result<Census> count_pages(bool has_inventory);
  Status sweep(const Census& census, bool has_inventory);
  void cool_pages();

  const Transfers::Context context_;
  const Loader::Parts& parts_;
  Inventory inventory_;
  OtherPool other_pool_;

  std::atomic<bool> is_held_ = false;
  std::atomic<uint64_t> restarts_ = 0;
  std::atomic<uint64_t> balanced_at_ = UINT64_MAX;  // The changes of the layout and the restarts together.
  std::atomic<uint64_t> pages_to_go_ = 0;
  std::atomic<double> pages_per_second_;  // By which that has fallen lately.

  // Only for its own tasks.
  uint64_t layout_ = 0;  // Of the round in hand.
  uint64_t restarts_before_round_ = 0;
  size_t complete_sweeps_ = 0;
  bool has_tried_other_pool_ = false;  // By a whole sweep, since the nodes changed.
  uint64_t tidy_at_ = UINT64_MAX;      // The disturbances before the last census that found nothing.
  io::Instant counted_at_;
  io::Duration census_time_{0};
  uint64_t misses_at_last_cooling_ = 0;
  io::LogThrottle failures_{std::chrono::seconds(10)};

  io::TaskGroup tasks_;
};

}  // namespace spillway::pool
