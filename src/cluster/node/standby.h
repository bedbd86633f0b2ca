// Standby is what a database node does while it does not lead: it finds the primary, has itself briefed, and
// keeps a txn::Follower going for the takeover and for its readers. Only tasks of the worker that made it may
// call it.
#pragma once

#include <memory>

#include "cluster/node/control.h"
#include "cluster/node/pool_bookmark.h"
#include "cluster/node/role.h"
#include "cluster/reads/read_port.h"
#include "cluster/registry/watcher.h"
#include "pgwire/login/stranded_callers.h"
#include "txn/api/follower.h"

namespace spillway::cluster {

class Standby {
 public:
  Standby(io::Environment& environment, const NodeSettings& node, const txn::FollowerOptions& options,
          Watcher& watcher, PoolBookmark& bookmark, const pgwire::StrandedCallers& callers,
          std::unique_ptr<ReadPort> read_port);  // It may be null.

  // Returns when it is cancelled. The follower goes on reading the log.
  void follow();
  // Only while follow() is not running. Null if there is none.
  txn::Follower* follower();
  // Before a takeover, so that they leave while the election goes on.
  void dismiss_readers();
  // For a node that has taken over.
  void reset();

  // As of the last briefing that had one. It may be null.
  const storage::SharedPlacement& placement() const { return placement_; }
  const io::Address& primary_address() const { return primary_.address; }  // Likewise of the last briefing.
  bool is_warm() const { return follower_ != nullptr && seen_.why_cold.empty(); }
  // Whether another standby should have the first turn at a takeover.
  bool is_colder_than_a_rival() const { return has_warm_rival_ && !is_warm(); }
  // None of these suspends.
  Condition condition() const;
  void describe(NodeStatus& status) const;
  void report(MetricsVisitor& visitor) const;

 private:
  std::string why_cold() const;
  Result<txn::Briefing> ask_any_node();
  Result<txn::Briefing> ask(const NodeRecord& node);
  void heed(txn::Briefing briefing);
  void begin(const txn::Briefing& briefing);
  void give_up(const Status& reason);

  io::Environment& environment_;
  const NodeSettings& node_;
  txn::FollowerOptions options_;
  Watcher& watcher_;
  PoolBookmark& bookmark_;
  const pgwire::StrandedCallers& callers_;

  const std::unique_ptr<ReadPort> read_port_;
  std::unique_ptr<txn::Follower> follower_;
  storage::SharedPlacement placement_;
  log::TimelinePoint briefed_durable_;
  log::TimelineId timeline_{};
  txn::FollowerStatus seen_;  // Just before the last question.
  NodeRecord primary_;        // The node that answered last.
  io::Instant briefed_at_ = io::now();
  io::Instant warm_at_ = io::now();  // Or when it became a standby.
  bool has_warm_rival_ = false;
  uint64_t starts_ = 0;
  uint64_t bad_records_ = 0;
};

}  // namespace spillway::cluster
