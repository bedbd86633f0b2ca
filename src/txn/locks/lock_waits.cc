#include "txn/locks/lock_waits.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "base/memory_account.h"

namespace spillway::txn {
namespace {

// The holder may change, so a loan is renewed. That is done ever more seldom, since thousands may be waiting.
constexpr int wait_growth_between_loans = 8;

// Nobody need ever take them.
constexpr size_t max_abandoned_waits = 1000;
constexpr size_t max_blockers_of_an_abandoned_wait = 16;

// Lockers outlive their users (S1).
std::vector<TransactionTag> tags_of(const std::vector<Locker*>& lockers) {
  std::vector<TransactionTag> tags;
  tags.reserve(lockers.size());
  for (const Locker* locker : lockers) tags.push_back(locker->tag);
  std::ranges::sort(tags);
  tags.erase(std::unique(tags.begin(), tags.end()), tags.end());
  return tags;
}

// Those that a request waits for, and those that they wait for in turn. The caller holds the graph's latch.
absl::flat_hash_set<Locker*> all_in_the_way(const ListBlockers& list_blockers) {
  std::vector<Locker*> frontier;
  absl::flat_hash_set<Locker*> found;
  list_blockers(frontier);
  while (!frontier.empty()) {
    Locker* blocker = frontier.back();
    frontier.pop_back();
    if (found.insert(blocker).second && blocker->long_wait != nullptr) (*blocker->long_wait)(frontier);
  }
  return found;
}

}  // namespace

Status LockWaits::wait(Locker& locker, const Interrupt& interrupt, absl::FunctionRef<bool()> try_take,
                       ListBlockers list_blockers, const io::Deadline& next_try) {
  const io::Instant start = io::now();
  const io::Deadline lock_deadline = interrupt.lock_deadline();
  io::Deadline join_time = start + long_wait_threshold;
  io::Deadline lending_time = io::is_long_work() ? io::no_deadline : join_time;
  locker.worker.store(Locker::asleep, std::memory_order_relaxed);
  const absl::Cleanup finish = [&] {
    locker.worker.store(io::worker_index(), std::memory_order_relaxed);
    if (join_time == io::no_deadline) leave_graph(locker);
    wait_time_.record(io::now() - start);
  };

  while (true) {
    locker.wakeup.reset();
    if (try_take()) return {};
    Status patience = interrupt.check();
    const io::Instant now = io::now();
    if (patience.ok() && now >= lock_deadline) {
      patience = error(Code::lock_unavailable, "timed out waiting for a lock");
    }
    if (!patience.ok()) {
      note_abandoned(locker, now - start, list_blockers);
      return patience;
    }
    if (now >= join_time) {
      locker.waiting_since = start;
      RETURN_IF_ERROR(join_graph(locker, list_blockers));
      join_time = io::no_deadline;
    }
    if (now >= lending_time) {
      lending_time = start + wait_growth_between_loans * (now - start);
      if (!locker.is_bystander) lend_priority(list_blockers, lending_time);
    }
    // Whatever ends the sleep, the checks above give the better message.
    locker.wakeup.wait(std::min({next_try, join_time, lending_time, lock_deadline, interrupt.deadline()}))
        .ignore();
  }
}

Status LockWaits::join_graph(Locker& locker, const ListBlockers& list_blockers) {
  const std::lock_guard guard(graph_latch_);
  CHECK(locker.long_wait == nullptr);  // W1.
  if (!locker.is_bystander && all_in_the_way(list_blockers).contains(&locker)) {
    deadlocks_.add();
    return error(Code::deadlock, "deadlock detected");
  }
  locker.long_wait = &list_blockers;
  return {};
}

void LockWaits::lend_priority(const ListBlockers& list_blockers, io::Instant until) {
  std::unique_lock graph_guard(graph_latch_);
  const absl::flat_hash_set<Locker*> blockers = all_in_the_way(list_blockers);
  graph_guard.unlock();
  for (Locker* blocker : blockers) {
    const std::lock_guard guard(blocker->latch);
    if (blocker->priority != nullptr) blocker->priority->lend_until(until);
  }
}

void LockWaits::leave_graph(Locker& locker) {
  const std::lock_guard guard(graph_latch_);
  CHECK(locker.long_wait != nullptr);
  locker.long_wait = nullptr;
}

bool LockWaits::is_waited_for(const Locker& locker, SlotPool<Locker>& all) {
  const ChargedTo nobody(nullptr);  // The survey outlives the client.
  const std::lock_guard guard(graph_latch_);
  if (io::now() >= next_survey_) {
    // A list of blockers may itself go through all lockers.
    std::vector<const ListBlockers*> waits;
    all.for_each([&](const Locker& each) {
      if (each.long_wait != nullptr && !each.is_bystander) waits.push_back(each.long_wait);
    });
    waited_for_.clear();
    for (const ListBlockers* list_blockers : waits) (*list_blockers)(waited_for_);
    std::ranges::sort(waited_for_);
    next_survey_ = io::after(longest_age_of_survey);
  }
  return std::ranges::binary_search(waited_for_, &locker);
}

bool LockWaits::is_waited_for_by(Locker& locker, const Locker& waiter) {
  const std::lock_guard guard(graph_latch_);
  return waiter.long_wait != nullptr && all_in_the_way(*waiter.long_wait).contains(&locker);
}

void LockWaits::describe_wait(const Locker& locker, LockReport& report) {
  const std::lock_guard guard(graph_latch_);
  if (locker.long_wait == nullptr) return;
  report.awaited = locker.wanted;
  report.waited = io::now() - locker.waiting_since;
}

std::vector<TransactionTag> LockWaits::blockers_of(const Locker& locker) {
  std::vector<Locker*> blockers;
  {
    const std::lock_guard guard(graph_latch_);
    if (locker.long_wait == nullptr) return {};
    (*locker.long_wait)(blockers);
    if (Locker* const request = locker.kept_out_by) blockers.push_back(request);
  }
  return tags_of(blockers);
}

void LockWaits::note_abandoned(const Locker& locker, io::Duration waited, const ListBlockers& list_blockers) {
  const ChargedTo nobody(nullptr);  // The note outlives the client.
  std::vector<Locker*> blockers;
  list_blockers(blockers);
  if (blockers.empty()) return;
  for (Locker* blocker : blockers) blocker->has_turned_away.store(true, std::memory_order_relaxed);
  blockers.resize(std::min(blockers.size(), max_blockers_of_an_abandoned_wait));
  AbandonedWait wait{locker.tag, locker.wanted, waited, tags_of(blockers)};
  const std::lock_guard guard(abandoned_latch_);
  if (abandoned_.size() < max_abandoned_waits) abandoned_.push_back(std::move(wait));
}

std::vector<AbandonedWait> LockWaits::take_abandoned() {
  const std::lock_guard guard(abandoned_latch_);
  return std::exchange(abandoned_, {});
}

void LockWaits::report(MetricsVisitor& visitor) const {
  visitor.histogram("lock_wait_seconds", "Time that transactions slept waiting for a lock", wait_time_);
  visitor.counter("deadlocks_total", "Lock waits that failed because of a deadlock", deadlocks_.value());
}

}  // namespace spillway::txn
