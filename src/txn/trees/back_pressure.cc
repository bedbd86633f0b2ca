#include "txn/trees/back_pressure.h"

#include <algorithm>

#include "io/tasks/task.h"

namespace spillway::txn {
namespace {

constexpr io::Duration time_between_looks = std::chrono::milliseconds(5);

}  // namespace

void BackPressure::pause_writers(io::Duration for_a_row, io::Duration at_most) {
  longest_pause_ = at_most;
  pause_for_a_row_ = for_a_row;
}

void BackPressure::lift() {
  hold_start_ = io::no_deadline;
  pause_for_a_row_ = io::Duration::zero();
}

void BackPressure::wait_after(const Commit& commit, log::Tail& tail, const Interrupt& interrupt) const {
  const io::Instant start = io::now();
  while (interrupt.check().ok() && io::now() < tail.lease_expiry()) {  // BP2.
    io::Instant next_look = io::after(time_between_looks);
    if (!commit.is_bulk() || io::now() < hold_start_.load()) {
      const io::Duration pause = pause_for_a_row_.load() * static_cast<int64_t>(commit.rows);
      next_look = std::min(next_look, start + std::min(pause, longest_pause_.load()));
    }
    if (next_look <= io::now() || !io::sleep_until(next_look).ok()) return;
  }
}

}  // namespace spillway::txn
