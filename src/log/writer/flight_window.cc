#include "log/writer/flight_window.h"

#include <algorithm>
#include <utility>

namespace spillway::log {

uint64_t FlightWindow::room(io::Instant now) {
  const io::Duration span = std::max(longest_flight, best_round_trip_.value_or(io::Duration()) * 5 / 4);
  for (; !arrivals_.empty() && now - arrivals_.front().at > span; arrivals_.pop_front())
    arrived_bytes_ -= arrivals_.front().bytes;
  const uint64_t allowed = least_bytes + arrived_bytes_;
  const uint64_t in_flight = flying_bytes_ + unechoed_bytes_;
  if (in_flight + least_bytes / 4 > allowed) return 0;
  // A message arrives all at once, so large ones would make the link look quicker than it is.
  return std::min(allowed - in_flight, std::max(least_bytes / 2, allowed / 8));
}

void FlightWindow::on_echo_sent(io::Instant now) {
  flying_bytes_ += unechoed_bytes_;
  flights_.push_back({now, std::exchange(unechoed_bytes_, 0)});
}

void FlightWindow::on_echo(io::Instant now) {
  if (flights_.empty()) return;
  const auto [sent_at, bytes] = flights_.front();
  flights_.pop_front();
  flying_bytes_ -= bytes;
  arrived_bytes_ += bytes;
  arrivals_.push_back({now, bytes});
  best_round_trip_ = std::min(now - sent_at, best_round_trip_.value_or(io::Duration::max()));
}

}  // namespace spillway::log
