#include "pool/local/read_ahead_budget.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "io/tasks/clock.h"

namespace spillway::pool {
namespace {

constexpr io::Duration counting_period = std::chrono::milliseconds(100);

}  // namespace

size_t ReadAheadBudget::pages_for(Ticket& scan) {
  const std::lock_guard lock(latch_);
  if (const int64_t period = io::now().time_since_epoch() / counting_period; period != period_) {
    scans_before_ = period == period_ + 1 ? scans_ : 0;
    scans_ = 0;
    period_ = period;
  }
  if (std::exchange(scan.period, period_) != period_) ++scans_;
  return std::max(frames_ / std::max({scans_, scans_before_, size_t{1}}), least_pages);
}

}  // namespace spillway::pool
