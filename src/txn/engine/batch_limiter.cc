#include "txn/engine/batch_limiter.h"

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "base/ids.h"
#include "base/memory_account.h"
#include "io/tasks/task.h"

namespace spillway::txn {

void BatchLimiter::Place::begin_statement(BatchLimiter& limiter, uint64_t statement,
                                          const Interrupt& interrupt,
                                          absl::FunctionRef<bool()> is_waited_for) {
  if (counted_by_ != nullptr) return;
  mark_ = &limiter.makes_batch_[statement % limiter.makes_batch_.size()];
  if (!mark_->load(std::memory_order_relaxed)) return;
  counted_by_ = &limiter;
  limiter.await_memory(interrupt, is_waited_for);
}

void BatchLimiter::Place::note_long_list(BatchLimiter& limiter, const Interrupt& interrupt,
                                         absl::FunctionRef<bool()> is_waited_for) {
  has_shown_list_ = true;
  if (std::exchange(counted_by_, &limiter) != nullptr) return;
  if (mark_ != nullptr) mark_->store(true, std::memory_order_relaxed);
  limiter.await_memory(interrupt, is_waited_for);
}

void BatchLimiter::Place::end_batch() {
  if (!std::exchange(has_shown_list_, false)) mark_->store(false, std::memory_order_relaxed);
  std::exchange(counted_by_, nullptr)->note_end();
}

void BatchLimiter::Place::enter(BatchLimiter& limiter, const Interrupt& interrupt) {
  if (lane_ != nullptr) return;
  Lane& lane = limiter.lanes_[io::worker_index() % limiter.lanes_.size()];
  Status admitted;
  do {
    lane.free_places_of(*this);
    admitted = lane.free_places.acquire(io::after(longest_stay));
  } while (admitted.is(Code::timed_out) && interrupt.check().ok());
  if (!admitted.ok()) return;

  const std::lock_guard guard(lane.latch);
  auto* const free =
      std::ranges::find_if(lane.stays, [](const Stay& stay) { return stay.holder == nullptr; });
  CHECK(free != lane.stays.end());
  *free = {this, io::after(longest_stay)};
  lane_ = &lane;
}

bool BatchLimiter::has_memory() const {
  constexpr size_t growth_bytes = 512 * KiB;  // A batch of some hundreds of rows takes that much in all.
  constexpr size_t most_bytes = raw(MemoryNeed::refusable) - 16 * MiB;
  constexpr io::Duration patience = std::chrono::seconds(1);
  const size_t used_bytes = MemoryAccount::bytes_of_process();
  if (under_way_ < places_per_worker || used_bytes + under_way_ * growth_bytes <= most_bytes) return true;
  // Those under way are stuck or wait for their clients, and have stopped growing.
  const io::Duration pause = used_bytes < raw(MemoryNeed::spillable) ? patience / 100 : patience;
  return io::now() >= std::max(last_end_ + patience, last_beginning_ + pause);
}

void BatchLimiter::await_memory(const Interrupt& interrupt, absl::FunctionRef<bool()> is_waited_for) {
  constexpr io::Duration between_looks_of_the_first = std::chrono::milliseconds(10);
  Waiter waiter;
  std::unique_lock guard(latch_);
  line_.push_back(waiter);
  for (bool may_wait = true; may_wait && !(line_.first() == &waiter && has_memory());) {
    const io::Duration pause = line_.first() == &waiter ? between_looks_of_the_first : longest_stay;
    waiter.called.reset();
    guard.unlock();
    may_wait = interrupt.check().ok() && !is_waited_for() &&
               !waiter.called.wait(io::after(pause)).is(Code::cancelled);
    guard.lock();
  }
  const bool was_first = line_.first() == &waiter;
  line_.erase(waiter);
  last_beginning_ = io::recent_time();
  if (under_way_++ == 0) last_end_ = last_beginning_;
  if (was_first && !line_.empty()) line_.first()->called.wake();
}

void BatchLimiter::note_end() {
  const std::lock_guard guard(latch_);
  --under_way_;
  last_end_ = io::now();
  if (!line_.empty()) line_.first()->called.wake();
}

void BatchLimiter::Lane::free_places_of(const Place& holder) {
  const io::Instant now = io::now();
  size_t freed = 0;
  {
    const std::lock_guard guard(latch);
    for (Stay& stay : stays) {
      if (stay.holder != &holder && (stay.holder == nullptr || now < stay.end)) continue;  // BT1.
      stay = {};
      ++freed;
    }
  }
  if (freed > 0) free_places.release(freed);
}

}  // namespace spillway::txn
