#include "txn/locks/row_locks.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>
#include <memory>
#include <mutex>

#include "base/check.h"
#include "io/tasks/preemption.h"
#include "io/tasks/task.h"
#include "io/tasks/turn_batch.h"

namespace spillway::txn {
namespace {

// Some tens of microseconds: several times what a commit takes, and about what a sleep would cost.
constexpr uint32_t spin_steps = 600;
constexpr int most_steps_back = 6;
// Giving notice walks the front of the queue, which is too dear to do at every grant.
constexpr uint32_t grants_between_notices = 16;
constexpr int32_t releases_between_preemption_points = 1024;
constexpr size_t releases_ahead = 8;
constexpr io::Duration pause_for_a_passer = std::chrono::microseconds(50);

void rouse(Locker* locker) {
  if (locker != nullptr) locker->wakeup.wake(io::Urgency::urgent);
}

void note_queue_behind(Locker* holder) {
  if (holder != nullptr) holder->is_in_demand.store(true, std::memory_order_relaxed);
}

}  // namespace

RowHold* RowLocks::Bucket::hold_of(RowName name) const {
  RowHold* hold = holds;
  while (hold != nullptr && hold->name != name) hold = hold->next_in_bucket;
  return hold;
}

Locker* RowLocks::Bucket::holder_of(RowName name) const {
  const RowHold* hold = hold_of(name);
  return hold == nullptr ? nullptr : hold->owner;
}

RowLocks::Sleeper* RowLocks::Bucket::first_sleeper(RowName name) const {
  Sleeper* sleeper = sleepers.first();
  while (sleeper != nullptr && sleeper->hold->name != name) sleeper = sleeper->next;
  return sleeper;
}

void RowLocks::Bucket::link(RowHold& hold) {
  CHECK(holder_of(hold.name) == nullptr);  // A row has one holder.
  hold.next_in_bucket = holds;
  holds = &hold;
}

void RowLocks::Bucket::unlink(const RowHold& hold) {
  RowHold** link = &holds;
  for (; *link != &hold; link = &(*link)->next_in_bucket) CHECK(*link != nullptr);
  *link = hold.next_in_bucket;
  releases.store(releases.load(std::memory_order_relaxed) + 1, std::memory_order_release);
}

void RowLocks::Bucket::enqueue(Sleeper& sleeper) {
  sleeper.ticket = sleepers.empty() ? 0 : sleepers.last()->ticket + 1;
  sleepers.push_back(sleeper);
  note_queue_behind(holder_of(sleeper.hold->name));
  sleeper.is_near = sleeper.ticket - sleepers.first()->ticket < ready_sleepers;
}

void RowLocks::Bucket::grant(Sleeper& sleeper) {
  CHECK(!sleeper.granted && first_sleeper(sleeper.hold->name) == &sleeper);  // Q1.
  sleepers.erase(sleeper);
  link(*sleeper.hold);
  if (first_sleeper(sleeper.hold->name) != nullptr) note_queue_behind(sleeper.hold->owner);
  sleeper.granted = true;
  if (sleeper.ticket % grants_between_notices == 0) tell_those_near();
}

void RowLocks::Bucket::tell_those_near() {
  Sleeper* sleeper = sleepers.first();
  for (uint32_t place = 0; place < ready_sleepers && sleeper != nullptr; ++place, sleeper = sleeper->next) {
    if (!std::exchange(sleeper->is_near, true)) sleeper->hold->owner->wakeup.wake();
  }
}

// Offers a free lock to its first sleeper. Returns whom to rouse once the latch is released.
Locker* RowLocks::Bucket::pass_on(RowName name) {
  Sleeper* first = first_sleeper(name);
  if (first == nullptr) return nullptr;
  if (first->overtakes >= max_overtakes) grant(*first);
  return std::exchange(first->roused, true) ? nullptr : first->hold->owner;
}

RowLocks::RowLocks(LockWaits& waits, size_t expected_locks, uint64_t seed)
    : waits_(waits),
      seed_(seed),
      memory_(std::bit_ceil(expected_locks) * sizeof(Bucket)),
      buckets_(reinterpret_cast<Bucket*>(memory_.data()), std::bit_ceil(expected_locks)) {
  std::ranges::uninitialized_value_construct(buckets_);
}

RowName RowLocks::name_of(TreeId tree, Bytes key) const {
  return RowName{XXH3_64bits_withSeed(key.data(), key.size(), seed_) + raw(tree) * 0x9e3779b97f4a7c15};
}

bool RowLocks::is_contended(RowName name) {
  constexpr uint32_t many_sleepers = 16;
  Bucket& bucket = bucket_of(name);
  const std::lock_guard guard(bucket.latch);
  const Sleeper* const first = bucket.first_sleeper(name);
  return first != nullptr && bucket.sleepers.last()->ticket - first->ticket >= many_sleepers;
}

Status RowLocks::acquire(Locker& locker, RowName name, LockWait wait, const Interrupt& interrupt,
                         GetReady get_ready) {
  Bucket& bucket = bucket_of(name);
  RowHold& hold = locker.rows.emplace_back(RowHold{.name = name, .owner = &locker});
  Locker* const holder = try_acquire(bucket, hold);
  if (holder == nullptr) [[likely]] {
    return {};
  }

  Status status;
  if (holder != &locker) {
    if (wait == LockWait::wait && (take_over(bucket, hold, holder) || spin(bucket, hold))) return {};
    status = wait == LockWait::wait ? sleep(bucket, hold, interrupt, get_ready)
                                    : acquire_without_queueing(bucket, hold, wait, interrupt);
    if (status.ok()) return {};
  }
  locker.rows.pop_back();
  return status;
}

// It cannot queue behind one who is passing, since the next in that queue may keep the row.
Status RowLocks::acquire_without_queueing(Bucket& bucket, RowHold& hold, LockWait wait,
                                          const Interrupt& interrupt) {
  const auto is_kept_by = [&](const Locker* holder) {
    const std::lock_guard guard(bucket.latch);
    return bucket.holder_of(hold.name) == holder && holder->passing_row != hold.name;
  };
  while (Locker* const holder = try_acquire(bucket, hold)) {
    if (is_kept_by(holder)) {
      if (wait == LockWait::no_wait)
        waits_.note_abandoned(*hold.owner, {},
                              [&](Blockers& blockers) { blockers.lockers.push_back(holder); });
      holder->has_turned_away.store(true, std::memory_order_relaxed);
      return {Code::lock_unavailable, "another transaction has locked the row"};
    }
    RETURN_IF_ERROR(interrupt.check());
    RETURN_IF_ERROR(io::sleep_for(pause_for_a_passer));
  }
  return {};
}

// Returns the holder that is in the way, if any.
Locker* RowLocks::try_acquire(Bucket& bucket, RowHold& hold) {
  const std::lock_guard guard(bucket.latch);
  if (Locker* holder = bucket.holder_of(hold.name)) return holder;
  if (Sleeper* first = bucket.first_sleeper(hold.name)) {
    ++first->overtakes;
    note_queue_behind(hold.owner);
  }
  bucket.link(hold);
  return nullptr;
}

void RowLocks::note_demand_on(const Locker& holder) {
  if (const size_t worker = holder.worker.load(std::memory_order_relaxed); worker != Locker::asleep)
    demands_[worker % demands_.size()].is_noted.store(true, std::memory_order_relaxed);
}

bool RowLocks::take_demand() {
  std::atomic<bool>& is_noted = demands_[io::worker_index() % demands_.size()].is_noted;
  return is_noted.load(std::memory_order_relaxed) && is_noted.exchange(false, std::memory_order_relaxed);
}

// Q4. While another worker finishes its batch, this one runs its next transaction. Before it gives up, it
// lets its own batch run, or two workers could each spin for a row of the other's.
bool RowLocks::take_over(Bucket& bucket, RowHold& hold, const Locker* holder) {
  for (int step = 0; step <= most_steps_back && holder != nullptr; ++step) {
    const bool is_elsewhere = holder->may_be_running();
    if (is_elsewhere) note_demand_on(*holder);
    const bool should_step_back =
        is_elsewhere && step < most_steps_back && holder->is_in_commit_batch.load(std::memory_order_relaxed);
    if (!(should_step_back && io::let_expected_task_pass()) && !io::let_prompt_batch_run()) return false;
    holder = try_acquire(bucket, hold);
  }
  return holder == nullptr;
}

bool RowLocks::spin(Bucket& bucket, RowHold& hold) {
  uint32_t seen = bucket.releases.load(std::memory_order_relaxed) - 1;
  for (uint32_t step = 0; step < spin_steps; ++step) {
    const uint32_t releases = bucket.releases.load(std::memory_order_relaxed);
    if (std::exchange(seen, releases) != releases) {
      const Locker* holder = try_acquire(bucket, hold);
      if (holder == nullptr) return true;
      if (!holder->may_be_running() || holder->is_idle()) return false;
      note_demand_on(*holder);
    }
    relax_processor();
  }
  return false;
}

Status RowLocks::sleep(Bucket& bucket, RowHold& hold, const Interrupt& interrupt, GetReady get_ready) {
  Sleeper sleeper;
  sleeper.hold = &hold;
  {
    const std::lock_guard guard(bucket.latch);
    bucket.enqueue(sleeper);
  }
  bool is_ready = false;
  const auto try_take = [&] {
    std::unique_lock guard(bucket.latch);
    sleeper.roused = false;
    if (bucket.holder_of(hold.name) == nullptr && bucket.first_sleeper(hold.name) == &sleeper) {
      bucket.grant(sleeper);
    }
    if (sleeper.granted) return true;
    if (sleeper.is_near && !std::exchange(is_ready, true)) {
      guard.unlock();
      get_ready();
    }
    return false;
  };
  const auto list_blockers = [&](Blockers& blockers) {
    const std::lock_guard guard(bucket.latch);
    Locker* holder = bucket.holder_of(hold.name);
    if (holder != nullptr && !sleeper.granted) blockers.lockers.push_back(holder);
  };
  Status status = waits_.wait(*hold.owner, interrupt, try_take, list_blockers);
  if (status.ok()) return {};

  std::unique_lock guard(bucket.latch);
  if (sleeper.granted) return {};
  bucket.sleepers.erase(sleeper);
  Locker* next = bucket.holder_of(hold.name) == nullptr ? bucket.pass_on(hold.name) : nullptr;
  guard.unlock();
  rouse(next);
  return status;
}

void RowLocks::note_write(Locker& locker, RowName name) {
  const auto note = [](RowHold& hold) {
    std::atomic_ref(hold.is_written).store(true, std::memory_order_relaxed);
  };
  if (!locker.rows.empty() && locker.rows.back().name == name) [[likely]] {
    return note(locker.rows.back());
  }
  Bucket& bucket = bucket_of(name);
  const std::lock_guard guard(bucket.latch);
  if (RowHold* hold = bucket.hold_of(name); hold != nullptr && hold->owner == &locker) note(*hold);
}

bool RowLocks::is_merely_locked(RowName name) {
  Bucket& bucket = bucket_of(name);
  const std::lock_guard guard(bucket.latch);
  RowHold* hold = bucket.hold_of(name);
  return hold != nullptr && !std::atomic_ref(hold->is_written).load(std::memory_order_relaxed);
}

bool RowLocks::mark(Locker& locker, RowName name) {
  Bucket& bucket = bucket_of(name);
  const std::lock_guard guard(bucket.latch);
  RowHold* const hold = bucket.hold_of(name);
  if (hold == nullptr || hold->owner != &locker) return false;
  hold->is_marked = true;
  return true;
}

bool RowLocks::is_marked(RowName name) {
  Bucket& bucket = bucket_of(name);
  const std::lock_guard guard(bucket.latch);
  const RowHold* hold = bucket.hold_of(name);
  return hold != nullptr && hold->is_marked;
}

const Locker* RowLocks::holder_of(RowName name) {
  Bucket& bucket = bucket_of(name);
  const std::lock_guard guard(bucket.latch);
  return bucket.holder_of(name);
}

void RowLocks::release(Locker& locker, size_t kept) {
  CHECK(kept <= locker.rows.size());
  // Newest first: transactions tend to lock their hottest row last.
  for (size_t released = 1; locker.rows.size() > kept; ++released) {
    CHECK(locker.rows.back().owner == &locker);
    if (locker.rows.size() > releases_ahead)
      preload(locker.rows[locker.rows.size() - 1 - releases_ahead].name);
    release(locker.rows.back());
    locker.rows.pop_back();
    if (released % releases_between_preemption_points == 0) [[unlikely]] {
      io::preemption_point(releases_between_preemption_points).ignore();
    }
  }
}

void RowLocks::release(const RowHold& hold) {
  Bucket& bucket = bucket_of(hold.name);
  std::unique_lock guard(bucket.latch);
  bucket.unlink(hold);
  Locker* next = bucket.pass_on(hold.name);
  guard.unlock();
  rouse(next);
}

}  // namespace spillway::txn
