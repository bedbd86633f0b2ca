#include "log/writer/backlog_pace.h"

#include <algorithm>

#include "log/protocol/timing.h"

namespace spillway::log {
namespace {

constexpr double gain_bytes_per_second = 32 * MiB;
constexpr double lead_over_log = 1.25;

}  // namespace

void BacklogPace::on_durable(Lsn durable, io::Instant now) {
  if (durable <= durable_) return;
  credit_bytes_ = std::min<double>(credit_bytes_, piece_bytes) +  // BL2.
                  lead_over_log * static_cast<double>(durable - durable_) +
                  gain_bytes_per_second * io::to_seconds(std::min(now - moved_at_, standstill));
  durable_ = durable;
  moved_at_ = now;
}

bool BacklogPace::allows_piece(io::Instant now) const {
  return credit_bytes_ > 0 || now - moved_at_ > standstill;
}

// What was sent during a standstill is no debt.
void BacklogPace::count(size_t sent_bytes) {
  if (credit_bytes_ > 0) credit_bytes_ -= static_cast<double>(sent_bytes);
}

}  // namespace spillway::log
