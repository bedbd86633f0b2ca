#include "sql/catalog/counter.h"

#include <algorithm>
#include <mutex>

#include "io/tasks/preemption.h"
#include "spillway/transaction.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/records.h"
#include "txn/api/housekeeping.h"

namespace spillway::sql {
namespace {

// A wait that our own statement has cut short is no outage, and must not fail those behind us (AQ1).
Status interrupt_or(const Status& failure) {
  RETURN_IF_ERROR(io::check_for_interrupt());
  return failure;
}

[[noreturn]] void fail_overtaken() {
  fail(
      Status(Code::conflict, "setval would go back, and others have drawn numbers during the schema change"));
}

}  // namespace

std::optional<int64_t> Counter::take(const CounterRange& range, DrawStamp stamp) {
  while (true) {
    {
      const std::lock_guard held(latch_);
      if (has_reserved(range)) {
        --reserved_;
        position_ = {static_cast<int64_t>(position_.next(range.step)), true};
        if (last_draws_[0].session != stamp.session) last_draws_[1] = last_draws_[0];
        last_draws_[0] = {stamp.session, std::max(stamp.time, last_draws_[0].time)};
        return position_.value;
      }
      if (!range.cycles && !range.holds(position_.next(range.step))) return std::nullopt;
    }
    // Unbounded: each attempt ends, and an outage ends all that wait (AQ1).
    or_fail(storing_.run(io::no_deadline, [&] { return reserve_block(range); }));
  }
}

int64_t Counter::take() {
  if (const std::optional<int64_t> id = take({}, {})) return *id;
  fail(sqlstate::program_limit_exceeded, "the database has run out of ids");
}

CounterPosition Counter::position() {
  const std::lock_guard held(latch_);
  return position_;
}

CounterPosition Counter::position_within(const CounterRange& range) {
  const CounterPosition stored = position();
  if (!stored.is_old) return stored;
  const Int128 last = stored.next(range.step) - range.step;
  if ((stored.value == first_ && !stored.is_spent) || range.precedes(last, range.first()))
    return {stored.value};
  return {static_cast<int64_t>(std::clamp<Int128>(last, range.minimum, range.maximum)), true};
}

void Counter::follow(CounterPosition stored) {
  const std::lock_guard held(latch_);
  position_ = stored;
}

bool Counter::has_reserved(const CounterRange& range) const {
  return reserved_ > 0 && reserved_step_ == range.step && range.holds(position_.next(range.step));
}

Status Counter::reserve_block(const CounterRange& range) {
  std::unique_lock held(latch_);
  if (has_reserved(range)) return {};
  CounterPosition from = position_;
  if (!range.holds(from.next(range.step))) {
    if (!range.cycles) return {};
    from = {range.first()};
  }
  const Int128 next = from.next(range.step);
  const Int128 count = std::min<Int128>(block_, (range.last() - next) / range.step + 1);
  reserved_ = 0;
  held.unlock();

  const CounterPosition end{static_cast<int64_t>(next + (count - 1) * range.step), true};
  if (Status stored = store(end, Commit::may_be_left); !stored.ok()) return interrupt_or(stored);

  held.lock();
  position_ = from;
  reserved_ = static_cast<int64_t>(count);
  reserved_step_ = range.step;
  block_ = std::min(2 * block_, largest_block);
  return {};
}

bool Counter::takes_back_draws(CounterPosition position, const CounterRange& range,
                               std::optional<DrawStamp> guard) const {
  if (!guard || !range.precedes(position.next(range.step), position_.next(range.step))) return false;
  return std::ranges::any_of(last_draws_, [&](DrawStamp draw) {
    return draw.session != guard->session && draw.time >= guard->time;
  });
}

void Counter::check_move(CounterPosition position, const CounterRange& range,
                         std::optional<DrawStamp> guard) {
  std::unique_lock held(latch_);
  const bool is_overtaken = takes_back_draws(position, range, guard);
  held.unlock();
  if (is_overtaken) fail_overtaken();
}

void Counter::move_to(CounterPosition position, const CounterRange& range, std::optional<DrawStamp> guard) {
  bool is_overtaken = false;  // Not a failed attempt, which would fail those behind us too (AQ1).
  const auto move = [&]() -> Status {
    std::unique_lock held(latch_);
    is_overtaken = takes_back_draws(position, range, guard);
    if (is_overtaken) return {};
    reserved_ = 0;
    held.unlock();
    RETURN_IF_ERROR(store(position, Commit::is_finished));
    held.lock();
    position_ = position;
    block_ = first_block;
    return {};
  };
  or_fail(storing_.run(io::no_deadline, move));  // Unbounded: as in take().
  if (is_overtaken) fail_overtaken();
}

void Counter::inherit_draws(Counter& old) {
  const std::lock_guard held(old.latch_);
  last_draws_ = old.last_draws_;
}

Status Counter::store(CounterPosition after_crash, Commit commit) {
  if (is_temporary(id_)) return {};
  Transaction transaction(database_);
  txn::Housekeeping::never_observe(transaction);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed}));
  const Status written =
      transaction.put(first_tree, record_key(RecordKind::counter, id_), encode_counter(after_crash));
  if (!written.ok()) return interrupt_or(written);
  const auto finish = [&] {
    const auto scope = io::InterruptScope::uninterruptible();
    return transaction.commit();
  };
  return as_side_commit(commit == Commit::is_finished ? finish() : transaction.commit());
}

}  // namespace spillway::sql
