// OverlayFolder moves the rows of overlays into their bases. Any task may call it.
//   O1. Folding changes nothing that a reader sees, and may be repeated after a failure or a crash.
//   O2. An overlay's keys stay locked until it is gone. So writers need not know about overlays.
#pragma once

#include <vector>

#include "base/metrics.h"
#include "txn/locks/lock_manager.h"
#include "txn/trees/catalog.h"
#include "txn/trees/tree_store.h"

namespace spillway::txn {

class OverlayFolder {
 public:
  OverlayFolder(io::Environment& environment, TreeStore& store, LockManager& locks)
      : store_(store), locks_(locks), tasks_(environment) {}

  // Takes those that it has folded out of `overlays`. Returns the position after the last.
  Result<Lsn> fold(std::vector<Overlay>& overlays);

  // Takes over from a committer that could not finish. `locked` keeps the locker's trees alive.
  void fold_later(std::vector<Overlay> overlays, LockerLoan locker, std::vector<TreeHandle> locked);

  // For those that the last primary left. Until one is folded, its tree can be read but not written.
  void recover(std::vector<Overlay> overlays);

  void report(MetricsVisitor& visitor) const;

 private:
  TreeStore& store_;
  LockManager& locks_;
  Counter folded_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::txn
