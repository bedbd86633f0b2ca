#include "cluster/monitor/backlog.h"

#include <fmt/format.h>

#include <algorithm>

namespace spillway::cluster {
namespace {

constexpr double least_crowd = 32;
constexpr double worrying_stolen_share = 0.125;
constexpr double longest_steady_backlog_s = 300;
constexpr double weight_of_a_period = 0.2;
// A wait is counted when it ends, so a period in which everything stood still looks calm.
constexpr uint32_t calm_periods_that_end_an_episode = 3;

}  // namespace

void BacklogMeter::note(const Period& period) {
  const double waiters = (period.log_wait_s + period.page_wait_s + period.lock_wait_s) / period.seconds;
  recent_starvation_ <<= 1;
  recent_starvation_[0] = period.stolen_share >= worrying_stolen_share && waiters >= least_crowd;
  if (recent_starvation_[0]) stolen_share_ = period.stolen_share;

  const bool is_crowded = waiters >= std::max(least_crowd, 2 * usual_waiters_);
  calm_periods_ = is_crowded ? 0 : calm_periods_ + 1;
  // With hardly any commits, the crowd is one of readers, and the rate says nothing.
  if (is_crowded && usual_rate_ >= least_crowd) {
    backlog_s_ += period.seconds - period.commits / usual_rate_;
    episode_.seconds += period.seconds;
    episode_.log_wait_s += period.log_wait_s;
    episode_.page_wait_s += period.page_wait_s;
    episode_.lock_wait_s += period.lock_wait_s;
  }
  if (backlog_s_ > largest_backlog_s_) {
    largest_backlog_s_ = backlog_s_;
    largest_at_s_ = episode_.seconds;
  }
  const bool has_lasted = episode_.seconds - largest_at_s_ >= longest_steady_backlog_s;
  if (backlog_s_ > 0 && calm_periods_ < calm_periods_that_end_an_episode && !has_lasted) return;

  const double weight = has_lasted ? 1 : weight_of_a_period;
  usual_rate_ += weight * (period.commits / period.seconds - usual_rate_);
  usual_waiters_ += weight * (waiters - usual_waiters_);
  backlog_s_ = largest_backlog_s_ = largest_at_s_ = 0;
  episode_ = {.seconds = 0};
}

std::string BacklogMeter::describe() const {
  if (2 * recent_starvation_.count() > recent_starvation_.size()) {
    return fmt::format("Transactions queue while the primary's host withholds {:.0f}% of its processor time",
                       100 * stolen_share_);
  }
  if (backlog_s_ < 1) return "";
  return fmt::format(
      "Commits are about {:.0f} s behind their usual {:.0f} a second. On average, {:.0f} transactions wait "
      "for "
      "the log, {:.0f} for pages and {:.0f} for locks",
      backlog_s_, usual_rate_, episode_.log_wait_s / episode_.seconds,
      episode_.page_wait_s / episode_.seconds, episode_.lock_wait_s / episode_.seconds);
}

}  // namespace spillway::cluster
