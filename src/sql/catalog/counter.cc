#include "sql/catalog/counter.h"

#include <algorithm>
#include <mutex>

#include "spillway/transaction.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/records.h"

namespace spillway::sql {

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

Status Counter::reserve_block(int64_t step) {
  std::unique_lock held(latch_);
  if (reserved_ > 0) return {};
  const Int128 end = next_ + Int128{step} * block_;
  held.unlock();
  RETURN_IF_ERROR(store(end));
  held.lock();
  reserved_ = std::exchange(block_, std::min(2 * block_, largest_block));
  return {};
}

void Counter::restart_at(Int128 next) {
  const auto restart = [&]() -> Status {
    std::unique_lock held(latch_);
    reserved_ = 0;
    held.unlock();
    RETURN_IF_ERROR(store(next));
    held.lock();
    next_ = next;
    block_ = first_block;
    return {};
  };
  or_fail(storing_.run(io::no_deadline, restart));  // Unbounded: as in take().
}

Status Counter::store(Int128 next_after_crash) {
  Transaction transaction(database_);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed}));
  RETURN_IF_ERROR(
      transaction.put(first_tree, record_key(RecordKind::counter, id_), encode_counter(next_after_crash)));
  Status committed = transaction.commit();
  // Whatever became of this commit, the client's own transaction has not been committed.
  if (committed.is(Code::outcome_unknown)) return {Code::unavailable, std::string(committed.message())};
  return committed;
}

}  // namespace spillway::sql
