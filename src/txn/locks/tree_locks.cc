#include "txn/locks/tree_locks.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "base/memory_account.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

// How long the tree stays closed in one attempt. It doubles after every few that fail.
constexpr io::Duration first_closure = 40ms;
constexpr int attempts_for_each_closure = 4;
// Whoever still holds the tree this long after an attempt has failed is no payment.
constexpr io::Duration slow_hold = 60ms;
// For how long the slow are kept out. It doubles with every attempt that fails.
constexpr io::Duration first_ban = 1s;
constexpr io::Duration brief_ban = first_closure + slow_hold;  // TL9.
// Holders whose clients have been silent for so long may be so for hours.
constexpr io::Duration idle_hold = 2s;
constexpr int most_doublings = 16;
// A weak hold ends without telling anybody (TL1), so a strong request has to look.
constexpr io::Duration look_interval_when_closed = 200us;
constexpr io::Duration look_interval_when_open = 2ms;
constexpr io::Duration look_interval_when_banned = 10ms;
constexpr int looks_for_each_search = 10;  // For a cycle, which costs more.

bool is_strong(TreeMode mode) { return mode >= TreeMode::alter; }

bool conflict(TreeMode one, TreeMode other) {
  const TreeMode weaker = std::min(one, other);
  switch (std::max(one, other)) {
    case TreeMode::exclusive:
      return weaker >= TreeMode::read;
    case TreeMode::all_rows:
      return weaker >= TreeMode::write;
    case TreeMode::no_writers:
      return weaker == TreeMode::write || weaker == TreeMode::alter;
    case TreeMode::alter:
      return weaker >= TreeMode::alter;
    case TreeMode::none:
    case TreeMode::read:
    case TreeMode::write:
      return false;
  }
  UNREACHABLE();
}

io::Duration doubled(io::Duration first, int times) { return first * (1 << std::min(times, most_doublings)); }

// The caller holds the locker's latch.
void note_hold(Locker& locker, TreeLock& lock, TreeMode mode) {
  if (locker.trees.empty()) locker.holds_trees_since = io::recent_time();
  locker.trees.push_back({&lock, mode, ++locker.tree_holds_taken});
}

std::optional<uint32_t> first_conflicting_hold(Locker& other, const TreeLock& lock, TreeMode mode) {
  const std::lock_guard guard(other.latch);
  for (const TreeHold& hold : other.trees) {
    if (hold.lock == &lock && conflict(hold.mode, mode)) return hold.serial;
  }
  return std::nullopt;
}

Status unavailable() { return error(Code::lock_unavailable, "another transaction has locked the tree"); }

}  // namespace

// One request for a strong mode, from its arrival until it is granted or gives up.
class TreeLocks::StrongRequest {
 public:
  StrongRequest(TreeLocks& locks, Locker& locker, TreeLock& lock, TreeMode mode)
      : locks_(locks), locker_(locker), lock_(lock), mode_(mode) {
    const std::lock_guard guard(locks_.latch_);
    ticket_ = locks_.next_ticket_++;
    lock_.claims_.push_back({.ticket = ticket_, .locker = &locker, .mode = mode, .held = held(locker, lock)});
    if (locker.trees.empty() && locker.advisory.empty()) {
      locker.is_bystander = true;
    } else if (has_claims_ahead()) {
      for (const Claim& other : lock_.claims_) other.locker->is_bystander = false;
    }
  }
  StrongRequest(const StrongRequest&) = delete;
  StrongRequest& operator=(const StrongRequest&) = delete;

  ~StrongRequest() {
    const std::lock_guard guard(locks_.latch_);
    locker_.is_bystander = false;
    lift_bans();
    if (claim().stage != Stage::granted) withdraw(lock_, locker_, mode_);
  }

  bool try_take() {
    const std::lock_guard guard(locks_.latch_);
    next_look_ = io::no_deadline;
    claim().shares |= mode_ == TreeMode::no_writers && lock_.waiters_.empty();
    if (has_claims_ahead()) {  // Their end wakes us.
      if (claim().stage == Stage::closed) open();
      lift_bans();
      return false;
    }
    locker_.is_bystander = false;
    std::erase_if(holders_, [&](const Holder& holder) { return has_left(holder); });
    if (holders_.empty() && claim().stage == Stage::open) close();
    if (holders_.empty()) {
      claim().stage = Stage::granted;
      if (mode_ == TreeMode::no_writers) wake_next(lock_);
      const std::lock_guard own(locker_.latch);
      note_hold(locker_, lock_, mode_);
      return true;
    }
    bear_with_holders();
    next_look_ =
        io::after(claim().stage == Stage::closed ? look_interval_when_closed : look_interval_when_open);
    return false;
  }

