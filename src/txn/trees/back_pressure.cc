#include "txn/trees/back_pressure.h"

#include <algorithm>

#include "io/tasks/task.h"
#include "txn/locks/lock_waits.h"

namespace spillway::txn {
namespace {

constexpr io::Duration time_between_looks = std::chrono::milliseconds(5);
// By then the answer about its locks is no longer one about its previous transaction.
constexpr io::Duration wait_before_giving_way = 2 * LockWaits::longest_age_of_survey;
// An operator may well cancel a commit or two that seem to hang.
constexpr int most_cancels_after_giving_way = 3;

}  // namespace

void BackPressure::pause_writers(io::Duration for_a_row, io::Duration at_most) {
  longest_pause_ = at_most;
  pause_for_a_row_ = for_a_row;
}

void BackPressure::lift() {
  hold_start_ = io::no_deadline;
  pause_for_a_row_ = io::Duration::zero();
  longest_wait_cut_short_ = io::Duration::zero();
  cancels_after_giving_way_ = 0;
}

Status BackPressure::wait_before(const Commit& commit, Wait& wait, log::Tail& tail,
                                 const Interrupt& interrupt, absl::FunctionRef<bool()> is_waited_for) const {
  const io::Duration cut_short = longest_wait_cut_short_;
  if (cut_short == io::Duration::zero() || length_of_wait(commit) <= cut_short) return {};
  const auto at_most = [&] {
    wait.has_given_way = wait.passed >= wait_before_giving_way && is_waited_for();
    return wait.has_given_way ? wait.passed : 2 * cut_short;
  };
  RETURN_IF_ERROR(sleep(commit, wait.passed, at_most, tail, interrupt));

  const io::Duration spared = std::min(length_of_wait(commit), 2 * cut_short) - wait.passed;
  wait.has_given_way &= spared > io::Duration::zero();
  if (!wait.has_given_way) return {};
  if (io::after(spared) >= interrupt.deadline()) {
    return error(Code::timed_out, "the commit would have to wait longer than that for a schema change");
  }
  if (cancels_after_giving_way_ < most_cancels_after_giving_way) return {};
  return error(Code::conflict, "the commit has to wait for a schema change, and others need its locks");
}

void BackPressure::wait_after(const Commit& commit, Wait wait, log::Tail& tail, const Interrupt& interrupt) {
  const Status ended = sleep(commit, wait.passed, [] { return io::Duration::max(); }, tail, interrupt);
  if (ended.ok()) return;
  if (wait.has_given_way && ended.is(Code::cancelled)) ++cancels_after_giving_way_;
  longest_wait_cut_short_ = std::max({longest_wait_cut_short_.load(), wait.passed, time_between_looks});
}

io::Duration BackPressure::length_of_wait(const Commit& commit) const {
  if (commit.is_bulk() && io::now() >= hold_start_.load()) return io::Duration::max();
  return std::min(pause_for_a_row_.load() * static_cast<int64_t>(commit.rows), longest_pause_.load());
}

Status BackPressure::sleep(const Commit& commit, io::Duration& passed,
                           absl::FunctionRef<io::Duration()> at_most, log::Tail& tail,
                           const Interrupt& interrupt) const {
  const io::Instant start = io::now() - passed;
  while (io::now() < tail.lease_expiry()) {  // BP2.
    const io::Duration left = std::min(length_of_wait(commit), at_most()) - passed;
    if (left <= io::Duration::zero()) break;
    RETURN_IF_ERROR(interrupt.check());
    RETURN_IF_ERROR(io::sleep_for(std::min(left, time_between_looks)));
    passed = io::now() - start;
  }
  return {};
}

}  // namespace spillway::txn
