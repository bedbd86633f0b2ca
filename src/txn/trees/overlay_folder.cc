#include "txn/trees/overlay_folder.h"

#include "base/check.h"
#include "txn/trees/bulk_writer.h"

namespace spillway::txn {

Result<Lsn> OverlayFolder::fold(std::vector<Overlay>& overlays) {
  const Interrupt never;
  Lsn position = no_lsn;
  for (; !overlays.empty(); overlays.pop_back()) {
    const auto& [tree, root] = overlays.back();
    RETURN_IF_ERROR(BulkWriter(store_, tree->base(), Erasures::apply, never).copy_from(root));
    const std::string key = overlay_key(tree->id(), root);
    const btree::Mutation forget{catalog_root, key, std::nullopt};
    ASSIGN_OR_RETURN(position, store_.apply({&forget, 1}, io::no_deadline));
    tree->settle(position);
    store_.discard(root, position);
    folded_.add();
  }
  return position;
}

void OverlayFolder::fold_later(std::vector<Overlay> overlays, LockerLoan locker,
                               std::vector<TreeHandle> locked) {
  tasks_.spawn([this, overlays = std::move(overlays), locker = std::move(locker),
                locked = std::move(locked)]() mutable {
    // It gives up only when the database closes, and then nobody is left to want the locks.
    retry_until_done("finish a large commit", [&] { return fold(overlays).status(); }).ignore();
    locks_.release_since(*locker, {});
  });
}

void OverlayFolder::recover(std::vector<Overlay> overlays) {
  if (overlays.empty()) return;
  const Interrupt never;
  LockerLoan locker = locks_.new_locker();
  std::vector<TreeHandle> locked;
  for (const Overlay& overlay : overlays) {
    CHECK_OK(locks_.lock_tree(*locker, overlay.tree->lock(), TreeMode::all_rows, LockWait::no_wait, never));
    locked.push_back(overlay.tree);
  }
  fold_later(std::move(overlays), std::move(locker), std::move(locked));
}

void OverlayFolder::report(MetricsVisitor& visitor) const {
  visitor.counter("overlays_folded_total", "Large commits whose rows have been moved into place",
                  folded_.value());
  visitor.gauge("overlay_folds_in_background", "Large commits that are being finished in the background",
                static_cast<double>(tasks_.size()));
}

}  // namespace spillway::txn
