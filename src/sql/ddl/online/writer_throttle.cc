#include "sql/ddl/online/writer_throttle.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/check.h"
#include "io/tasks/priority.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration longest_short_lap = 250ms;
// Anything shorter may be no more than a busy worker.
constexpr io::Duration shortest_long_lap = 25ms;
constexpr io::Duration shortest_stretch = 1s;
constexpr io::Duration longest_wait_for_folds = 1s;
constexpr io::Duration longest_blame_on_bulk_work = 30s;
// One setback may be a memory node that has frozen for a moment.
constexpr int setbacks_to_hold_bulk_writers = 2;
constexpr int setbacks_to_pause_writers = 3;
constexpr io::Duration first_pause_for_a_row = 1ms;
constexpr int growth_of_pause = 4;
constexpr io::Duration longest_wait_for_lock = 24h;

}  // namespace

void WriterThrottle::begin_lap() {
  const std::lock_guard guard(latch_);
  lap_start_ = io::now();
  time_of_bulk_writers_ = lap_start_ - bulk_writers_start_;
}

void WriterThrottle::note_time_for_others(io::Duration time) {
  const std::lock_guard guard(latch_);
  laps_.time_for_others += time;
  if (stretch_) stretches_.time_for_others += time;
  if (is_about_to_end()) rounds_.time_for_others += time;
}

void WriterThrottle::note_step(uint64_t bytes_behind) {
  const std::lock_guard guard(latch_);
  const io::Duration own_time = io::now() - lap_start_ - laps_.time_for_others;  // WT7.
  if (!holds_bulk_writers_) feed_.hold_bulk_writers(long_lap_ - own_time);
  if (stretch_) {
    const io::Duration time = io::now() - stretch_->start;
    if (time < shortest_stretch) return;
    judge(stretches_, time, bytes_behind >= stretch_->bytes_behind);  // WT5.
  }
  stretch_ = {io::now(), bytes_behind};
}

void WriterThrottle::note_step_of_bulk_work() {
  const std::lock_guard guard(latch_);
  ++steps_of_bulk_work_;
  lap_has_bulk_work_ = true;
}

void WriterThrottle::set_priority_of_this_task() const {
  const auto priority = io::InheritedPriority::of_this_task();
  // Unbounded: it is a loan and no wait. The next call takes it back, unless the task has ended.
  has_priority_ ? priority->lend_until(io::no_deadline) : priority->give_back();
}

void WriterThrottle::end_lap(io::Duration time) {
  const std::lock_guard guard(latch_);
  stretch_.reset();
  stretches_.time_for_others = {};
  if (time <= longest_short_lap) stretches_.setbacks = stretches_.setbacks_without_bulk_work = 0;
  const io::Duration own_time = time - laps_.time_for_others;
  foresee_next_lap(time, own_time);
  if (own_time >= longest_lap_beside_bulk_work) hold_bulk_writers();
  judge(laps_, time);
  if (time <= longest_short_lap && !is_about_to_end()) {  // WT1, WT4.
    has_priority_ = false;
    holds_bulk_writers_ = false;
    pause_for_a_row_ = {};
  }
  if (!holds_bulk_writers_) feed_.let_writers_go();
}

// WT10. The time for which the bulk writers were held does not count as theirs.
void WriterThrottle::foresee_next_lap(io::Duration time, io::Duration own_time) {
  const io::Duration held = holds_bulk_writers_ ? time : std::max(own_time - long_lap_, io::Duration::zero());
  bulk_writers_start_ = lap_start_ + held;
  long_lap_ = longest_lap_beside_bulk_work;
  if (!std::exchange(lap_has_bulk_work_, false) || own_time <= time_of_bulk_writers_) return;
  const double share = io::to_seconds(time_of_bulk_writers_) / io::to_seconds(own_time);
  long_lap_ = std::max(std::chrono::duration_cast<io::Duration>(long_lap_ * share), shortest_long_lap);
}

