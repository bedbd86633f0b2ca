#include "sql/activity/registry.h"

#include <algorithm>
#include <mutex>
#include <shared_mutex>

#include "base/check.h"
#include "io/tasks/preemption.h"

namespace spillway::sql {
namespace {

// Logins wait for the latch, so it is let go after this many.
constexpr int32_t sessions_in_a_batch = 16;
constexpr int32_t steps_for_a_session = 4;

}  // namespace

bool ActivityRegistry::visit(int32_t backend_id, Visitor visitor) {
  const auto refusal = MemoryRefusal::forbidden();
  const std::shared_lock guard(latch_);
  const auto found = sessions_.find(backend_id);
  if (found == sessions_.end()) return false;
  visitor(*found->second);
  return true;
}

Status ActivityRegistry::for_each(Visitor visitor) {
  const auto refusal = MemoryRefusal::forbidden();
  for (int32_t last_id = 0;;) {
    RETURN_IF_ERROR(io::preemption_point(sessions_in_a_batch * steps_for_a_session));
    const std::shared_lock guard(latch_);
    auto next = sessions_.upper_bound(last_id);
    for (int32_t count = 0; count < sessions_in_a_batch; ++count, ++next) {
      if (next == sessions_.end()) return {};
      last_id = next->first;
      visitor(*next->second);
    }
  }
}

// A session enters one list before it leaves the other, so it is found whichever way it moves meanwhile.
Result<std::vector<int32_t>> ActivityRegistry::all_ids() {
  std::vector<int32_t> ids = absent_.ids();
  RETURN_IF_ERROR(for_each([&](const Activity& session) { ids.push_back(session.backend_id()); }));
  std::ranges::copy(absent_.ids(), std::back_inserter(ids));
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

std::optional<ActivityReport> ActivityRegistry::report_of(int32_t backend_id) {
  const auto refusal = MemoryRefusal::forbidden();
  const std::shared_lock guard(latch_);
  if (const auto found = sessions_.find(backend_id); found != sessions_.end()) return found->second->report();
  std::optional<AbsentSessions::Session> absent = absent_.find(backend_id);
  if (!absent || stops_.has_ended(backend_id)) return std::nullopt;
  return std::move(absent->report);
}

std::vector<int32_t> ActivityRegistry::blockers_of(int32_t backend_id) {
  std::vector<int32_t> blockers;
  visit(backend_id, [&](const Activity& session) { blockers = session.blockers(); });
  return blockers;
}

void ActivityRegistry::add(Activity& activity) {
  const std::lock_guard guard(latch_);
  const bool is_new = sessions_.emplace(activity.backend_id(), &activity).second;
  CHECK(is_new && activity.backend_id() > 0);
  absent_.remove(activity.backend_id());
}

void ActivityRegistry::remove(const Activity& activity) {
  const std::lock_guard guard(latch_);
  sessions_.erase(activity.backend_id());
}

}  // namespace spillway::sql
