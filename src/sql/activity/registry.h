// ActivityRegistry knows every session of an Engine, and keeps what they have in common: the statistics of
// their statements, and the slow log. Any task may call it.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "base/latch.h"
#include "base/metrics.h"
#include "sql/activity/absent_sessions.h"
#include "sql/activity/activity.h"
#include "sql/activity/slow_log.h"
#include "sql/activity/statement_statistics.h"
#include "sql/activity/stops.h"

namespace spillway::sql {

class ActivityRegistry {
 public:
  // It runs under a latch that keeps the session alive, so it must be brief, and must not suspend or throw.
  using Visitor = absl::FunctionRef<void(Activity&)>;

  explicit ActivityRegistry(size_t workers) : statements_(workers) {}

  StatementStatistics& statements() { return statements_; }
  SlowLog& slow_log() { return slow_log_; }
  Stops& stops() { return stops_; }
  AbsentSessions& absent() { return absent_; }

  // False if there is no such session.
  bool visit(int32_t backend_id, Visitor visitor);
  // In the order of their ids. Sessions may come and go meanwhile. It passes preemption points.
  Status for_each(Visitor visitor);
  // These two include the absent sessions that can still come back.
  Result<std::vector<int32_t>> all_ids();
  std::optional<ActivityReport> report_of(int32_t backend_id);
  // Empty if it is not waiting, or there is no such session.
  std::vector<int32_t> blockers_of(int32_t backend_id);

  spillway::Counter records;  // Requests that have run as such (pgwire/queries/pipeline_runner.h).
  spillway::Counter record_batches;

 private:
  friend class Activity;

  void add(Activity& activity);
  void remove(const Activity& activity);

  StatementStatistics statements_;
  SlowLog slow_log_;
  Stops stops_;
  AbsentSessions absent_;
  Latch latch_;
  std::map<int32_t, Activity*> sessions_;
};

}  // namespace spillway::sql