  // After try_take() has failed.
  Status begin_to_wait() {
    const std::lock_guard guard(locks_.latch_);
    Claim& own = claim();
    const auto is_rival = [&](const Claim& other) {  // TL8.
      return other.waits && other.stage != Stage::granted && other.locker != &locker_ &&
             conflict(other.mode, own.held) && conflict(mode_, other.held);
    };
    if (own.held != TreeMode::none && std::ranges::any_of(lock_.claims_, is_rival)) {
      return locks_.waits_.fail_for_deadlock();
    }
    own.waits = true;
    return {};
  }

  // After try_take() has succeeded.
  Status step_back_for(const Interlude& interlude) {
    {
      const std::lock_guard guard(locks_.latch_);
      {
        const std::lock_guard own(locker_.latch);
        CHECK(locker_.trees.back().lock == &lock_);
        locker_.trees.pop_back();
      }
      open();
    }
    const io::Instant start = io::now();
    Status status = interlude.wait();
    if (bans_end_ != io::no_deadline) bans_end_ += io::now() - start;
    return status;
  }

  const io::Deadline& next_look() const { return next_look_; }

  void list_blockers(Blockers& blockers) {
    const std::lock_guard guard(locks_.latch_);
    if (claim().stage == Stage::granted) return;
    list_holders(blockers);
    if (!locker_.passes_queue) list_queue(blockers);
  }

 private:
  struct Holder {
    Locker* locker;
    uint32_t serial;  // Of its first hold that conflicts.
  };

  std::vector<Claim>::iterator first_claim_from(uint64_t ticket) {
    return std::ranges::lower_bound(lock_.claims_, ticket, {}, &Claim::ticket);
  }
  Claim& claim() { return *first_claim_from(ticket_); }

  static bool queues_behind(const Claim& own, const Claim& other) {
    if (other.stage == Stage::granted && own.shares) return false;  // TL11.
    return other.ticket < own.ticket && !conflict(other.mode, own.held) && !own.locker->passes_queue;  // TL2.
  }

  bool is_held_against_us(const Claim& other) const {
    return other.stage == Stage::granted && conflict(other.mode, mode_);
  }

  bool has_claims_ahead() {
    const Claim& own = claim();
    return std::ranges::any_of(lock_.claims_, [&](const Claim& other) {
      return other.locker != &locker_ && (is_held_against_us(other) || queues_behind(own, other));
    });
  }

  // The requests ahead of us, from where the last one that holds the same as we do has left off (B1).
  void list_queue(Blockers& blockers) {
    const Claim& own = claim();
    Blockers::Covered& covered = blockers.covered[{&lock_, own.held}];
    uint64_t& queue_end = own.shares ? covered.queue_end_for_sharers : covered.queue_end;
    for (auto other = first_claim_from(std::min(queue_end, ticket_)); other->ticket < ticket_; ++other) {
      if (!blockers.take_steps(1)) return;
      if (other->locker == &locker_ || !queues_behind(own, *other)) continue;
      (blockers.ahead ? *blockers.ahead : blockers.lockers).push_back(other->locker);
    }
    queue_end = std::max(queue_end, ticket_);
  }

  void list_holders(Blockers& blockers) {
    Blockers::Covered& covered = blockers.covered[{&lock_, mode_}];
    if (covered.has_all_holders || covered.first_asker == &locker_) return;
    covered.has_all_holders = std::exchange(covered.first_asker, &locker_) != nullptr;
    if (!blockers.take_steps(lock_.claims_.size())) return;
    for (const Claim& other : lock_.claims_) {
      if (is_held_against_us(other) && other.locker != &locker_) blockers.lockers.push_back(other.locker);
    }
    if (!conflict(mode_, TreeMode::write)) return;
    for (Locker* holder : locks_.recent_holders(lock_, claim(), blockers)) {
      if (!blockers.take_steps(1)) return;
      if (holder != &locker_ && conflicting_hold(*holder)) blockers.lockers.push_back(holder);
    }
  }

  std::optional<uint32_t> conflicting_hold(Locker& other) const {
    return first_conflicting_hold(other, lock_, mode_);
  }

  bool has_left(const Holder& holder) const { return conflicting_hold(*holder.locker) != holder.serial; }

