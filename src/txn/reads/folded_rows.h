// Tells the fold of a large commit that a snapshot has seen from a change that it has not.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "btree/forest.h"
#include "txn/context/context.h"
#include "txn/reads/changed_keys.h"
#include "txn/reads/past_rows.h"
#include "txn/trees/catalog.h"

namespace spillway::txn {

// For a key that has been edited in the base since the snapshot: whether that was only the arrival of what an
// overlay of `then`, the snapshot's layout, held for it. It is asked for each row of a bulk write, so all
// walks go through the two caches.
Result<bool> was_only_folded(PastRows& past_rows, ChangedKeys& changed_keys, TreeId tree, const Layout& then,
                             Lsn snapshot, Bytes stored_key, io::Deadline deadline);

// The same for any edit that the log shows, of the trees that a transaction has locked.
class SeenFolds {
 public:
  SeenFolds(Context& context, Lsn snapshot) : context_(context), snapshot_(snapshot) {}

  Result<bool> exist();
  // Whether they explain all edits of the key since the snapshot. It may have to fetch pages.
  Result<bool> explain(RootId root, Bytes stored_key);

 private:
  Status find_layouts();

  Context& context_;
  const Lsn snapshot_;
  std::vector<std::pair<TreeId, Layout>> layouts_;  // Those with overlays.
  std::set<RootId> left_;                    // A second edit of an overlay's entry would be another overlay.
  std::optional<ChangedKeys> changed_keys_;  // Once they have been found.
  std::optional<PastRows> past_rows_;
};

}  // namespace spillway::txn
