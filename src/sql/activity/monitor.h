// ActivityMonitor looks at all sessions a few times a second, so that they need not look after themselves. It
// finds who blocks whom and logs that, and ends the statements of clients that have gone, and blockers that are silent or idle for too long. Any thread may call
// it.
//   AM1. A transaction is reported once it has kept others waiting for a second, and until that ends. The
//        waiters need not be the same all along: payments that give up after 100 ms and try again are stopped
//        too.
//   AM2. Its findings name no user and no statement, since they are served without a login. The log does.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "io/environment.h"
#include "io/tasks/task.h"
#include "sql/activity/client_prober.h"
#include "sql/activity/findings.h"
#include "sql/activity/registry.h"
#include "sql/activity/wait_graph.h"

namespace spillway::sql {

class Catalog;

class ActivityMonitor {
 public:
  static constexpr io::Duration interval = std::chrono::milliseconds(250);
  static constexpr io::Duration long_wait = std::chrono::seconds(1);

  ActivityMonitor(io::Environment& environment, ActivityRegistry& sessions, Catalog& catalog);

  LockFindings findings() const;
  // Of any session with a client, as far as its looks have shown.
  io::Instant last_work() const { return last_work_; }
  void report(MetricsVisitor& visitor) const;

 private:
  // One transaction's time at the head of a queue.
  struct Episode {
    std::optional<io::Instant> transaction_start;
    io::Instant began;
    io::Instant last_seen;
    WaitGraph::Root root;
    io::Duration log_after = long_wait;
  };

  void run();
  void look();
  WaitGraph sweep(LockFindings& findings, std::vector<int32_t>& lingering);
  void end_idle_blockers(std::span<const int32_t> blockers, io::Instant blocked_after);
  void add_abandoned_waits(WaitGraph& graph);
  void follow_episodes(const WaitGraph& graph);
  std::optional<io::Instant> transaction_start_of(int32_t backend_id);
  Blocker describe_episode(Episode& episode);
  std::string name_of(const LockTarget& target) const;

  ActivityRegistry& sessions_;
  Catalog& catalog_;
  std::map<int32_t, Episode> episodes_;
  SlowLog log_;  // Its own, so that slow statements cannot crowd out their cause.
  ClientProber prober_{sessions_, log_};
  io::Instant last_look_;
  std::atomic<io::Instant> last_work_ = io::now();
  Counter idle_blockers_;
  mutable std::mutex mutex_;
  LockFindings findings_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::sql