  std::vector<Holder> find_holders() const {
    std::vector<Holder> holders;
    if (!conflict(mode_, TreeMode::write)) return holders;
    locks_.lockers_.for_each([&](Locker& other) {
      if (&other == &locker_) return;
      if (const std::optional<uint32_t> serial = conflicting_hold(other))
        holders.push_back({&other, *serial});
    });
    return holders;
  }

  void close() {
    claim().stage = Stage::closed;
    lock_.closed_for_ = std::max(lock_.closed_for_.load(), mode_);
    holders_ = find_holders();
    // The first look only finds out who is there (TL3).
    stage_end_ = attempts_ == 0
                     ? io::now()
                     : io::after(doubled(first_closure, (attempts_ - 1) / attempts_for_each_closure));
    ++attempts_;
  }

  void open() {
    claim().stage = Stage::open;
    lift(briefly_banned_);
    brief_bans_end_ = io::after(brief_ban);
    admit_waiters(lock_);
  }

  void bear_with_holders() {
    const io::Instant now = io::now();
    if (now >= bans_end_ || (!banned_.empty() && are_holders_idle(now))) lift(banned_);
    if (claim().stage == Stage::open) update_brief_bans(now);
    if (now < stage_end_) return;
    if (claim().stage == Stage::closed) {
      open();
      stage_end_ = attempts_ > 1 ? now + slow_hold : io::no_deadline;
      return update_brief_bans(now);
    }
    lift(briefly_banned_);
    for (const Holder& holder : holders_) ban(*holder.locker, banned_);  // TL4.
    last_busy_ = now;
    bans_end_ = now + doubled(first_ban, attempts_ - 1);
    stage_end_ = io::no_deadline;
  }

  void update_brief_bans(io::Instant now) {  // TL9.
    if (now >= brief_bans_end_) return lift(briefly_banned_);
    for (const Holder& holder : holders_) {
      const std::lock_guard guard(holder.locker->latch);
      if (holder.locker->banned_from == nullptr && now - holder.locker->holds_trees_since > first_closure)
        ban(*holder.locker, briefly_banned_);
    }
  }

  void ban(Locker& slow, std::vector<Locker*>& bans) {
    slow.banned_by = &locker_;
    slow.banned_from = &lock_;
    bans.push_back(&slow);
  }

  // Counting the changes also shows a statement that began and ended between two looks.
  bool are_holders_idle(io::Instant now) {
    uint64_t all_changes = 0;
    for (const Holder& holder : holders_) {
      const uint32_t changes = holder.locker->idle_changes.load(std::memory_order_relaxed);
      if (!Locker::means_idle(changes)) last_busy_ = now;
      all_changes += changes;
    }
    if (std::exchange(idle_changes_, all_changes) != all_changes) last_busy_ = now;
    return now - last_busy_ >= idle_hold;
  }

  void lift_bans() {
    lift(banned_);
    lift(briefly_banned_);
  }

  void lift(std::vector<Locker*>& bans) {
    if (bans.empty()) return;
    for (Locker* locker : std::exchange(bans, {})) {
      if (locker->banned_from == &lock_) locker->banned_from = nullptr;
    }
    admit_waiters(lock_);
  }

  TreeLocks& locks_;
  Locker& locker_;
  TreeLock& lock_;
  const TreeMode mode_;
  uint64_t ticket_ = 0;

  std::vector<Holder> holders_;  // Those of the last closure who are still there.
  std::vector<Locker*> banned_;
  std::vector<Locker*> briefly_banned_;
  int attempts_ = 0;
  uint64_t idle_changes_ = 0;
  io::Instant last_busy_;  // Of any holder, while there are bans.
  io::Deadline stage_end_ = io::no_deadline;
  io::Deadline bans_end_ = io::no_deadline;
  io::Instant brief_bans_end_;
  io::Deadline next_look_ = io::no_deadline;
};

Status TreeLocks::acquire(Locker& locker, TreeLock& lock, TreeMode mode, LockWait wait,
                          const Interrupt& interrupt, const Interlude* interlude) {
  if (const TreeMode own = held(locker, lock);
      std::max(own, mode) == TreeMode::no_writers && conflict(own, mode)) [[unlikely]] {
    mode = TreeMode::all_rows;
  } else if (own >= mode) {
    return {};
  }
  if (!is_strong(mode)) {
    const std::lock_guard guard(locker.latch);
    if (!conflict(mode, lock.closed_for_.load(std::memory_order_acquire)) &&
        locker.banned_from.load(std::memory_order_relaxed) != &lock) [[likely]] {
      note_hold(locker, lock, mode);
      return {};
    }
  }
  locker.wanted = {lock.tree(), kind_of(mode)};
  if (!is_strong(mode)) return wait_to_enter(locker, lock, mode, wait, interrupt);

  StrongRequest request(*this, locker, lock, mode);
  while (true) {
    if (!request.try_take()) {
      if (wait != LockWait::wait) return unavailable();
      RETURN_IF_ERROR(request.begin_to_wait());
      RETURN_IF_ERROR(waits_.wait(
          locker, interrupt, [&] { return request.try_take(); },
          [&](Blockers& blockers) { request.list_blockers(blockers); }, request.next_look()));
    }
    if (interlude == nullptr || !interlude->is_needed()) return {};
    RETURN_IF_ERROR(request.step_back_for(*interlude));
  }
}

