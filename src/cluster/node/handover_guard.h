// HandoverGuard replaces a primary that lives, and so keeps its lease, but serves far worse than a standby
// would (N2, N14). HandoverPolicy has the rule. It runs on every database node. Any thread may call it.
//   HG1. No step waits behind a client's work, so the time does not depend on the load. It decides on the
//        reserved worker.
//   HG2. The primary does not step down first: the successor fences it, as in a failover. So it goes on
//        serving if the successor cannot win after all.
//   HG3. A primary that crawls stands trial again in the same second as the standby. On a busy machine or host
//        that both share, one second can be several times as good as the one before.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/latch.h"
#include "cluster/election/handover_policy.h"
#include "cluster/election/loss_meter.h"
#include "cluster/election/processor_watch.h"
#include "cluster/node/control.h"
#include "cluster/registry/node_record.h"
#include "io/tasks/sync.h"

namespace spillway::cluster {

// The part of a Condition that tells of the memory nodes.
Condition condition_of_pool(const std::vector<memory::MemberStatus>& nodes, uint64_t pages_to_refill);

class HandoverGuard {
 public:
  HandoverGuard(io::Environment& environment, const NodeRecord& self, ClusterId cluster,
                std::function<double()> simulated_share);

  // For a primary, several times a second. The guard adds the processor and the links to the condition. The
  // standbys are in order of preference.
  void note_leading(const Condition& condition, std::vector<NodeRecord> standbys);
  void note_standing_by();
  // For a node that has taken over at that request.
  void note_appointment(const ControlRequest& request);
  // A standby's answer to ControlKind::trial.
  std::string stand_trial(Condition own, const Condition& primary);

  // Each is the rest of a sentence about this node, or empty.
  std::string crawl() const { return processor_.trouble(); }
  std::string trouble() const;
  // Why this node was given the lead, if a guard did that.
  std::string last_handover() const;
  void report(MetricsVisitor& visitor) const;

 private:
  struct Term {
    uint64_t number;
    HandoverPolicy policy;
    Condition condition;
    std::vector<NodeRecord> standbys;
    std::string reason_to_leave;  // While the policy has it hold on.
    std::string appointment;
  };
  struct Challenge {
    Grounds grounds;
    std::string reason;
  };

  void watch_processor();
  void watch_the_rest();
  void add_links(Condition& condition) const;
  void hold_round(ProcessorShares processor);
  std::optional<Challenge> find_challenger(const Condition& own, std::vector<NodeRecord> standbys);
  // If this node crawls, `own` gets the outcome of its own trial (HG3).
  Result<Condition> ask_for_trial(const NodeRecord& standby, Condition& own);
  Result<std::string> ask(const NodeRecord& standby, ControlRequest request, io::Duration limit);

  io::Environment& environment_;
  const std::string name_;
  const ClusterId cluster_;
  ProcessorWatch processor_;

  // Only for its own tasks.
  io::Mutex round_;
  bool crawls_ = false;
  NodeRecord challenger_;  // The standby that last outdid this node.

  mutable Latch latch_;  // For the rest.
  LossMeter losses_;
  std::optional<Term> term_;
  uint64_t terms_ = 0;
  uint64_t handovers_ = 0;
  ProcessorShares last_trial_;
  io::Instant trial_counts_until_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::cluster