void WriterThrottle::begin_rounds() {
  const std::lock_guard guard(latch_);
  about_to_end_until_ = io::no_deadline;
}

void WriterThrottle::note_round(io::Duration time, bool is_folding) {
  const std::lock_guard guard(latch_);
  if (!is_folding) folding_since_.reset();
  if (!is_about_to_end()) return;
  judge(rounds_, time);
  // The folds of a few bulk writers overlap, so a moment without one does not come by itself.
  if (is_folding && !folding_since_) folding_since_ = io::now();
  if (is_folding && io::now() - *folding_since_ > longest_wait_for_folds) hold_bulk_writers();
}

void WriterThrottle::note_lock_request() {
  const std::lock_guard guard(latch_);
  about_to_end_until_ = io::after(wait_for_lock_);
}

// The lock comes just as the last batch commits, and that is too much for a last round. So the next attempt
// needs all bulk writers at rest together: the first must still be held when the last one commits.
void WriterThrottle::note_failed_attempt() {
  const std::lock_guard guard(latch_);
  about_to_end_until_ = io::no_deadline;
  wait_for_lock_ = std::min(2 * wait_for_lock_, longest_wait_for_lock);
  hold_bulk_writers();
}

void WriterThrottle::hold_bulk_writers() {
  holds_bulk_writers_ = true;
  feed_.hold_bulk_writers();
}

void WriterThrottle::judge(Trend& trend, io::Duration time) {
  const io::Duration previous = std::exchange(trend.previous, time);
  judge(trend, time, time > longest_short_lap && time > previous - previous / 8);
}

void WriterThrottle::judge(Trend& trend, io::Duration time, bool is_setback) {
  const Result<bool> is_folding = feed_.is_busy();
  const uint64_t bulk_commits = feed_.bulk_commits() + steps_of_bulk_work_;
  const bool sees_bulk_work =
      std::exchange(trend.bulk_commits, bulk_commits) != bulk_commits || !is_folding.ok() || *is_folding;
  // What is committed or folded during one lap is taken in by the next.
  constexpr int laps_with_its_traces = 3;
  trend.since_bulk_work = sees_bulk_work ? 0 : std::min(trend.since_bulk_work + 1, laps_with_its_traces);
  if (sees_bulk_work) blames_bulk_work_until_ = io::after(longest_blame_on_bulk_work);
  const bool lap_has_traces =
      laps_.since_bulk_work < laps_with_its_traces || laps_.bulk_commits != bulk_commits;
  const bool is_taking_it_in = lap_has_traces && io::now() < blames_bulk_work_until_;  // WT8.

  const bool is_without_bulk_work = trend.since_bulk_work == laps_with_its_traces && !is_taking_it_in;
  const io::Duration own_time = time - std::exchange(trend.time_for_others, {});
  const bool is_due_to_others = own_time < time / 4;                              // WT6.
  trend.setbacks = is_setback && own_time >= time / 16 ? trend.setbacks + 1 : 0;  // WT7.
  trend.setbacks_without_bulk_work =
      is_setback && is_without_bulk_work && !is_due_to_others ? trend.setbacks_without_bulk_work + 1 : 0;

  if (trend.setbacks_without_bulk_work > 0) has_priority_ = true;            // WT9.
  if (trend.setbacks >= setbacks_to_hold_bulk_writers) hold_bulk_writers();  // WT2.
  if (trend.setbacks_without_bulk_work < setbacks_to_pause_writers) return;  // WT3.
  // A pause as long as a lap leaves each writer one commit in it, so the laps stop growing.
  pause_for_a_row_ = std::clamp(growth_of_pause * pause_for_a_row_, first_pause_for_a_row, time);
  CHECK(holds_bulk_writers_);  // WT2.
  feed_.pause_writers(pause_for_a_row_, time);
  trend.setbacks_without_bulk_work = 1;  // The next lap does not show its effect yet.
}

}  // namespace spillway::sql
