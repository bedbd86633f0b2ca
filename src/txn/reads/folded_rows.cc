#include "txn/reads/folded_rows.h"

#include <algorithm>
#include <string>

namespace spillway::txn {

// A writer takes the row out of the overlay before it changes it (OF3). So all is well if the overlay still
// had the row at its last edit. Values would prove nothing: the balance may have gone from 10 to 7 and back.
Result<bool> was_only_folded(btree::Forest& forest, Catalog& catalog, const Tree& tree, const Layout& then,
                             Lsn snapshot, Bytes stored_key, io::Deadline deadline) {
  std::string value;
  for (const RootId overlay : then.overlays) {
    ASSIGN_OR_RETURN(const btree::Lookup seen, forest.get(overlay, stored_key, snapshot, value, deadline));
    if (!seen.found) continue;

    Lsn last_edit = snapshot;
    const auto note = [&](const page::Edit& edit) {
      if (edit.key == stored_key) last_edit = std::max(last_edit, edit.lsn);
    };
    std::string lower(stored_key);
    std::string upper = lower + '\0';
    RETURN_IF_ERROR(
        forest.for_each_edit_near(then.base, stored_key, lower, upper, snapshot, note, deadline, nullptr)
            .status());

    // Once it has left the catalog, an overlay keeps its rows whatever becomes of them.
    ASSIGN_OR_RETURN(const Layout layout, catalog.layout_at(tree, last_edit, deadline));
    if (std::ranges::count(layout.overlays, overlay) == 0) return false;
    ASSIGN_OR_RETURN(const btree::Lookup kept, forest.get(overlay, stored_key, last_edit, value, deadline));
    return kept.found;
  }
  return false;
}

}  // namespace spillway::txn
