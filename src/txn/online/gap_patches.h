// GapPatches lets a ChangeFeed scan a damaged tree. What can be saved of the gaps (btree/salvage.h) of its
// base, and of each overlay, is copied into a private tree, the patch. A scan reads that in place of the gap.
//   GP1. The damaged tree is not changed. So statements go on failing in its gaps, and work everywhere else.
//   GP2. If a key in a gap changes after all, the feed fails. That takes a sound copy of the quarantined
//        page, as on a memory node that was away when the gap was found.
//   GP3. A long row is left out if one of its chunks is missing or doubtful, or if the row is doubtful and
//        cannot vouch for its chunks. It might be a mix of two versions.
//   GP4. The keys in the record of doubts (txn/trees/doubts.h) are doubtful even where a cache serves them. They
//        are kept as statements read them now, or else become a gap that stays empty. A chunk among them makes
//        its row doubtful.
#pragma once

#include <string>
#include <vector>

#include "btree/salvage.h"
#include "spillway/online.h"
#include "txn/context/context.h"
#include "txn/reads/stack.h"

namespace spillway::txn {

class GapPatches {
 public:
  GapPatches(Context& context, Salvage& report) : context_(context), report_(report) {}
  GapPatches(const GapPatches&) = delete;
  GapPatches& operator=(const GapPatches&) = delete;
  ~GapPatches();

  // First these two, by the transaction's task. Then any task may call the others.
  Status find_gaps(TreeId tree);
  Status fill();

  Layout layout_for(Bytes stored_key, Layout layout) const;
  // The first key after the beginning of `keys` at which a gap begins or ends, or else their end.
  Bytes next_boundary(page::KeySpan keys) const;
  Status refuse_change(RootId root, Bytes stored_key) const;  // GP2.

  // As Stack::unpack(). False if the row is left out (GP3).
  using FindChunk = absl::FunctionRef<Result<Found>(Bytes stored_key, std::string& stored_value)>;
  Result<bool> gather_chunks(Bytes key, std::string& value, FindChunk find);

 private:
  struct Damage {
    btree::TreeName tree;
    std::vector<btree::KeyInterval> gaps;
    RootId patch = no_root;
  };

  void doubt_row_of_chunk(Bytes stored_key);
  Status fill(Damage& damage, bool were_strays_freed);
  void report(const btree::KeyInterval& loss);

  Context& context_;
  std::vector<Damage> damaged_;
  std::vector<btree::KeyInterval> doubts_;  // GP4.
  std::vector<btree::KeyInterval> losses_;  // The keys of gaps that have no sound leaf.
  Latch latch_;                             // For the unreadable rows of the report.
  Salvage& report_;
};

}  // namespace spillway::txn
