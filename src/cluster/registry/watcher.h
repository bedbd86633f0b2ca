// Watcher keeps a database node's picture of etcd fresh, so that nobody else ever waits for etcd.
// It saves the roster to disk, and so a node that starts while etcd is down still finds the others.
// A task of its own does that, so the picture stays fresh while the disk hangs.
// Only tasks of the worker that made it may call it.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/registry/registry.h"
#include "io/log_throttle.h"
#include "io/tasks/signal.h"

namespace spillway::cluster {

class Watcher {
 public:
  // Fails if a later version has saved that roster.
  static Status check_format(io::Disk& disk, const std::string& roster_path);
  // Looks once before it returns.
  Watcher(io::Environment& environment, Registry& registry, std::string roster_path, ClusterId cluster);

  const Roster& roster() const { return roster_; }
  // None while etcd does not answer.
  const std::optional<Claim>& claim() const { return claim_; }
  // As etcd last had it.
  const log::Recollection& recorded() const { return recorded_; }

  // Has the claim name us, unless it names a newer epoch. Zero stops that.
  void advertise(const std::string& holder, Epoch epoch) { own_claim_ = {.holder = holder, .epoch = epoch}; }

  // Never suspends. It is saved soon. Fails as fenced if what this node or etcd remembers shows that log to be
  // a fork, and then keeps the proof instead (RL6).
  Status note_log(log::Membership keepers, const log::Lineage& lineage);
  // The same for what somebody else remembers, which is kept only if it is such a proof.
  Status check_against(const log::Recollection& known, const log::Membership& keepers,
                       const log::Lineage& lineage);
  // Never suspends. It is saved about once a second, if it is of the log that was noted.
  void note_durable(log::TimelinePoint point);
  log::Recollection recollection() const {
    return {.keepers = roster_.keepers, .durable = durable_, .overrides = roster_.overrides};
  }

  // Never suspends. They are saved with the next look.
  void note_intents(const std::map<std::string, Intent>& intents);
  void follow_orders(const std::map<std::string, Intent>& ordered) { roster_.follow_orders(ordered); }
  // Forgets this record, and does not put it back. Unlike a removal, that bars nobody (O6).
  void let_lapse(const std::string& name);
  // The records that etcd has under forgotten names. One counts once its node has been heard.
  const std::vector<NodeRecord>& doubted_records() const { return doubted_records_; }
  void note_return(const NodeRecord& node);
  // Saves it at once, or fails within seconds.
  Status note_removal(const std::string& name);

 private:
  void look();
  Status refresh_claim();
  Status refresh_roster();
  Status refresh_keepers();
  void save_soon();
  Status save_within(io::Duration patience);
  void keep_saving();
  Status post_notices();

  io::Environment& environment_;
  Registry& registry_;
  const std::string roster_path_;
  Roster roster_;
  Roster saved_roster_;
  log::TimelinePoint durable_;
  std::optional<log::TimelinePoint> noted_log_;  // Its history and its timeline. None beside a fork.
  io::Instant next_save_of_durable_;
  uint64_t saves_asked_for_ = 0;
  uint64_t saves_done_ = 0;
  Status last_save_;
  io::Signal saving_;
  io::LogThrottle complaints_{std::chrono::minutes(1)};
  std::map<std::string, Intent> posted_notices_;
  std::vector<NodeRecord> doubted_records_;
  log::Recollection recorded_;
  std::optional<Claim> claim_;
  Claim own_claim_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::cluster
