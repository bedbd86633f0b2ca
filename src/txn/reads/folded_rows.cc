#include "txn/reads/folded_rows.h"

#include <string>

namespace spillway::txn {

// A writer takes the row out of the overlay before it changes it (OF3). So all is well if the overlay still
// had the row at its last edit. Values would prove nothing: the balance may have gone from 10 to 7 and back.
Result<bool> was_only_folded(PastRows& past_rows, ChangedKeys& changed_keys, TreeId tree, const Layout& then,
                             Lsn snapshot, Bytes stored_key, io::Deadline deadline) {
  std::string value;
  for (const RootId overlay : then.overlays) {
    ASSIGN_OR_RETURN(const btree::Lookup seen, past_rows.get(overlay, stored_key, snapshot, value, deadline));
    if (!seen.found) continue;

    ASSIGN_OR_RETURN(const Lsn last_edit,
                     changed_keys.last_change(then.base, stored_key, snapshot, deadline));
    // Once it has left the catalog, an overlay keeps its rows whatever becomes of them.
    ASSIGN_OR_RETURN(const Lsn left,
                     changed_keys.last_change(catalog_root, overlay_key(tree, overlay), snapshot, deadline));
    if (left != no_lsn && left <= last_edit) return false;
    // The only edit that a row of a committed overlay can have is its erasure.
    ASSIGN_OR_RETURN(const Lsn taken_out, changed_keys.last_change(overlay, stored_key, snapshot, deadline));
    return taken_out == no_lsn || taken_out > last_edit;
  }
  return false;
}

Status SeenFolds::find_layouts() {
  for (const TreeHold& hold : context_.locker().trees) {
    const Tree* const tree = hold.lock->tree() == TreeId{} ? nullptr : context_.find_tree(hold.lock->tree());
    if (tree == nullptr || tree->sole_root_at(snapshot_)) continue;
    ASSIGN_OR_RETURN(Layout then,
                     context_.engine().catalog().layout_at(*tree, snapshot_, context_.deadline()));
    if (!then.overlays.empty()) layouts_.emplace_back(tree->id(), std::move(then));
  }
  changed_keys_.emplace(context_.forest(), context_.engine().memory(), btree::Changes::all);
  past_rows_.emplace(context_.forest(), context_.engine().memory(), context_.engine().cache_space());
  return {};
}

Result<bool> SeenFolds::exist() {
  if (!changed_keys_) RETURN_IF_ERROR(find_layouts());
  return !layouts_.empty();
}

// If an overlay leaves the catalog because its tree is truncated, the entry of the base changes too.
Result<bool> SeenFolds::explain(RootId root, Bytes stored_key) {
  if (!changed_keys_) RETURN_IF_ERROR(find_layouts());
  for (const auto& [tree, then] : layouts_) {
    if (root == then.base) {
      return was_only_folded(past_rows_.value(), changed_keys_.value(), tree, then, snapshot_, stored_key,
                             context_.deadline());
    }
    for (const RootId overlay : then.overlays) {
      if (root == catalog_root && stored_key == overlay_key(tree, overlay))
        return left_.insert(overlay).second;
    }
  }
  return false;
}

}  // namespace spillway::txn
