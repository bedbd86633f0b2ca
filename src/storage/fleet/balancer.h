// Balancer is the primary's part in spreading pages. It watches the page stores through the keepers,
// takes in new ones, writes each change of the placement to the log, and tells the page client.
//   B1. It starts from the placement as of the settled end of the log, so it goes on with whatever an
//       earlier primary began. Until it has that, the page client asks the keepers' nodes.
//   B2. A store joins by reporting to the keepers. Nothing is written before the first one does.
//   B3. A node that has left the log gets no more redo, and its copies are of no use. So a keeper is
//       replaced, or a learner sent away, only once its node holds no shard, or is lost and no shard needs
//       it.
//   B4. A store that is being removed is forgotten as soon as it has been drained. So is a former keeper. The
//       next node at that address inherits nothing. The reports of a removed directory count for nothing, so
//       it never joins again, and a successor's place that it takes counts as silent.
//   B5. While most holders of a shard are dead or cannot write, the checkpoint stands, and the log may be
//       full before one counts as lost. So the placements that replace it go to the log's spare room (M5).
// It is made and destroyed in a task. Any task may call it.
#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <span>

#include "log/writer/writer.h"
#include "storage/client/page_client.h"
#include "storage/fleet/planner.h"
#include "storage/fleet/roll.h"
#include "storage/fleet/tunnels.h"

namespace spillway::storage {

struct BalancerOptions {
  ClusterId cluster{};
  io::Duration interval = std::chrono::milliseconds(250);
  io::Duration away_after = std::chrono::seconds(2);
  // Long enough for a restart, because copying a store's pages again costs far more than waiting.
  io::Duration lost_after = std::chrono::seconds(60);
  // Long enough to have a machine mended. After that, few of its pages would be of use.
  io::Duration gone_after = std::chrono::hours(24);
  // Until bar_stores() is called. See DatabaseOptions, and journal/bugs/store-09-drain-outlived-its-store.md.
  bool bars_all_stores_at_first = false;
};

class Balancer {
 public:
  Balancer(io::Environment& environment, const BalancerOptions& options, log::Writer& writer,
           PageClient& pages);

  // Returns when the store holds no pages any more. After a timeout the move goes on. A store that
  // keeps no log is forgotten once it has been drained and stopped, or by the return if it is barred.
  Status drain(const io::Address& store, io::Deadline deadline);

  // Stops a drain. The store then gets its share of the pages again.
  void cancel_drain(const io::Address& store);
  // B4. It replaces the earlier list, and has the latest removals last.
  void bar_stores(std::vector<RemovedStore> stores);
  // The directory without a log that this primary has last known at that address, placed or not. Until the
  // deadline it waits for what the keepers have heard by now.
  std::optional<NodeId> store_id_at(const io::Address& address, io::Deadline deadline) const;
  // See Writer::replace_node, and B3.
  Status replace_keeper(const io::Address& leaving, const io::Address& joining, io::Deadline deadline);
  std::optional<ReplacementStatus> replacement() const;
  // Moves the pages back from the newcomer `joining`, and then has the writer send it away. A new
  // primary must be told again.
  void cancel_replacement(const io::Address& joining);

  bool knows_stores() const { return knows_stores_; }
  // Empty until it knows them, and until the pages are spread.
  std::vector<StoreStatus> stores() const;
  SharedPlacement placement() const;
  void report(MetricsVisitor& visitor) const;

 private:
  void run();
  void learn_keepers();
  void offer_tunnels();
  void steer_replacement();
  bool may_leave_log(const io::Address& node) const;
  bool counts(const StoreReport& report);
  bool may_join(const StoreReport& report) const;
  bool is_removed(const StoreReport& report) const;
  bool is_barred(const io::Address& store) const;
  bool is_drained(const io::Address& store) const;
  bool is_leaving(const Placement& placement, const StoreIdentity& store) const;
  void learn_placement();
  Status step();
  Result<Placement> first_placement() const;
  void admit_stores(Placement& placement) const;
  void list_removed(Placement& placement) const;
  void retire_stores(Placement& placement);
  io::Duration silence_of(const io::Address& store) const;
  Health health_of(const io::Address& store) const;
  std::vector<StoreState> states_of(const Placement& placement) const;
  void note_fitness(const Placement& placement, std::span<const StoreState> states);
  bool has_lost_a_holder() const;
  Status write(const Placement& placement);
  void adopt(SharedPlacement placement);
  void publish_status();
  Status begin_drain(const io::Address& store);

  const BalancerOptions options_;
  log::Writer& writer_;
  PageClient& pages_;
  Roll roll_;
  Tunnels tunnels_;
  const io::Instant started_at_ = io::now();
  std::vector<io::Address> keepers_;  // With the learner.
  std::optional<log::KeeperChange> change_;
  bool is_cancelling_change_ = false;
  // For each store that was up at the last plan: since when it has been unfit (N5), or nothing if it was fit.
  std::map<io::Address, std::optional<io::Instant>> unfit_since_;

  mutable Latch latch_;
  SharedPlacement placement_;  // Null until it has been learnt.
  std::vector<StoreStatus> stores_;
  std::optional<std::vector<RemovedStore>> barred_;
  std::map<io::Address, NodeId> store_ids_;
  std::atomic<io::Instant> store_ids_as_of_{};
  std::map<io::Address, NodeId> returned_ids_;  // The removed directory that has last reported at each.
  bool has_new_bars_ = false;  // A step that began before them may have let a store in that stores_ lacks.
  std::atomic<bool> knows_stores_ = false;
  std::atomic<size_t> learners_sound_shards_ = 0;
  std::map<io::Address, bool> drains_;  // Whether each store should be draining, by the last word on it.
  std::optional<io::Address> unwanted_learner_;

  io::TaskGroup task_;
};

}  // namespace spillway::storage
