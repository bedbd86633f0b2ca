#include "sql/activity/stops.h"

#include <algorithm>
#include <mutex>

#include "base/memory_account.h"

namespace spillway::sql {
namespace {

constexpr size_t most_cancels_of_a_session = 8;
constexpr size_t most_roles_of_a_session = 4;
constexpr size_t most_changes_at_once = 1000;
constexpr io::Duration patience_with_log = std::chrono::seconds(1);
constexpr io::Duration between_expiries = std::chrono::minutes(1);

void add_cancel(Stop& stop, uint64_t request) {
  std::erase(stop.cancelled, request);
  if (stop.cancelled.size() == most_cancels_of_a_session) stop.cancelled.erase(stop.cancelled.begin());
  stop.cancelled.push_back(request);
}

bool add_role(Stop& stop, const std::string& role) {
  if (std::ranges::count(stop.ended_by, role) > 0) return true;
  if (stop.ended_by.size() == most_roles_of_a_session) return false;
  stop.ended_by.push_back(role);
  return true;
}

}  // namespace

bool Stops::change(int32_t backend_id, Importance importance, auto&& edit) {
  if (backend_id < first_gateway_backend_id || !is_enabled_) return true;
  const ChargedTo nobody(nullptr);
  const auto refusal = MemoryRefusal::forbidden();
  const std::lock_guard guard(latch_);
  const size_t room = importance == Importance::high ? max_sessions : max_sessions / 2;
  if (entries_.size() >= room && !entries_.contains(backend_id)) return false;
  Entry& entry = entries_[backend_id];
  entry.changed_at = io::now();
  add_pending(backend_id);
  is_wanted_ = true;
  store_.wake_all();
  return edit(entry.stop);
}

void Stops::add_pending(int32_t backend_id) {
  if (untaken_.insert(backend_id).second) pending_.push_back({backend_id, ++version_, io::now()});
}

bool Stops::note_end(int32_t backend_id, Importance importance) {
  return change(backend_id, importance, [](Stop& stop) {
    stop = {.has_ended = true};
    return true;
  });
}

bool Stops::note_end_by(int32_t backend_id, const std::string& role) {
  return change(backend_id, Importance::usual,
                [&](Stop& stop) { return stop.has_ended || add_role(stop, role); });
}

bool Stops::note_cancel(int32_t backend_id, uint64_t request) {
  return change(backend_id, Importance::usual, [&](Stop& stop) {
    add_cancel(stop, request);
    return true;
  });
}

std::optional<LogPosition> Stops::await_log() {
  std::unique_lock lock(latch_);
  for (const uint64_t version = version_; !pending_.empty() && pending_.front().version <= version;) {
    // So that a statement which ends a thousand sessions waits for a full log only once.
    const io::Deadline deadline = pending_.front().since + patience_with_log;
    if (!waiters_.wait(lock, deadline).ok()) return std::nullopt;
  }
  return placed_at_;
}

Result<Stop> Stops::find(int32_t backend_id) const {
  const std::lock_guard guard(latch_);
  RETURN_IF_ERROR(loaded_.value());
  const auto found = entries_.find(backend_id);
  return found == entries_.end() ? Stop() : found->second.stop;
}

bool Stops::knows(int32_t backend_id) const {
  const std::lock_guard guard(latch_);
  return entries_.contains(backend_id);
}

bool Stops::has_ended(int32_t backend_id) const {
  const std::lock_guard guard(latch_);
  const auto found = entries_.find(backend_id);
  return found != entries_.end() && found->second.stop.has_ended;
}

void Stops::ask_for_load() {
  const std::lock_guard guard(latch_);
  is_wanted_ = true;
  store_.wake_all();
}

Status Stops::await_load(io::Deadline deadline) {
  std::unique_lock lock(latch_);
  while (!loaded_) RETURN_IF_ERROR(waiters_.wait(lock, deadline));
  return {};
}

Status Stops::await_demand() {
  std::unique_lock lock(latch_);
  // Unbounded: most primaries never see a gateway.
  while (!is_wanted_) RETURN_IF_ERROR(store_.wait(lock, io::no_deadline));
  return {};
}

void Stops::load(int32_t backend_id, const Stop& stop) {
  const std::lock_guard guard(latch_);
  Entry& entry = entries_[backend_id];
  entry.changed_at = io::now();
  entry.stop.has_ended |= stop.has_ended;
  for (const std::string& role : stop.ended_by) {
    if (std::ranges::count(entry.stop.ended_by, role) == 0) entry.stop.ended_by.push_back(role);
  }
  for (const uint64_t request : stop.cancelled) add_cancel(entry.stop, request);
}

void Stops::note_loaded(Status outcome) {
  const std::lock_guard guard(latch_);
  loaded_ = std::move(outcome);
  waiters_.wake_all();
}

void Stops::expire() {
  const io::Instant now = io::now();
  if (now < next_expiry_) return;
  next_expiry_ = now + between_expiries;
  std::erase_if(entries_, [&](const auto& entry) {
    const bool is_old = now - entry.second.changed_at >= time_to_keep;
    if (is_old) add_pending(entry.first);
    return is_old;
  });
}

Stops::Changes Stops::await_changes(io::Deadline deadline) {
  std::unique_lock lock(latch_);
  expire();
  if (pending_.empty()) store_.wait(lock, deadline).ignore();
  Changes changes;
  for (const Pending& pending : pending_) {
    if (changes.stops.size() == most_changes_at_once) break;
    const auto found = entries_.find(pending.backend_id);
    changes.stops[pending.backend_id] =
        found == entries_.end() ? std::nullopt : std::optional(found->second.stop);
    changes.version = pending.version;
    untaken_.erase(pending.backend_id);
  }
  return changes;
}

void Stops::note_placed(const Changes& changes, LogPosition position) {
  const std::lock_guard guard(latch_);
  while (!pending_.empty() && pending_.front().version <= changes.version) pending_.pop_front();
  placed_at_ = std::max(placed_at_, position);
  waiters_.wake_all();
}

}  // namespace spillway::sql
