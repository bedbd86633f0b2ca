#include "log/writer/flight_window.h"

#include <algorithm>
#include <utility>

namespace spillway::log {
namespace {

constexpr io::Duration doubling_time = std::chrono::seconds(5);
constexpr uint64_t first_bytes = 16 * KiB;
constexpr uint64_t narrowest_bytes = 4 * KiB;

}  // namespace

uint64_t FlightWindow::room(io::Instant now) {
  for (; floor_bytes_ < least_bytes && now - floor_changed_at_ >= doubling_time;
       floor_changed_at_ += doubling_time)
    floor_bytes_ *= 2;
  for (; !arrivals_.empty() && now - arrivals_.front().at > span(); arrivals_.pop_front())
    arrived_bytes_ -= arrivals_.front().bytes;
  const uint64_t allowed = floor() + arrived_bytes_;
  const uint64_t in_flight = flying_bytes_ + unechoed_bytes_;
  if (in_flight + floor() / 4 > allowed) return 0;
  // A message arrives all at once, so large ones would make the link look quicker than it is.
  return std::min(allowed - in_flight, std::max(floor() / 2, allowed / 8));
}

io::Duration FlightWindow::span() const {
  const io::Duration flight = floor_bytes_ < first_bytes ? longest_flight / 2 : longest_flight;  // FW4.
  return std::max(flight, best_round_trip_.value_or(io::Duration()) * 5 / 4);
}

uint64_t FlightWindow::floor() const { return std::min(floor_bytes_, std::max(arrived_bytes_, first_bytes)); }

void FlightWindow::on_lease_lapse(io::Instant now) {
  if (flights_.empty() || arrived_bytes_ > 2 * least_bytes) return;  // The floor is not to blame.
  floor_bytes_ = narrowest_bytes;
  floor_changed_at_ = lapsed_at_ = now;
  // The queue is left to drain, since the best round trip so far may be one that stood in it.
  arrivals_.clear();
  arrived_bytes_ = 0;
}

bool FlightWindow::needs_echo() const {
  return unechoed_bytes_ >= std::clamp(arrived_bytes_ / 8, floor() / 2, least_bytes / 2);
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
  best_round_trip_ = std::min(now - sent_at, best_round_trip_.value_or(io::Duration::max()));
  if (sent_at < lapsed_at_) return;
  // A stretch arrives all at once. If it was longer on its way than the span, only a part of it counts.
  const io::Duration took = now - sent_at;
  const uint64_t counted = took > span() ? bytes * span().count() / took.count() : bytes;
  arrived_bytes_ += counted;
  arrivals_.push_back({now, counted});
}

}  // namespace spillway::log
