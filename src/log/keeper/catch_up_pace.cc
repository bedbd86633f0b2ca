#include "log/keeper/catch_up_pace.h"

#include <algorithm>

#include "log/protocol/timing.h"
#include "log/wire.h"

namespace spillway::log {
namespace {

constexpr double gain_bytes_per_second = 48 * MiB;
constexpr double rebuilding_gain_bytes_per_second = 24 * MiB;
constexpr uint64_t nearly_there_bytes = 8 * MiB;
constexpr io::Duration sampling_interval = std::chrono::milliseconds(250);
// A piece that is late by less than this costs no ground.
constexpr io::Duration credit = std::chrono::milliseconds(10);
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

io::Instant CatchUpPace::turn_for(size_t bytes, Lsn end, Standing standing, io::Instant now) {
  if (end + nearly_there_bytes >= durable_) return now;
  const double gain =
      standing == Standing::incomplete ? rebuilding_gain_bytes_per_second : gain_bytes_per_second;
  const io::Instant turn = now - moved_at_ > standstill ? now : take_turn(bytes, gain, now);
  window_bytes_ = std::clamp(turn > now ? window_bytes_ * 7 / 8 : window_bytes_ * 9 / 8,
                             smallest_window_bytes, most_pieces_at_once * batch_bytes);
  return turn;
}

io::Instant CatchUpPace::take_turn(size_t bytes, double gain, io::Instant now) {
  // The lesser, because the news of all that the keeper has missed arrives in one of them.
  const double pace = gain + lead_over_log * std::ranges::min(log_bytes_per_second_);
  const std::chrono::duration<double> cost(static_cast<double>(bytes) / pace);
  const io::Instant turn = std::max(next_turn_, now - credit);
  next_turn_ = turn + std::chrono::duration_cast<io::Duration>(cost);
  return turn;
}

}  // namespace spillway::log
