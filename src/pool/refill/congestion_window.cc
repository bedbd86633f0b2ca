#include "pool/refill/congestion_window.h"

#include <algorithm>

namespace spillway::pool {
namespace {

constexpr size_t shortest_round = 16;
constexpr size_t most_batches = 1024;
constexpr double tolerated_slowdown = 1.25;

}  // namespace

void CongestionWindow::on_delivery(io::Duration time) {
  round_.push_back(time);
  // The first batches of a round began under the last round's window.
  if (round_.size() < std::max(shortest_round, 2 * batches_)) return;
  const auto middle = round_.begin() + std::ssize(round_) / 2;
  std::ranges::nth_element(round_, middle);
  const io::Duration median = *middle;
  round_.clear();

  // When the clients' load rises, the window shrinks all the way, and so learns the new time.
  time_alone_ = batches_ == 1 ? median : std::min(time_alone_, median);
  const size_t step = std::max<size_t>(1, batches_ / 4);
  const bool has_room = median <= time_alone_ * tolerated_slowdown;
  batches_ = std::clamp<size_t>(has_room ? batches_ + step : batches_ - step, 1, most_batches);
}

}  // namespace spillway::pool
