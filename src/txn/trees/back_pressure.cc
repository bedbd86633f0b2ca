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
  longest_wait_cut_short_ = io::Duration::zero();
}

Status BackPressure::wait_before(const Commit& commit, io::Duration& waited, log::Tail& tail,
                                 const Interrupt& interrupt) const {
  const io::Duration cut_short = longest_wait_cut_short_;
  if (cut_short == io::Duration::zero() || length_of_wait(commit) <= cut_short) return {};
  return wait(commit, waited, 2 * cut_short, tail, interrupt);
}

void BackPressure::wait_after(const Commit& commit, io::Duration waited, log::Tail& tail,
                              const Interrupt& interrupt) {
  if (wait(commit, waited, io::Duration::max(), tail, interrupt).ok()) return;
  longest_wait_cut_short_ = std::max({longest_wait_cut_short_.load(), waited, time_between_looks});
}

io::Duration BackPressure::length_of_wait(const Commit& commit) const {
  if (commit.is_bulk() && io::now() >= hold_start_.load()) return io::Duration::max();
  return std::min(pause_for_a_row_.load() * static_cast<int64_t>(commit.rows), longest_pause_.load());
}

Status BackPressure::wait(const Commit& commit, io::Duration& waited, io::Duration at_most, log::Tail& tail,
                          const Interrupt& interrupt) const {
  const io::Instant start = io::now() - waited;
  while (io::now() < tail.lease_expiry()) {  // BP2.
    const io::Duration left = std::min(length_of_wait(commit), at_most) - waited;
    if (left <= io::Duration::zero()) break;
    RETURN_IF_ERROR(interrupt.check());
    RETURN_IF_ERROR(io::sleep_for(std::min(left, time_between_looks)));
    waited = io::now() - start;
  }
  return {};
}

}  // namespace spillway::txn
