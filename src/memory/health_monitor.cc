#include "memory/health_monitor.h"

#include <algorithm>

namespace spillway::memory {
namespace {

using namespace std::chrono_literals;

// Longer than a kernel keeps a runnable process waiting on a busy machine.
constexpr io::Duration min_patience = 20ms;
constexpr io::Duration max_patience = 100ms;
constexpr io::Duration second_look = 2ms;
// A node that takes this much longer than the others is no better than storage.
constexpr io::Duration slow_margin = 6ms;
constexpr int typical_multiple = 3;
constexpr int smoothing = 16;

}  // namespace

void HealthMonitor::on_reply(io::Duration round_trip) {
  // The answers that piled up during one freeze say little about the next ones.
  round_trip_ += (std::min(round_trip, max_patience) - round_trip_) / smoothing;
}

void HealthMonitor::judge(io::Instant now, std::optional<io::Instant> oldest_request,
                          io::Duration typical_round_trip) {
  const io::Duration usual = typical_multiple * typical_round_trip;
  is_slow_ = round_trip_ > usual + (is_slow_ ? slow_margin / 2 : slow_margin);

  const io::Duration patience = std::min(usual + min_patience, max_patience);
  const io::Deadline due = oldest_request ? *oldest_request + patience : io::no_deadline;
  if (now < due) {
    is_overdue_ = false;
    noticed_at_.reset();
    next_judgement_ = due;
    return;
  }
  if (!noticed_at_) noticed_at_ = now;
  is_overdue_ = now >= *noticed_at_ + second_look;
  next_judgement_ = is_overdue_ ? io::no_deadline : *noticed_at_ + second_look;
}

}  // namespace spillway::memory
