#include "sql/catalog/counter.h"

#include <algorithm>
#include <mutex>

#include "io/tasks/preemption.h"
#include "spillway/transaction.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/records.h"

namespace spillway::sql {
namespace {

// A wait that our own statement has cut short is no outage, and must not fail those behind us (AQ1).
Status interrupt_or(const Status& failure) {
  RETURN_IF_ERROR(io::check_for_interrupt());
  return failure;
}

}  // namespace

Int128 Counter::take(int64_t step, int64_t last) {
  while (true) {
    {
      const std::lock_guard held(latch_);
      if (step > 0 ? next_ > last : next_ < last) return next_;
      if (reserved_ > 0) {
        --reserved_;
        return std::exchange(next_, next_ + step);
      }
    }
    // Unbounded: each attempt ends, and an outage ends all that wait (AQ1).
    or_fail(storing_.run(io::no_deadline, [&] { return reserve_block(step); }));
  }
}

Int128 Counter::peek() {
  const std::lock_guard held(latch_);
  return next_;
}

Status Counter::reserve_block(int64_t step) {
  std::unique_lock held(latch_);
  if (reserved_ > 0) return {};
  const Int128 end = next_ + Int128{step} * block_;
  held.unlock();
  if (Status stored = store(end, Commit::may_be_left); !stored.ok()) return interrupt_or(stored);
  held.lock();
  reserved_ = std::exchange(block_, std::min(2 * block_, largest_block));
  return {};
}

void Counter::restart_at(Int128 next) {
  const auto restart = [&]() -> Status {
    std::unique_lock held(latch_);
    reserved_ = 0;
    held.unlock();
    RETURN_IF_ERROR(store(next, Commit::is_finished));
    held.lock();
    next_ = next;
    block_ = first_block;
    return {};
  };
  or_fail(storing_.run(io::no_deadline, restart));  // Unbounded: as in take().
}

Status Counter::store(Int128 next_after_crash, Commit commit) {
  Transaction transaction(database_);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed}));
  const Status written =
      transaction.put(first_tree, record_key(RecordKind::counter, id_), encode_counter(next_after_crash));
  if (!written.ok()) return interrupt_or(written);
  const auto finish = [&] {
    const auto scope = io::InterruptScope::uninterruptible();
    return transaction.commit();
  };
  Status committed = commit == Commit::is_finished ? finish() : transaction.commit();
  // Whatever became of this commit, the client's own transaction has not been committed.
  if (committed.is(Code::outcome_unknown)) return {Code::unavailable, std::string(committed.message())};
  return committed;
}

}  // namespace spillway::sql
