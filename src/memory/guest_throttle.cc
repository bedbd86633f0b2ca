#include "memory/guest_throttle.h"

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace spillway::memory {
namespace {

constexpr int most_fast_ticks = 20;
constexpr double least_measurable_loss = 0.03;
constexpr double cost_of_trials = 0.01;
// A thousand payments a second. The log of a quiet primary swings by a large share, all by itself.
constexpr double noise_bytes_per_second = 256 * KiB;

}  // namespace

void GuestThrottle::on_tick(io::Duration elapsed, uint64_t logged_bytes, bool has_scanned) {
  const bool counts = std::exchange(is_settled_, has_scanned);
  if (!has_scanned) return;
  if (counts) {
    measured_ += elapsed;
    measured_bytes_ += logged_bytes;
  }
  ticks_left_ = std::max(ticks_left_ - 1, 0);
  if (ticks_left_ > 0 || measured_ == io::Duration::zero()) return;

  if (holds_back_) {
    slow_rate_ = take_rate();
    ticks_left_ = slow_rate_ < noise_bytes_per_second ? most_fast_ticks : fast_ticks_;
  } else {
    judge(take_rate());
  }
  holds_back_ = !holds_back_;
  is_settled_ = false;
}

double GuestThrottle::take_rate() {
  return static_cast<double>(std::exchange(measured_bytes_, 0)) /
         io::to_seconds(std::exchange(measured_, {}));
}

// By the median, since one stall of the primary spoils one trial.
void GuestThrottle::judge(double fast_rate) {
  const double lost_rate = slow_rate_ - fast_rate - noise_bytes_per_second;
  const double latest = lost_rate > 0 ? lost_rate / slow_rate_ : 0;
  if (trials_ == 0) losses_.fill(latest);
  losses_[trials_++ % losses_.size()] = latest;
  std::array ascending = losses_;
  std::ranges::sort(ascending);
  const double loss = ascending[ascending.size() / 2];
  const bool is_harmless = loss < least_measurable_loss;
  // By steps, since such a verdict may be luck.
  fast_ticks_ = is_harmless ? std::min(2 * fast_ticks_, most_fast_ticks) : ticks_of_a_trial;
  ticks_left_ = is_harmless ? least_slow_ticks : static_cast<int>(ticks_of_a_trial * loss / cost_of_trials);
}

}  // namespace spillway::memory
