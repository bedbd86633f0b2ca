// LockWaits puts lockers to sleep, and finds deadlocks among them. Any thread may call it.
//   W1. A wait that has lasted a moment joins the graph of long waits and looks for a cycle, once.
//       That suffices: the last member of a cycle to join sees all of it, and is the one to fail.
//   W2. No deadlock is reported that does not exist. A member of the graph releases nothing before
//       it has left, and cannot leave during a search.
//   W3. Short work that has waited for a moment lends its priority to all that are in its way, directly or
//       not. Otherwise a batch that holds a merchant's row would take turns with thirty reports, and the
//       merchant's payments would wait for all of them.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/latch.h"
#include "base/metrics.h"
#include "base/status.h"
#include "txn/common/interrupt.h"
#include "txn/common/slot_pool.h"
#include "txn/locks/locker.h"

namespace spillway::txn {

class LockWaits {
 public:
  // Most waits on a hot row are over by then, and never touch the graph's latch.
  static constexpr io::Duration long_wait_threshold = std::chrono::milliseconds(5);
  static constexpr io::Duration longest_age_of_survey = std::chrono::milliseconds(10);

  // Returns once `try_take` succeeds, which is asked at first and after each wake of the locker. It is
  // also asked at `next_try`, which it may move.
  Status wait(Locker& locker, const Interrupt& interrupt, absl::FunctionRef<bool()> try_take,
              ListBlockers list_blockers, const io::Deadline& next_try = io::no_deadline);

  // These four see only long waits.
  // By any of `all`. Thousands may keep asking, so they share one survey.
  bool is_waited_for(const Locker& locker, SlotPool<Locker>& all);
  bool is_waited_for_by(Locker& locker, const Locker& waiter);  // Directly or not.
  void describe_wait(const Locker& locker, LockReport& report);
  std::vector<TransactionTag> blockers_of(const Locker& locker);
  // These may have been of any length.
  void note_abandoned(const Locker& locker, io::Duration waited, const ListBlockers& list_blockers);
  std::vector<AbandonedWait> take_abandoned();

  void report(MetricsVisitor& visitor) const;

 private:
  Status join_graph(Locker& locker, const ListBlockers& list_blockers);
  void lend_priority(const ListBlockers& list_blockers, io::Instant until);
  void leave_graph(Locker& locker);

  Latch graph_latch_;
  std::vector<Locker*> waited_for_;  // Sorted. The graph's latch guards it and the next.
  io::Deadline next_survey_ = io::Instant::min();
  Latch abandoned_latch_;
  std::vector<AbandonedWait> abandoned_;
  Histogram wait_time_;
  Counter deadlocks_;
};

}  // namespace spillway::txn