Status TreeLocks::await_writers(Locker& locker, const TreeLock& lock, const Interrupt& interrupt) {
  const auto hold_of = [&](Locker& other) { return first_conflicting_hold(other, lock, TreeMode::all_rows); };
  std::vector<std::pair<Locker*, uint32_t>> writers;
  lockers_.for_each([&](Locker& other) {
    if (const std::optional<uint32_t> serial = hold_of(other); serial && &other != &locker)
      writers.emplace_back(&other, *serial);
  });
  const auto stays = [&](const auto& writer) { return hold_of(*writer.first) == writer.second; };
  io::Deadline next_look;
  const auto have_left = [&] {
    next_look = io::after(look_interval_when_open);
    return std::ranges::none_of(writers, stays);
  };
  const auto list_blockers = [&](Blockers& blockers) {
    for (const auto& writer : writers) {
      if (blockers.take_steps(1) && stays(writer)) blockers.lockers.push_back(writer.first);
    }
  };
  if (have_left()) return {};
  locker.wanted = {lock.tree(), kind_of(TreeMode::all_rows)};
  return waits_.wait(locker, interrupt, have_left, list_blockers, next_look);
}

Status TreeLocks::wait_to_enter(Locker& locker, TreeLock& lock, TreeMode mode, LockWait wait,
                                const Interrupt& interrupt) {
  Waiter waiter{.locker = &locker, .mode = mode, .held = held(locker, lock)};
  const bool may_be_in_the_way = !locker.trees.empty();
  {
    const std::lock_guard guard(latch_);
    if (may_enter(lock, lock.claims_, waiter)) {
      const std::lock_guard own(locker.latch);
      note_hold(locker, lock, mode);
      return {};
    }
    if (wait != LockWait::wait) return unavailable();
    lock.waiters_.push_back(waiter);
  }
  // A request that is not granted yet will let us in by itself, so waiting for it closes no cycle.
  const auto list_blockers = [&](Blockers& blockers) {
    const std::lock_guard guard(latch_);
    if (waiter.is_granted || std::exchange(blockers.covered[{&lock, mode}].has_all_holders, true)) return;
    if (!blockers.take_steps(lock.claims_.size())) return;
    for (const Claim& claim : lock.claims_) {
      if (claim.stage == Stage::granted && conflict(claim.mode, mode))
        blockers.lockers.push_back(claim.locker);
    }
  };
  // TL4. A payment that waits for one of our rows, in another tree, shows in the priority that it lends us. A
  // batch lends none, and if the request waits for that batch, nothing would move before the ban has run out.
  int looks = 0;
  const auto is_in_the_way_of = [&](const Locker& request) {
    return (locker.priority != nullptr && locker.priority->is_lent()) ||
           (++looks % looks_for_each_search == 0 && waits_.is_waited_for_by(locker, request));
  };
  io::Deadline next_look = io::no_deadline;
  const auto try_take = [&] {
    Locker* const request = locker.banned_from == &lock ? locker.banned_by.load() : nullptr;
    locker.kept_out_by = request;
    const bool watches = may_be_in_the_way && request != nullptr;
    next_look = watches ? io::after(look_interval_when_banned) : io::no_deadline;
    if (watches && is_in_the_way_of(*request)) {
      const std::lock_guard guard(latch_);
      locker.banned_from = nullptr;
      admit_waiters(lock);
    }
    return waiter.is_granted.load();
  };
  Status status = waits_.wait(locker, interrupt, try_take, list_blockers, next_look);
  locker.kept_out_by = nullptr;
  if (status.ok()) return {};
  const std::lock_guard guard(latch_);
  if (waiter.is_granted) return {};
  lock.waiters_.erase(waiter);
  return status;
}

