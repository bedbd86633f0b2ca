#include "log/admission.h"

#include <algorithm>
#include <mutex>

#include "io/task.h"

namespace spillway::log {

bool Admission::try_acquire(size_t bytes, Lsn limit) {
  if (granted_end_.fetch_add(bytes, std::memory_order_relaxed) + bytes <= raw(limit)) return true;
  release(bytes);
  return false;
}

Status Admission::acquire(size_t bytes, io::Deadline deadline) {
  if (try_acquire(bytes, free_until_.load(std::memory_order_acquire))) [[likely]]
    return {};
  delayed_.add();
  // Space comes back in large steps and seldom runs out, so polling serves as well as a queue.
  for (io::Duration delay = delay_for(bytes);; delay = std::chrono::milliseconds(2)) {
    RETURN_IF_ERROR(io::sleep_until(std::min(io::after(delay), deadline)));
    bool granted = false;
    RETURN_IF_ERROR(acquire_or_refuse(bytes, granted));
    if (granted) return {};
    if (io::now() >= deadline) return error(Code::timed_out, "timed out waiting for log space");
  }
}

io::Duration Admission::delay_for(size_t bytes) const {
  const std::lock_guard guard(latch_);
  const Lsn end{granted_end_.load(std::memory_order_relaxed) + bytes};
  if (end <= space_.slow_from || end > space_.refuse_from) return {};
  const double nearness = static_cast<double>(end - space_.slow_from) /
                          static_cast<double>(space_.refuse_from - space_.slow_from);
  return std::chrono::duration_cast<io::Duration>(longest_delay * nearness * nearness * nearness);
}

Status Admission::acquire_or_refuse(size_t bytes, bool& granted) {
  const std::lock_guard guard(latch_);
  RETURN_IF_ERROR(final_refusal_);
  const Lsn limit = std::min(space_.refuse_from, buffer_limit_);
  granted = try_acquire(bytes, limit);
  if (granted) return {};
  if (limit != stuck_at_ || stuck_since_ == io::no_deadline) {
    stuck_at_ = limit;
    stuck_since_ = io::now();
  }
  if (io::now() - stuck_since_ < patience) return {};
  refused_.add();
  if (limit == space_.refuse_from) return {space_.code, space_.cause};
  return error(Code::unavailable, "a majority of the storage nodes is not taking the log");
}

void Admission::update_free_until() {
  const Lsn free_until = std::min({space_.slow_from, space_.refuse_from, buffer_limit_});
  free_until_.store(final_refusal_.ok() ? free_until : no_lsn, std::memory_order_release);
  if (std::min(space_.refuse_from, buffer_limit_) > stuck_at_) stuck_since_ = io::no_deadline;
}

void Admission::set_space_limit(SpaceLimit limit) {
  const std::lock_guard guard(latch_);
  space_ = std::move(limit);
  update_free_until();
}

void Admission::set_buffer_limit(Lsn limit) {
  const std::lock_guard guard(latch_);
  buffer_limit_ = std::max(buffer_limit_, limit);
  update_free_until();
}

void Admission::refuse_for_ever(Status reason) {
  const std::lock_guard guard(latch_);
  final_refusal_ = std::move(reason);
  update_free_until();
}

void Admission::report(MetricsVisitor& visitor) const {
  visitor.counter("commits_throttled_total", "Commits that had to wait for log space", delayed_.value());
  visitor.counter("commits_refused_total", "Commits refused for want of log space", refused_.value());
}

}  // namespace spillway::log
