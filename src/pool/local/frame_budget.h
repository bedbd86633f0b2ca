// FrameBudget bounds the frames that callers may hold pinned while they wait for more (R10). Any
// task may call it.
//   G1. Callers that have to wait are served in order, so small ones do not starve a large one.
//   G2. When nobody waits, reserving is one atomic instruction.
#pragma once

#include <atomic>
#include <memory>

#include "io/tasks/sync.h"
#include "io/tasks/wakeup.h"

namespace spillway::pool {

class FrameBudget {
 public:
  struct GiveBack {
    size_t frames;
    void operator()(FrameBudget* budget) const { budget->give_back(frames); }
  };
  using Reservation = std::unique_ptr<FrameBudget, GiveBack>;

  explicit FrameBudget(size_t frames) : total_(frames), available_(frames) {}

  Result<Reservation> reserve(size_t frames, io::Deadline deadline);
  // Null rather than wait.
  Reservation try_reserve(size_t frames) { return Reservation(try_take(frames) ? this : nullptr, {frames}); }
  size_t total() const { return total_; }

 private:
  bool try_take(size_t frames);
  Status wait_and_take(size_t frames, io::Deadline deadline);
  void give_back(size_t frames);

  const size_t total_;
  alignas(cache_line_bytes) std::atomic<size_t> available_;
  std::atomic<size_t> waiting_ = 0;
  io::Mutex first_in_line_;
  io::Wakeup given_back_;
};

// The right to keep some pages pinned at once.
using FrameReservation = FrameBudget::Reservation;

}  // namespace spillway::pool
