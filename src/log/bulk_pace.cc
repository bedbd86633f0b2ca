#include "log/bulk_pace.h"

#include <algorithm>

#include "io/tasks/task.h"

namespace spillway::log {
namespace {

constexpr io::Duration time_between_looks = std::chrono::milliseconds(1);

}  // namespace

bool BulkPace::is_too_far_ahead(Lsn end) const {
  const Lsn slowest = slowest_.load(std::memory_order_relaxed);
  return end > slowest && end - slowest > allowance_bytes_;
}

void BulkPace::wait(size_t bytes, Lsn end, io::Deadline deadline) {
  if (!is_too_far_ahead(end)) return;
  waits_.add();
  // BW2. Each waits for the bytes of all who are waiting, so twenty loaders get no more than one would.
  const std::chrono::duration<double> share(static_cast<double>(waiting_bytes_ += bytes) /
                                            least_bytes_per_second);
  deadline = std::min(deadline, io::after(std::chrono::duration_cast<io::Duration>(share)));
  while (is_too_far_ahead(end) && io::now() < deadline) {
    if (!io::sleep_until(std::min(io::after(time_between_looks), deadline)).ok()) break;
  }
  waiting_bytes_ -= bytes;
}

void BulkPace::report(MetricsVisitor& visitor) const {
  visitor.counter("bulk_waits_total", "Times that bulk work has waited for the slowest storage node",
                  waits_.value());
}

}  // namespace spillway::log
