#include "txn/engine/batch_limiter.h"

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "io/tasks/task.h"

namespace spillway::txn {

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
