#include "pool/local/frame_budget.h"

#include <mutex>

#include "base/check.h"
#include "io/tasks/interruptible.h"

namespace spillway::pool {

Result<FrameReservation> FrameBudget::reserve(size_t frames, io::Deadline deadline) {
  if (frames > total_) {
    return error(Code::too_large, "{} pages are needed at once, but the cache allows only {}", frames,
                 total_);
  }
  if (waiting_ > 0 || !try_take(frames)) [[unlikely]] {
    ++waiting_;
    const Status waited = wait_and_take(frames, deadline);
    --waiting_;
    RETURN_IF_ERROR(waited.with_context("waiting for room in the cache"));
  }
  return FrameReservation(this, GiveBack{frames});
}

bool FrameBudget::try_take(size_t frames) {
  size_t available = available_.load();
  while (available >= frames) {
    if (available_.compare_exchange_weak(available, available - frames)) return true;
  }
  return false;
}

Status FrameBudget::wait_and_take(size_t frames, io::Deadline deadline) {
  RETURN_IF_ERROR(io::wait_interruptibly(
      deadline, [this](io::Deadline until) { return first_in_line_.lock_until(until); }));
  const std::lock_guard lock(first_in_line_, std::adopt_lock);
  while (!try_take(frames)) {
    RETURN_IF_ERROR(
        io::wait_interruptibly(deadline, [this](io::Deadline until) { return given_back_.wait(until); }));
    given_back_.reset();
  }
  return {};
}

void FrameBudget::give_back(size_t frames) {
  CHECK((available_ += frames) <= total_);
  if (waiting_ > 0) given_back_.wake();
}

}  // namespace spillway::pool
