#include "sql/activity/absent_sessions.h"

#include <mutex>

#include "base/memory_account.h"
#include "sql/types/utf8.h"

namespace spillway::sql {

void AbsentSessions::add(const Activity& activity, txn::TrunkName trunk, io::Instant listed_until) {
  constexpr size_t most_query_bytes = 255;
  const ChargedTo nobody(nullptr);
  const auto refusal = MemoryRefusal::forbidden();
  ActivityReport report = activity.report();
  std::string(clip_text(report.query, most_query_bytes)).swap(report.query);
  report.state = ActivityState::idle;
  report.wait = WaitEvent::gateway;
  report.transaction_start.reset();
  report.state_change = io::wall_time();
  report.locks = {};
  Session session{std::move(report), activity.peer()->request_under_way(), trunk, listed_until};
  const std::lock_guard guard(latch_);
  if (sessions_.size() < max_sessions) sessions_.insert_or_assign(activity.backend_id(), std::move(session));
}

void AbsentSessions::remove(int32_t backend_id) {
  const std::lock_guard guard(latch_);
  sessions_.erase(backend_id);
}

void AbsentSessions::list_until(txn::TrunkName trunk, io::Instant end) {
  const std::lock_guard guard(latch_);
  for (auto& [id, session] : sessions_) {
    if (session.trunk == trunk) session.listed_until = end;
  }
}

void AbsentSessions::expire() {
  const io::Instant now = io::now();
  const std::lock_guard guard(latch_);
  std::erase_if(sessions_, [&](const auto& entry) { return entry.second.listed_until <= now; });
}

std::optional<AbsentSessions::Session> AbsentSessions::find(int32_t backend_id) const {
  const auto refusal = MemoryRefusal::forbidden();
  const std::lock_guard guard(latch_);
  const auto found = sessions_.find(backend_id);
  return found == sessions_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<int32_t> AbsentSessions::ids() const {
  const auto refusal = MemoryRefusal::forbidden();
  std::vector<int32_t> ids;
  const std::lock_guard guard(latch_);
  for (const auto& [id, session] : sessions_) ids.push_back(id);
  return ids;
}

}  // namespace spillway::sql
