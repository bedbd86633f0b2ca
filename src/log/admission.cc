#include "log/admission.h"

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "base/units.h"
#include "io/tasks/task.h"

namespace spillway::log {
namespace {

constexpr io::Duration poll_interval = std::chrono::milliseconds(2);
// Time that was not used may be saved up for this long.
constexpr io::Duration burst = std::chrono::milliseconds(20);
constexpr int advance_divisor = 256;
constexpr uint64_t max_in_advance = 1 * MiB;
constexpr size_t max_awaited_bytes = 256 * KiB;
// With less room than this, a commit of one row is refused if it has to split a leaf.
constexpr uint64_t least_useful_room_bytes = 64 * KiB;

}  // namespace

bool Admission::try_acquire(size_t bytes, Lsn limit) {
  if (granted_end_.fetch_add(bytes, std::memory_order_relaxed) + bytes <= raw(limit)) return true;
  release(bytes);
  return false;
}

Status Admission::acquire(size_t bytes, io::Deadline deadline) {
  if (acquire_at_once(bytes)) [[likely]] {
    return {};
  }
  const io::Instant arrival = io::now();
  ASSIGN_OR_RETURN(std::optional<io::Instant> turn, acquire_or_refuse(bytes, arrival));
  if (turn && *turn <= io::now()) return {};
  delayed_.add();
  const auto wait_until = [&](io::Instant end) {
    throttle_clock_.run_until(std::min(end, deadline));
    return io::sleep_until(std::min(end, deadline));
  };
  while (!turn) {
    // Space comes back in large steps and seldom runs out, so polling serves as well as a queue.
    if (io::now() >= deadline) return error(Code::timed_out, "timed out waiting for log space");
    RETURN_IF_ERROR(wait_until(io::after(poll_interval)));
    ASSIGN_OR_RETURN(turn, acquire_or_refuse(bytes, arrival));
  }
  Status slept = wait_until(*turn);
  if (!slept.ok()) release(bytes);
  return slept;
}

Status Admission::acquire_spare(size_t bytes) {
  const std::lock_guard guard(latch_);
  RETURN_IF_ERROR(final_refusal_);
  if (try_acquire(bytes, std::min(limit_for(bytes, space_.spare_until), space_.prepared_until))) return {};
  return error(Code::overloaded, "the log has no spare room: {}", space_.cause);
}

bool Admission::acquire_if_plentiful(size_t bytes) {
  const std::lock_guard guard(latch_);
  const Lsn end_of_plenty = back_from(space_.refuse_from, least_useful_room_bytes);
  return final_refusal_.ok() &&
         try_acquire(bytes, std::min({end_of_plenty, space_.prepared_until, buffer_limit_}));
}

io::Instant Admission::pay_for_granted_bytes() {
  const io::Instant now = io::now();
  paid_at_ = std::max(paid_at_, now - burst);
  pay_until(std::min(Lsn{granted_end_.load(std::memory_order_relaxed)}, space_.refuse_from));
  const io::Instant turn = paid_at_;
  // Paying a little in advance keeps the next requests on the fast path.
  if (turn + horizon / advance_divisor <= now && paid_until_ < space_.refuse_from) {
    pay_until(paid_until_ + std::min((space_.refuse_from - paid_until_) / advance_divisor, max_in_advance));
  }
  update_free_until();
  return turn;
}

void Admission::pay_until(Lsn position) {
  if (position <= paid_until_) return;
  CHECK(position <= space_.refuse_from);
  const double share =
      static_cast<double>(position - paid_until_) / static_cast<double>(space_.refuse_from - paid_until_);
  paid_at_ += std::chrono::duration_cast<io::Duration>(horizon * share);
  paid_until_ = position;
}

// Nothing is prepared for a request that would not fit anyway.
Lsn Admission::limit_for(size_t bytes, Lsn end_of_room) {
  const Lsn limit = std::min(end_of_room, buffer_limit_);
  const Lsn end{granted_end_.load(std::memory_order_relaxed) + bytes};
  if (end > limit) return limit;
  if (end > space_.prepared_until) wanted_end_.store(std::max(wanted_end(), end), std::memory_order_relaxed);
  return std::min(limit, space_.prepared_until);
}

Result<std::optional<io::Instant>> Admission::acquire_or_refuse(size_t bytes, io::Instant arrival) {
  const std::lock_guard guard(latch_);
  RETURN_IF_ERROR(final_refusal_);
  const Lsn limit = limit_for(bytes, space_.refuse_from);
  const bool queue_is_short = paid_at_ < io::after(patience);
  // What seemed too large a moment ago may fit now, since bytes are given back without the latch.
  if (queue_is_short && try_acquire(bytes, std::min(limit, space_.prepared_until)))
    return std::optional(pay_for_granted_bytes());
  // A small log never has room for a large group, however well the checkpoint keeps up.
  if (bytes > max_awaited_bytes && limit == space_.refuse_from && space_.code == Code::overloaded) {
    return error(Code::too_large, "the log has no room for {} bytes in one piece", bytes);
  }
  if (limit != stuck_at_ || stuck_since_ == io::no_deadline) {
    stuck_at_ = limit;
    stuck_since_ = io::now();
  }
  // The buffer's limit moves with every sync, and a slow disk is no reason to refuse.
  const io::Instant since = limit == space_.refuse_from ? std::min(stuck_since_, arrival) : stuck_since_;
  if (io::now() - since < patience) return std::optional<io::Instant>();
  refused_.add();
  if (limit == space_.refuse_from) return Status(space_.code, space_.cause);
  return error(Code::unavailable, "a majority of the storage nodes is not taking the log");
}

void Admission::update_free_until() {
  const Lsn free_until = std::min({paid_until_, space_.refuse_from, space_.prepared_until, buffer_limit_});
  free_until_.store(final_refusal_.ok() ? free_until : no_lsn, std::memory_order_release);
  const bool awaits_files = wanted_end() > space_.prepared_until && stuck_at_ == space_.prepared_until;
  if (!awaits_files && std::min(space_.refuse_from, buffer_limit_) > stuck_at_)
    stuck_since_ = io::no_deadline;
}

uint64_t Admission::room_bytes() const {
  const std::lock_guard guard(latch_);
  return raw(space_.refuse_from) -
         std::min(raw(space_.refuse_from), granted_end_.load(std::memory_order_relaxed));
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
  CHECK(!reason.ok());
  const std::lock_guard guard(latch_);
  final_refusal_ = std::move(reason);
  update_free_until();
}

bool Admission::lacks_majority() const {
  const std::lock_guard guard(latch_);
  return space_.code == Code::unavailable;
}

std::string Admission::why_it_lacks_majority() const {
  const std::lock_guard guard(latch_);
  return space_.code == Code::unavailable ? space_.cause : "";
}

Status Admission::explain_silence() const {
  const std::lock_guard guard(latch_);
  if (space_.code == Code::unavailable) return {space_.code, space_.cause};
  return error(Code::unavailable, "a majority of the storage nodes is not taking the log");
}

void Admission::report(MetricsVisitor& visitor) const {
  visitor.counter("commits_throttled_total", "Commits that had to wait for log space", delayed_.value());
  visitor.counter("commits_refused_total", "Commits refused for want of log space", refused_.value());
  const bool is_full = [this, room = room_bytes()] {
    const std::lock_guard guard(latch_);
    // A new primary has refused nobody yet.
    if (space_.code != Code::unavailable && room < least_useful_room_bytes) return true;
    return stuck_since_ <= io::now() - patience && stuck_at_ == space_.refuse_from;
  }();
  const bool is_throttling = [this] {
    const std::lock_guard guard(latch_);
    return paid_at_ > io::now() || (stuck_since_ != io::no_deadline && io::now() < stuck_since_ + patience);
  }();
  visitor.gauge("log_throttling", "One while a commit waits for log space or for its turn", is_throttling);
  visitor.gauge("log_full", "One while the log has no room for a commit", is_full);
}

}  // namespace spillway::log
