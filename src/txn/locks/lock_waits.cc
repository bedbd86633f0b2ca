#include "txn/locks/lock_waits.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "base/memory_account.h"

namespace spillway::txn {
namespace {

// The holder may change, so a loan is renewed. That is done ever more seldom, since thousands may be waiting.
constexpr int wait_growth_between_loans = 8;

// W4. The one is some tens of microseconds. The other is about what a step takes.
constexpr uint64_t most_steps_of_a_small_search = 256;
constexpr io::Duration pause_for_each_step = std::chrono::nanoseconds(50);

// Nobody need ever take them.
constexpr size_t max_abandoned_waits = 1000;
constexpr size_t max_blockers_of_an_abandoned_wait = 16;

// W5. This leaves a payment time for its own commit to be slowed. The log must be a large part of the cause,
// so that a moment's throttling does not fail those who wait for a transaction that is merely long.
constexpr io::Duration longest_wait_beside_throttling = std::chrono::seconds(2);
constexpr io::Duration least_throttled_part = std::chrono::seconds(1);
constexpr io::Duration between_looks_at_log = std::chrono::milliseconds(500);
constexpr size_t most_rows_of_a_short_transaction = 64;

// Readers are never refused (B2), and bulk work and schema changes have too much to lose.
bool is_short_writer(Locker& locker) {
  const std::lock_guard guard(locker.latch);  // Whoever grants the awaited lock adds it to these lists.
  return (locker.wanted.kind == LockKind::row || locker.wanted.kind == kind_of(TreeMode::write)) &&
         locker.rows.size() <= most_rows_of_a_short_transaction &&
         std::ranges::all_of(locker.trees, [](const TreeHold& hold) { return hold.mode <= TreeMode::write; });
}

// W6. It is renewed at each look, and so lapses soon after the wait or the throttling has ended.
void warn_off(const ListBlockers& list_blockers, io::Instant until) {
  Blockers blockers;
  list_blockers(blockers);
  for (Locker* blocker : blockers.lockers)
    blocker->starves_readers_until.store(until, std::memory_order_relaxed);
}

// Lockers outlive their users (S1).
std::vector<TransactionTag> tags_of(const std::vector<Locker*>& lockers) {
  std::vector<TransactionTag> tags;
  tags.reserve(lockers.size());
  for (const Locker* locker : lockers) tags.push_back(locker->tag);
  std::ranges::sort(tags);
  tags.erase(std::unique(tags.begin(), tags.end()), tags.end());
  return tags;
}

}  // namespace

Status LockWaits::wait(Locker& locker, const Interrupt& interrupt, absl::FunctionRef<bool()> try_take,
                       ListBlockers list_blockers, const io::Deadline& next_try) {
  Wait wait{.locker = locker, .list_blockers = list_blockers};
  const io::Instant start = wait.start;
  const io::Deadline lock_deadline = interrupt.lock_deadline();
  locker.worker.store(Locker::asleep, std::memory_order_relaxed);
  const absl::Cleanup finish = [&] {
    locker.worker.store(io::worker_index(), std::memory_order_relaxed);
    if (wait.has_joined) leave_graph(wait);
    if (wait.throttle_seen) count_time(wait, io::now());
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
    if (now >= wait.next_search || wait.awaits_turn) RETURN_IF_ERROR(search_from(wait));
    if (now >= wait.next_look_at_storage) RETURN_IF_ERROR(look_at_storage(wait, now));
    if (now >= wait.next_look_at_log) RETURN_IF_ERROR(look_at_log(wait, now));
    // Whatever ends the sleep, the checks above give the better message.
    locker.wakeup
        .wait(std::min({next_try, wait.next_search, wait.next_look_at_log, wait.next_look_at_storage,
                        lock_deadline, interrupt.deadline()}))
        .ignore();
  }
}

void LockWaits::count_time(Wait& wait, io::Instant now) const {
  const io::Duration throttled = throttle_.elapsed(now);
  wait.locker.waited.in_all += now - std::exchange(wait.looked_at, now);
  wait.locker.waited.throttled +=
      throttled - std::exchange(wait.throttle_seen, throttled).value_or(throttled);
}

Status LockWaits::look_at_log(Wait& wait, io::Instant now) {
  const bool is_reader = wait.locker.wanted.kind == LockKind::tree_read;
  if (!is_reader && !is_short_writer(wait.locker)) {
    wait.next_look_at_log = io::no_deadline;
    return {};
  }
  wait.next_look_at_log = now + between_looks_at_log;
  Locker::Waited& waited = wait.locker.waited;
  const io::Duration throttled_before = waited.throttled;
  count_time(wait, now);
  if (waited.in_all < longest_wait_beside_throttling || waited.throttled < least_throttled_part) return {};
  if (is_reader) {
    if (waited.throttled > throttled_before) warn_off(wait.list_blockers, now + 2 * between_looks_at_log);
    return {};
  }
  waited = {};  // It may go back to a savepoint, and try again.
  note_abandoned(wait.locker, now - wait.start, wait.list_blockers);
  return error(Code::overloaded,
               "gave up waiting for a lock, since the log is short of room and is slowing writers");
}

// It takes two looks, since a process that was frozen needs a moment to renew its lease.
Status LockWaits::look_at_storage(Wait& wait, io::Instant now) const {
  wait.next_look_at_storage = now + between_looks_at_log;
  const io::Instant away_since = tail_.away_since();
  const bool is_away = away_since <= now && tail_.lacks_majority();
  const bool was_away = std::exchange(wait.has_seen_outage, is_away);
  if (!is_away || !was_away) return {};
  const io::Deadline end_of_patience = away_since + log::Tail::patience_with_outage;
  if (now >= end_of_patience) return tail_.explain_silence();
  wait.next_look_at_storage = std::min(wait.next_look_at_storage, end_of_patience);
  return {};
}

Status LockWaits::fail_for_deadlock() {
  deadlocks_.add();
  return error(Code::deadlock, "deadlock detected");
}

// Joins the graph and looks for a cycle (W1), and makes or renews the loan (W3).
Status LockWaits::search_from(Wait& wait) {
  Locker& locker = wait.locker;
  std::unique_lock graph_guard(graph_latch_);
  if (!std::exchange(wait.has_joined, true)) {
    CHECK(locker.long_wait == nullptr);
    locker.long_wait = &wait.list_blockers;
    locker.waiting_since = wait.start;
    locker.member_number = ++members_joined_;
  }
  if (!may_search(wait)) return {};

  Blockers search{.most_steps = wait.awaits_turn ? Blockers::no_limit : most_steps_of_a_small_search};
  Lockers blockers;
  if (!locker.is_bystander)
    blockers = wait.seeks_cycle ? seek_cycle(wait, search) : all_in_the_way(wait.list_blockers, search);
  if (wait.awaits_turn) {
    next_large_search_ = io::after(pause_for_each_step * static_cast<int64_t>(search.steps));
    pass_turn_on(wait);
  }
  if (wait.seeks_cycle && blockers.contains(&locker)) {
    locker.long_wait = nullptr;  // At once, or another member of the cycle might fail too.
    return fail_for_deadlock();
  }
  const io::Instant loan_end = wait.start + wait_growth_between_loans * (io::now() - wait.start);
  if (search.is_complete) {
    wait.seeks_cycle = false;
    wait.next_search = wait.lends ? loan_end : io::no_deadline;
  } else {
    large_searches_.push_back(wait);
    wait.awaits_turn = true;
    wait.next_search = next_large_search_;
  }
  graph_guard.unlock();

  if (!wait.lends) return {};
  for (Locker* blocker : blockers) {
    const std::lock_guard guard(blocker->latch);
    if (blocker->priority != nullptr) blocker->priority->lend_until(loan_end);
  }
  return {};
}

// Those that a request waits for, and those that they wait for in turn, as far as the frontier's limit
// allows.
LockWaits::Lockers LockWaits::all_in_the_way(const ListBlockers& list_blockers, Blockers& frontier) {
  Lockers found;
  list_blockers(frontier);
  follow(frontier, members_joined_, found);
  search_steps_ += frontier.steps + frontier.shared_steps;
  return found;
}

void LockWaits::follow(Blockers& frontier, uint64_t last_member, Lockers& found) {
  found.reserve(frontier.lockers.size());
  while (!frontier.lockers.empty()) {
    Locker* blocker = frontier.lockers.back();
    frontier.lockers.pop_back();
    if (found.insert(blocker).second && blocker->long_wait != nullptr &&
        blocker->member_number <= last_member && frontier.take_steps(1)) {
      (*blocker->long_wait)(frontier);
    }
  }
}

// The same, but holders come first. It includes the searcher only if they alone make a cycle (W8).
LockWaits::Lockers LockWaits::seek_cycle(Wait& wait, Blockers& frontier) {
  Locker* const searcher = &wait.locker;
  const absl::Cleanup count = [&] { search_steps_ += frontier.steps + frontier.shared_steps; };
  Lockers found;
  frontier.ahead.emplace();
  wait.list_blockers(frontier);
  follow(frontier, searcher->member_number, found);  // W4.
  frontier.lockers = std::exchange(frontier.ahead, std::nullopt).value();
  if (found.contains(searcher) || frontier.lockers.empty()) return found;

  std::vector<Locker*> passing(found.begin(), found.end());
  follow(frontier, searcher->member_number, found);
  if (found.erase(searcher) == 0 || !frontier.is_complete) return found;
  passing.push_back(searcher);
  std::ranges::sort(passing, {}, &Locker::member_number);  // A simulation must be repeatable.
  for (Locker* locker : passing) {
    if (locker->long_wait != nullptr && !locker->passes_queue.exchange(true)) locker->wakeup.wake();
  }
  return found;
}

// If not, it says when to ask again.
bool LockWaits::may_search(Wait& wait) {
  if (!wait.awaits_turn) return true;
  wait.next_search = large_searches_.first() == &wait ? next_large_search_ : io::no_deadline;
  return io::now() >= wait.next_search;
}

void LockWaits::pass_turn_on(Wait& wait) {
  const bool was_first = large_searches_.first() == &wait;
  large_searches_.erase(wait);
  wait.awaits_turn = false;
  if (was_first && !large_searches_.empty()) large_searches_.first()->locker.wakeup.wake();
}

void LockWaits::leave_graph(Wait& wait) {
  const std::lock_guard guard(graph_latch_);
  if (wait.awaits_turn) pass_turn_on(wait);
  wait.locker.long_wait = nullptr;
  wait.locker.passes_queue = false;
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
    Blockers blockers;
    for (const ListBlockers* list_blockers : waits) (*list_blockers)(blockers);
    search_steps_ += blockers.steps + blockers.shared_steps;
    waited_for_ = std::move(blockers.lockers);
    std::ranges::sort(waited_for_);
    next_survey_ = io::after(longest_age_of_survey);
  }
  return std::ranges::binary_search(waited_for_, &locker);
}