void TreeLocks::release(Locker& locker, size_t kept) {
  CHECK(kept <= locker.trees.size());
  while (locker.trees.size() > kept) {
    TreeHold hold{};
    {
      // All weak holds up to the next strong one go together.
      const std::lock_guard guard(locker.latch);
      do {
        hold = locker.trees.back();
        locker.trees.pop_back();
      } while (locker.trees.size() > kept && !is_strong(hold.mode));
    }
    if (is_strong(hold.mode)) [[unlikely]] {
      const std::lock_guard guard(latch_);
      withdraw(*hold.lock, locker, hold.mode);
    }
  }
}

void TreeLocks::release_read(Locker& locker, const TreeLock& lock) {
  const std::lock_guard guard(locker.latch);
  for (TreeHold& hold : locker.trees) {
    if (hold.lock == &lock && hold.mode == TreeMode::read)
      hold = {hold.lock, TreeMode::none, ++locker.tree_holds_taken};
  }
}

// Some may have left. Whoever is in the graph of waits took its locks before the census, so no cycle is
// missed. A search takes at most one census, however many trees it comes to and however long that takes.
const std::vector<Locker*>& TreeLocks::recent_holders(const TreeLock& lock, const Claim& claim,
                                                      Blockers& search) {
  const ChargedTo nobody(nullptr);  // The census outlives the client.
  if (claim.ticket >= first_ticket_after_census_ ||
      search.began - census_time_ >= LockWaits::long_wait_threshold) {
    census_time_ = io::now();
    first_ticket_after_census_ = next_ticket_;
    census_.clear();
    lockers_.for_each([&](Locker& locker) {
      ++search.shared_steps;
      const std::lock_guard guard(locker.latch);
      for (const TreeHold& hold : locker.trees) {
        if (!hold.lock->claims_.empty()) census_[hold.lock].push_back(&locker);
      }
    });
  }
  return census_[&lock];
}

TreeLocks::Claim& TreeLocks::claim_of(TreeLock& lock, const Locker& locker, TreeMode mode) {
  const auto found = std::ranges::find_if(
      lock.claims_, [&](const Claim& claim) { return claim.locker == &locker && claim.mode == mode; });
  CHECK(found != lock.claims_.end());
  return *found;
}

bool TreeLocks::may_enter(TreeLock& lock, std::span<const Claim> claims, const Waiter& waiter) {
  const bool is_banned = waiter.locker->banned_from == &lock;
  return std::ranges::none_of(claims, [&](const Claim& claim) {
    ++lock.admission_steps_;
    if (!conflict(claim.mode, waiter.mode)) return false;
    if (claim.stage == Stage::granted) return true;
    return (claim.stage == Stage::closed || is_banned) && !conflict(claim.mode, waiter.held);  // TL2.
  });
}

// The waiters are given their holds here. Were they only woken, the next closure might find them still
// outside.
void TreeLocks::admit_waiters(TreeLock& lock) {
  TreeMode closed_for = TreeMode::none;
  // TL5. Of the claims for one mode, the one at the latest stage keeps out all whom the others do.
  absl::InlinedVector<Claim, 3> foremost;
  for (const Claim& claim : lock.claims_) {
    if (claim.stage != Stage::open) closed_for = std::max(closed_for, claim.mode);
    const auto same = std::ranges::find(foremost, claim.mode, &Claim::mode);
    if (same == foremost.end()) {
      foremost.push_back(claim);
    } else if (claim.stage > same->stage) {
      *same = claim;
    }
  }
  lock.closed_for_ = closed_for;
  for (Waiter* next = lock.waiters_.first(); next != nullptr;) {
    Waiter& waiter = *std::exchange(next, next->next);
    if (!may_enter(lock, foremost, waiter)) continue;
    lock.waiters_.erase(waiter);
    Locker& locker = *waiter.locker;
    {
      const std::lock_guard guard(locker.latch);
      note_hold(locker, lock, waiter.mode);
    }
    waiter.is_granted = true;  // It may be gone from here on.
    locker.wakeup.wake();
  }
}

void TreeLocks::withdraw(TreeLock& lock, const Locker& locker, TreeMode mode) {
  lock.claims_.erase(lock.claims_.begin() + (&claim_of(lock, locker, mode) - lock.claims_.data()));
  admit_waiters(lock);
  wake_next(lock);
}

void TreeLocks::wake_next(TreeLock& lock) {
  bool is_first = true;
  for (const Claim& claim : lock.claims_) {
    if (claim.stage == Stage::granted) continue;
    if (std::exchange(is_first, false) || claim.held != TreeMode::none || claim.locker->passes_queue)  // TL2.
      claim.locker->wakeup.wake();
  }
}

}  // namespace spillway::txn
