#include "sql/activity/registry.h"

#include <algorithm>
#include <bit>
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

bool ActivityRegistry::visit(int32_t backend_id, Visitor awake,
                             absl::FunctionRef<void(DormantActivity&)> dormant) {
  const auto refusal = MemoryRefusal::forbidden();
  const std::shared_lock guard(latch_);
  const auto found = sessions_.find(backend_id);
  const auto found_dormant = dormant_.find(backend_id);
  if (found != sessions_.end()) awake(*found->second);
  if (found_dormant != dormant_.end()) dormant(*found_dormant->second);
  return found != sessions_.end() || found_dormant != dormant_.end();
}

// A session may move from one map to the other between two batches, so it goes through both in step.
Result<std::vector<int32_t>> ActivityRegistry::all_ids() {
  const auto refusal = MemoryRefusal::forbidden();
  for (std::vector<int32_t> ids;;) {
    RETURN_IF_ERROR(io::preemption_point(sessions_in_a_batch));
    ids.reserve(std::bit_ceil(ids.size() + sessions_in_a_batch));
    const std::shared_lock guard(latch_);
    auto awake = sessions_.upper_bound(ids.empty() ? 0 : ids.back());
    auto dormant = dormant_.upper_bound(ids.empty() ? 0 : ids.back());
    for (int32_t count = 0; count < sessions_in_a_batch; ++count) {
      const bool has_awake = awake != sessions_.end();
      const bool has_dormant = dormant != dormant_.end();
      if (!has_awake && !has_dormant) return ids;
      ids.push_back(std::min(has_awake ? awake->first : INT32_MAX, has_dormant ? dormant->first : INT32_MAX));
      if (has_awake && awake->first == ids.back()) ++awake;
      if (has_dormant && dormant->first == ids.back()) ++dormant;
    }
  }
}

std::optional<ActivityReport> ActivityRegistry::report_of(int32_t backend_id) {
  std::optional<ActivityReport> report;
  visit_any(backend_id, [&](const auto& session) { report = session.report(); });
  return report;
}

std::vector<int32_t> ActivityRegistry::blockers_of(int32_t backend_id) {
  std::vector<int32_t> blockers;
  visit(backend_id, [&](const Activity& session) { blockers = session.blockers(); });
  return blockers;
}

void ActivityRegistry::add(DormantActivity& activity) {
  const std::lock_guard guard(latch_);
  CHECK(sessions_.contains(activity.backend_id()) &&
        dormant_.emplace(activity.backend_id(), &activity).second);
}

void ActivityRegistry::remove(const DormantActivity& activity) {
  const std::lock_guard guard(latch_);
  dormant_.erase(activity.backend_id());
}

void ActivityRegistry::add(Activity& activity) {
  const std::lock_guard guard(latch_);
  const bool is_new = sessions_.emplace(activity.backend_id(), &activity).second;
  CHECK(is_new && activity.backend_id() > 0);
}

void ActivityRegistry::remove(const Activity& activity) {
  const std::lock_guard guard(latch_);
  sessions_.erase(activity.backend_id());
}

}  // namespace spillway::sql
