// OverlayFolder moves the rows of overlays into their bases, in the background. Any task may call it.
//   OF1. Folding changes nothing that a reader sees, and may be repeated after a failure or a crash.
//   OF2. A fold holds no lock, so one that a full log has stopped holds up nobody (P4).
//   OF3. Whoever locks a row moves that row out of the overlays first. So a commit need not know about
//        overlays, and no two overlays hold the same key.
//   OF4. A fold never writes a row that has been moved since the fold read it. Example: the fold reads a
//        balance of 10 from the overlay; a payment moves the row and commits 7; the fold must not put 10
//        back. So a move notes its key, and the fold's group takes its place in the log only if none of
//        its keys was noted. A move that notes its key too late for that has not let its payment commit yet.
//   OF5. An overlay's leaves are never merged. Example: a transaction locks all of its million rows, in
//        order. Merged, the leaves would have one history of a million moves, and a build or a snapshot would
//        walk all of that whenever it came for a few rows as they were.
//   OF6. A damaged page may stop a fold for ever. The tree can still be dropped or truncated: that commit
//        withdraws the fold, and takes the overlay out of the catalog together with the base.
//   OF7. A row's entry is copied to the base only while the overlay has it, and nothing else edits it there
//        meanwhile. That is how a snapshot tells a copy from a change (txn/reads/folded_rows.h).
#pragma once

#include <memory>
#include <vector>

#include "base/metrics.h"
#include "txn/common/interrupt.h"
#include "txn/trees/catalog.h"
#include "txn/trees/tree_store.h"

namespace spillway::txn {

class OverlayFolder {
 public:
  OverlayFolder(io::Environment& environment, TreeStore& store) : store_(store), tasks_(environment) {}

  // Call it before the overlay's rows are unlocked. The fold settles the tree. It never suspends.
  void start(Overlay overlay);

  // Waits for the tree's present overlays to be folded. If storage is refusing that, it fails with the
  // reason, and the folds are tried again later.
  Status await(const Tree& tree, const Interrupt& interrupt);
  // That reason, if there is one now.
  Status obstacle(const Tree& tree) const;
  // As await(), but it does not mind folds that damage has stopped (OF6).
  Status await_before_replacing(const Tree& tree, const Interrupt& interrupt);
  // Ends those folds, and adds their overlays to `withdrawn`, also if it fails. The caller holds the tree
  // exclusively. For each it must call start() again, or else settle the tree and discard the overlay.
  Status withdraw(const Tree& tree, std::vector<RootId>& withdrawn);

  // OF3. The caller has locked the row. Returns the overlay that it was in, or no_root.
  Result<RootId> move_row(const Tree& tree, Bytes stored_key, const Interrupt& interrupt);

  void report(MetricsVisitor& visitor) const;

 private:
  class Fold;
  using Folds = std::vector<std::shared_ptr<Fold>>;

  Folds folds_of(const Tree& tree) const;

  TreeStore& store_;
  mutable Latch latch_;
  Folds folds_;
  Counter folded_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::txn
