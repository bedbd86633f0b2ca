#include "log/bulk_pace.h"

#include <algorithm>
#include <mutex>

#include "base/memory_account.h"
#include "io/tasks/priority.h"
#include "io/tasks/task.h"

namespace spillway::log {
namespace {

using namespace std::chrono_literals;

constexpr size_t least_bytes_of_a_bulk_commit = 128 * KiB;
constexpr io::Duration time_between_looks = 1ms;
constexpr io::Duration longest_wait_for_the_majority = 250ms;
constexpr io::Duration longest_wait = 2s;
// It takes two short commits within the memory, and so far apart, to count as traffic. The CREATE TABLE
// before a load does not.
constexpr io::Duration time_between_notes = 100ms;
constexpr io::Duration memory_of_short_commits = 1s;
constexpr uint64_t short_commits_of_a_large_one = 4;
constexpr uint64_t most_commits_carried_over = 32;
// Longer than the checkpoint takes from one step to the next.
constexpr io::Duration memory_of_room = 60s;
constexpr uint64_t reserved_room_divisor = 4;

}  // namespace

void BulkPace::after_commit(size_t bytes, Lsn end, io::Instant begun_at, io::Deadline deadline) {
  if (bytes >= least_bytes_of_a_bulk_commit) [[unlikely]] {
    note_large_commit();
    return after_bulk_group(bytes, end, deadline);
  }
  short_commits_.add();
  io::Instant noted_at = short_commit_at_.load(std::memory_order_relaxed);
  if (noted_at < begun_at - time_between_notes &&
      short_commit_at_.compare_exchange_strong(noted_at, begun_at)) {
    short_commit_before_ = noted_at;
  }
}

void BulkPace::note_large_commit() {
  const uint64_t all = short_commits_.value();
  excused_short_commits_ =
      std::clamp(excused_short_commits_ + short_commits_of_a_large_one,
                 all - std::min(all, most_commits_carried_over), all + most_commits_carried_over);
}

bool BulkPace::is_beside_short_commits() const {
  return short_commit_before_.load() > io::now() - memory_of_short_commits &&
         short_commits_.value() > excused_short_commits_;
}

void BulkPace::after_bulk_group(size_t bytes, Lsn end, io::Deadline deadline) {
  if (bytes == 0) return;
  const Lsn awaited = note_undurable({end, bytes});
  durable_.wait_for(raw(awaited), std::min(io::after(longest_wait_for_the_majority), deadline)).ignore();

  std::optional<double> rate = allowed_bytes_per_second(end);
  if (!rate) return;
  waits_.add();
  // BW2. Each waits for the bytes of all who are waiting, so twenty loaders get no more than one would.
  const auto all_bytes = static_cast<double>(waiting_bytes_ += bytes);
  const io::Instant start = io::now();
  for (; rate; rate = allowed_bytes_per_second(end)) {
    const auto share =
        std::chrono::duration_cast<io::Duration>(std::chrono::duration<double>(all_bytes / *rate));
    const io::Deadline until = std::min(deadline, start + std::min(share, longest_wait));
    if (io::now() >= until) break;
    const io::Instant next_look = std::min(io::after(time_between_looks), until);
    if (is_short_of_room()) admission_.throttle_clock().run_until(next_look);
    if (!io::sleep_until(next_look).ok()) break;
  }
  waiting_bytes_ -= bytes;
}

// Returns how far the log must be durable before the group's writer may go on (BW3).
Lsn BulkPace::note_undurable(Group group) {
  const ChargedTo nobody(nullptr);
  const std::lock_guard guard(latch_);
  recent_groups_.push_back(group);
  recent_bytes_ += group.bytes;
  for (; recent_bytes_ > most_bytes_ahead; recent_groups_.pop_front()) {
    recent_bytes_ -= recent_groups_.front().bytes;
    before_recent_groups_ = std::max(before_recent_groups_, recent_groups_.front().end);
  }
  return before_recent_groups_;
}

std::optional<double> BulkPace::allowed_bytes_per_second(Lsn end) {
  if (is_short_of_room()) return least_bytes_per_second_without_room;
  const Lsn slowest = slowest_.load(std::memory_order_relaxed);
  if (end > slowest && end - slowest > allowance_bytes_) return least_bytes_per_second;
  if (is_congested_.load(std::memory_order_relaxed) && io::is_long_work() && is_beside_short_commits())
    return least_bytes_per_second_in_congestion;  // BW7.
  return std::nullopt;
}

bool BulkPace::is_short_of_room() {
  const uint64_t room = admission_.room_bytes();
  const io::Instant now = io::now();
  const std::lock_guard guard(latch_);
  if (room >= most_room_bytes_ || now - most_room_at_ > memory_of_room) {
    most_room_bytes_ = room;
    most_room_at_ = now;
  }
  return room < most_room_bytes_ / reserved_room_divisor && is_beside_short_commits();
}

void BulkPace::report(MetricsVisitor& visitor) const {
  visitor.counter(
      "bulk_waits_total",
      "Times that bulk work has waited for the slowest storage node, for room in the log, or in congestion",
      waits_.value());
}

}  // namespace spillway::log
