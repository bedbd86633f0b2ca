#include "log/keeper/catch_up_pace.h"

#include <algorithm>

namespace spillway::log {
namespace {

constexpr io::Duration sampling_interval = std::chrono::milliseconds(250);
constexpr double lead_over_log = 1.25;

}  // namespace

void CatchUpPace::on_durable(Lsn durable, io::Instant now) {
  if (durable <= durable_) return;
  durable_ = durable;
  moved_at_ = now;
  if (now - sampled_at_ < sampling_interval) return;
  log_bytes_per_second_ = {static_cast<double>(durable - sampled_) / io::to_seconds(now - sampled_at_),
                           log_bytes_per_second_.front()};
  sampled_ = durable;
  sampled_at_ = now;
}

io::Instant CatchUpPace::turn_for(size_t bytes, Lsn end, io::Instant now) {
  if (end + nearly_there_bytes >= durable_ || now - moved_at_ > standstill) return now;
  // The lesser, because the news of all that the keeper has missed arrives in one of them.
  const double pace = gain_bytes_per_second + lead_over_log * std::ranges::min(log_bytes_per_second_);
  const std::chrono::duration<double> cost(static_cast<double>(bytes) / pace);
  const io::Instant turn = std::max(next_turn_, now);
  next_turn_ = turn + std::chrono::duration_cast<io::Duration>(cost);
  return turn;
}

}  // namespace spillway::log
