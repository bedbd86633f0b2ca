// Primary is what a database node has only while it leads: the open database, its SQL engine and the orders.
// Only tasks of the worker that made it may call it.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <bitset>
#include <functional>
#include <memory>
#include <string>

#include "base/readings.h"
#include "cluster/monitor/backlog.h"
#include "cluster/monitor/node_status.h"
#include "cluster/monitor/outlook.h"
#include "cluster/node/briefer.h"
#include "cluster/node/control.h"
#include "cluster/orders/order_book.h"
#include "cluster/witnesses/head_exchange.h"
#include "spillway/database.h"
#include "sql/session/engine.h"
#include "sql/subscriptions/supervisor.h"
#include "storage/settings/settings_coordinator.h"
#include "txn/api/follower.h"
#include "txn/common/limits.h"

namespace spillway::cluster {

// The log paces a bulk change now and then even while storage keeps up. That is trouble only if it touches
// many of the commits of some period, or shows in their latency.
bool is_throttling_felt(uint64_t throttled, const Histogram::Totals& commits);

// For the misses of one second, and the reads from storage among them. A scan or a refill may keep storage
// busy too, but then few transactions wait.
bool is_storage_saturated(const Histogram::Totals& miss_waits, const Histogram::Totals& storage_reads);

class Primary {
 public:
  static Result<std::unique_ptr<Primary>> open(io::Environment& environment, const DatabaseOptions& options,
                                               const txn::Limits& limits, uint64_t temporary_file_bytes,
                                               WitnessOptions witnesses, txn::Follower* follower,
                                               std::shared_ptr<memory::Segment> carried,
                                               io::Deadline deadline);

  Primary(io::Environment& environment, ClusterId cluster, std::unique_ptr<Database> database,
          std::unique_ptr<sql::Engine> engine, std::unique_ptr<HeadExchange> heads,
          std::unique_ptr<OrderBook> orders);

  Database& database() { return *database_; }
  sql::Engine& engine() { return *engine_; }
  HeadExchange& heads() { return *heads_; }
  OrderBook& orders() { return *orders_; }
  Briefer& briefer() { return briefer_; }

  // Fails if the primary is destroyed first.
  Result<std::string> carry_out(const ControlRequest& request);
  // The primary outlives the job, which is cancelled if it is destroyed meanwhile.
  void run_while_leading(absl::FunctionRef<void()> job);

  NodeStatus status() const;
  void report(MetricsVisitor& visitor) const;

 private:
  Result<std::string> execute(const ControlRequest& request);
  Result<std::string> configure(const ControlRequest& request);
  std::string trouble(Readings& readings) const;
  void sample_commits();

  io::Environment& environment_;
  const std::unique_ptr<Database> database_;
  const std::unique_ptr<sql::Engine> engine_;
  const sql::SubscriptionSupervisor subscriptions_{*engine_};
  const std::unique_ptr<HeadExchange> heads_;
  const std::unique_ptr<OrderBook> orders_;
  storage::SettingsCoordinator settings_;
  Briefer briefer_{environment_, *database_, *orders_};
  io::Duration recent_commit_p99_{};
  std::array<uint64_t, 4> recent_log_ends_{};              // One for each second, the oldest first.
  std::array<uint64_t, 5> recent_rounds_without_lease_{};  // Likewise.
  io::Instant refusing_until_;
  io::Instant throttling_until_;
  io::Instant damaged_until_;
  std::bitset<8> recent_saturation_;  // A bit for each second.
  GrowthMeter growth_;
  BacklogMeter backlog_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::cluster
