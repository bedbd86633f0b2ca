// Balancer is the primary's part in spreading pages. It watches the page stores through the keepers,
// takes in new ones, writes each change of the placement to the log, and tells the page client.
//   B1. It starts from the placement as of the settled end of the log, so it goes on with whatever an
//       earlier primary began. Until it has that, the page client asks the keepers' nodes.
//   B2. A store joins by reporting to the keepers. Nothing is written before the first one does.
// It is made and destroyed in a task. Any task may call it.
#pragma once

#include <map>
#include <set>

#include "log/writer/writer.h"
#include "storage/client/page_client.h"
#include "storage/fleet/planner.h"
#include "storage/fleet/roll.h"

namespace spillway::storage {

struct BalancerOptions {
  ClusterId cluster{};
  io::Duration interval = std::chrono::milliseconds(250);
  io::Duration away_after = std::chrono::seconds(2);
  // Long enough for a restart, because copying a store's pages again costs far more than waiting.
  io::Duration lost_after = std::chrono::seconds(60);
};

class Balancer {
 public:
  Balancer(io::Environment& environment, const BalancerOptions& options, log::Writer& writer,
           PageClient& pages);

  // Returns when the store holds no pages any more. After a timeout the move goes on. A store that
  // keeps no log is forgotten once it has been drained and stopped.
  Status drain(const io::Address& store, io::Deadline deadline);

  // Empty until the pages are spread.
  std::vector<StoreStatus> stores() const;
  SharedPlacement placement() const;
  void report(MetricsVisitor& visitor) const;

 private:
  void run();
  void learn_placement();
  Status step();
  Result<Placement> first_placement(const std::vector<io::Address>& keepers) const;
  void admit_stores(Placement& placement, const std::vector<io::Address>& keepers) const;
  void retire_stores(Placement& placement, const std::vector<io::Address>& keepers);
  Health health_of(const io::Address& store) const;
  std::vector<StoreState> states_of(const Placement& placement) const;
  Status write(const Placement& placement);
  void adopt(SharedPlacement placement);
  void publish_status();
  Status begin_drain(const io::Address& store);

  const BalancerOptions options_;
  log::Writer& writer_;
  PageClient& pages_;
  Roll roll_;
  const io::Instant started_at_ = io::now();

  mutable Latch latch_;
  SharedPlacement placement_;  // Null until it has been learnt.
  std::vector<StoreStatus> stores_;
  std::set<io::Address> to_drain_;

  io::TaskGroup task_;
};

}  // namespace spillway::storage
