// LockWaits puts lockers to sleep, and finds deadlocks among them. Any thread may call it.
//   W1. A wait that has lasted a moment joins the graph of long waits and looks for a cycle, once.
//       That suffices: the last member of a cycle to join sees all of it. The first to see it fails.
//   W2. No deadlock is reported that does not exist. A member of the graph releases nothing before
//       it has left, and cannot leave during a search.
//   W3. Short work that has waited for a moment lends its priority to all that are in its way, directly or
//       not. Otherwise a batch that holds a merchant's row would take turns with thirty reports, and the
//       merchant's payments would wait for all of them.
//   W4. A search that turns out to be large is given up, and made again in its turn, with a pause after each.
//       So thousands of them hold up neither the workers nor the small searches. By then a later request may
//       have closed hundreds of cycles. It alone should fail, so a search for one passes over later members.
//   W5. A short transaction is refused rather than left to queue behind a throttled log (B1). The log slows
//       each group by a second or two at most. But a payment may wait for a row whose holder has fifty groups
//       to write, or behind twenty other payments that are each slowed while they hold it.
//   W6. A reader is never refused (B2). If it queues that long for a tree, then the holder is refused
//       instead, should it go on to write in bulk while the log still throttles. Example: TRUNCATE and a
//       reload.
//   W7. No wait outlasts the patience with an outage of storage. The holder may be idle, and never meet it.
//   W8. The order of a queue alone fails nobody. If each cycle needs it, then the searcher and the holders in
//       its way, directly or not, pass those who are ahead of them. Every such cycle then breaks at its first
//       queue.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <optional>

#include "base/latch.h"
#include "base/metrics.h"
#include "base/status.h"
#include "io/tasks/intrusive_list.h"
#include "log/tail.h"
#include "txn/common/interrupt.h"
#include "txn/common/slot_pool.h"
#include "txn/locks/locker.h"

namespace spillway::txn {

class LockWaits {
 public:
  // Most waits on a hot row are over by then, and never touch the graph's latch.
  static constexpr io::Duration long_wait_threshold = std::chrono::milliseconds(5);
  static constexpr io::Duration longest_age_of_survey = std::chrono::milliseconds(10);

  explicit LockWaits(log::Tail& tail) : tail_(tail), throttle_(tail.throttle_clock()) {}

  // Returns once `try_take` succeeds, which is asked at first and after each wake of the locker. It is
  // also asked at `next_try`, which it may move.
  Status wait(Locker& locker, const Interrupt& interrupt, absl::FunctionRef<bool()> try_take,
              ListBlockers list_blockers, const io::Deadline& next_try = io::no_deadline);

  Status fail_for_deadlock();  // Also for one who has seen a cycle without a search.

  // These four see only long waits.
  // Thousands may keep asking the first two, so they share one survey. The first means: by any of `all`.
  bool is_waited_for(const Locker& locker, SlotPool<Locker>& all);
  bool is_waited_for_by(Locker& locker, const Locker& waiter);  // Directly or not.
  void describe_wait(const Locker& locker, LockReport& report);
  std::vector<TransactionTag> blockers_of(const Locker& locker);
  // These may have been of any length.
  void note_abandoned(const Locker& locker, io::Duration waited, const ListBlockers& list_blockers);
  std::vector<AbandonedWait> take_abandoned();

  // The work of all searches and surveys so far (B1).
  uint64_t search_steps();
  void report(MetricsVisitor& visitor) const;

 private:
  using Lockers = absl::flat_hash_set<Locker*>;

  struct Wait : io::ListLinks<Wait> {
    Locker& locker;
    const ListBlockers& list_blockers;
    const io::Instant start = io::now();
    const bool lends = !io::is_long_work();
    io::Deadline next_search = start + long_wait_threshold;
    io::Deadline next_look_at_log = next_search;
    io::Deadline next_look_at_storage = next_search;
    io::Instant looked_at = start;
    std::optional<io::Duration> throttle_seen = {};
    bool has_seen_outage = false;
    bool has_joined = false;
    bool seeks_cycle = true;
    bool awaits_turn = false;
  };

  void count_time(Wait& wait, io::Instant now) const;
  Status look_at_log(Wait& wait, io::Instant now);            // W5.
  Status look_at_storage(Wait& wait, io::Instant now) const;  // W7.
  Status search_from(Wait& wait);
  void leave_graph(Wait& wait);

  // These need the graph's latch.
  Lockers all_in_the_way(const ListBlockers& list_blockers, Blockers& frontier);
  Lockers seek_cycle(Wait& wait, Blockers& frontier);
  static void follow(Blockers& frontier, uint64_t last_member, Lockers& found);
  bool may_search(Wait& wait);
  void pass_turn_on(Wait& wait);

  const log::Tail& tail_;
  const log::ThrottleClock& throttle_;
  Latch graph_latch_;  // Guards all down to the next latch.
  io::IntrusiveList<Wait> large_searches_;
  io::Instant next_large_search_;
  std::vector<Locker*> waited_for_;  // Sorted.
  io::Deadline next_survey_ = io::Instant::min();
  absl::flat_hash_map<const Locker*, Lockers> in_the_way_of_;
  io::Deadline in_the_way_until_ = io::Instant::min();
  uint64_t search_steps_ = 0;
  uint64_t members_joined_ = 0;
  Latch abandoned_latch_;
  std::vector<AbandonedWait> abandoned_;
  Histogram wait_time_;
  Counter deadlocks_;
};

}  // namespace spillway::txn