bool LockWaits::is_waited_for_by(Locker& locker, const Locker& waiter) {
  const ChargedTo nobody(nullptr);  // The survey outlives the client.
  const std::lock_guard guard(graph_latch_);
  if (waiter.long_wait == nullptr) return false;
  if (io::now() >= in_the_way_until_) in_the_way_of_.clear();
  const auto [survey, is_new] = in_the_way_of_.try_emplace(&waiter);
  if (is_new) {
    Blockers search;
    survey->second = all_in_the_way(*waiter.long_wait, search);
    if (in_the_way_of_.size() == 1) in_the_way_until_ = io::after(longest_age_of_survey);
  }
  return survey->second.contains(&locker);
}

void LockWaits::describe_wait(const Locker& locker, LockReport& report) {
  const std::lock_guard guard(graph_latch_);
  if (locker.long_wait == nullptr) return;
  report.awaited = locker.wanted;
  report.waited = io::now() - locker.waiting_since;
}

std::vector<TransactionTag> LockWaits::blockers_of(const Locker& locker) {
  std::unique_lock guard(graph_latch_);
  if (locker.long_wait == nullptr) return {};
  Blockers blockers;
  (*locker.long_wait)(blockers);
  if (Locker* const request = locker.kept_out_by) blockers.lockers.push_back(request);
  guard.unlock();
  return tags_of(blockers.lockers);
}

void LockWaits::note_abandoned(const Locker& locker, io::Duration waited, const ListBlockers& list_blockers) {
  const ChargedTo nobody(nullptr);  // The note outlives the client.
  Blockers listed;
  list_blockers(listed);
  std::vector<Locker*>& blockers = listed.lockers;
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

uint64_t LockWaits::search_steps() {
  const std::lock_guard guard(graph_latch_);
  return search_steps_;
}

void LockWaits::report(MetricsVisitor& visitor) const {
  visitor.histogram("lock_wait_seconds", "Time that transactions slept waiting for a lock", wait_time_);
  visitor.counter("deadlocks_total", "Lock waits that failed because of a deadlock", deadlocks_.value());
}

}  // namespace spillway::txn
