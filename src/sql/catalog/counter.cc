#include "sql/catalog/counter.h"

#include <algorithm>
#include <mutex>

#include "spillway/transaction.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/records.h"

namespace spillway::sql {

Int128 Counter::take(int64_t step) {
  while (true) {
    {
      const std::lock_guard held(latch_);
      if (reserved_ > 0) {
        --reserved_;
        return std::exchange(next_, next_ + step);
      }
    }
    reserve_block(step);
  }
}

void Counter::reserve_block(int64_t step) {
  const std::lock_guard storing(storing_);
  std::unique_lock held(latch_);
  if (reserved_ > 0) return;
  const Int128 end = next_ + Int128{step} * block_;
  held.unlock();
  store(end);
  held.lock();
  reserved_ = std::exchange(block_, std::min(2 * block_, largest_block));
}

void Counter::restart_at(Int128 next) {
  const std::lock_guard storing(storing_);
  std::unique_lock held(latch_);
  reserved_ = 0;
  held.unlock();
  store(next);
  held.lock();
  next_ = next;
  block_ = first_block;
}

void Counter::store(Int128 next_after_crash) {
  Transaction transaction(database_);
  or_fail(transaction.begin({.isolation = Isolation::read_committed}));
  or_fail(
      transaction.put(first_tree, record_key(RecordKind::counter, id_), encode_counter(next_after_crash)));
  const Status committed = transaction.commit();
  // Whatever became of this commit, the client's own transaction has not been committed.
  if (committed.is(Code::outcome_unknown)) fail(Status(Code::unavailable, std::string(committed.message())));
  or_fail(committed);
}

}  // namespace spillway::sql
