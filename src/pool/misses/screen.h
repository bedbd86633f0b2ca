// Screen looks at what a fetched copy says, where its checksum, id and version (R2) show only that nothing
// happened to it by accident. A node that has been taken over can make those fit. Any thread may call it.
//   S1. Every resident page is safe to search and to change, wherever it came from, and each child of an
//       inner node is a page that a tree can have.
//   S2. A memory node is believed about the entries of a leaf, and about nothing else. All pointers, the
//       allocator's maps, and each page's kind, tree, level and fences are as storage or this primary has had
//       them. So no copy leads a read, a write, a split, a merge or a drop to any page but itself.
//   S3. In a root, or in a guarded tree, it is not even believed about those. By S2 a copy cannot deny
//       that it is of such a tree.
//   S4. If the asker's own descent has shown that the parent gives the asked keys to this version of the
//       leaf, then a slice of that tree and version, within those keys, needs no second look at the parent.
// A leaf is compared with its parent, and any other page with its digest. What neither can prove is read from
// storage.
#pragma once

#include <cstdint>

#include "log/tail_view.h"
#include "memory/protocol.h"
#include "pool/local/digests.h"
#include "pool/local/directory.h"
#include "pool/misses/page_fetch.h"

namespace spillway::pool {

enum class Credit : uint8_t {
  believed,
  unproven,  // It may well be right, but that takes storage's word.
  refuted,
};

class Screen {
 public:
  // Pages that form no trees are only checked for their order.
  Screen(Directory& directory, const Digests& digests, const log::TailView& tail, bool holds_trees)
      : directory_(directory), digests_(digests), tail_(tail), holds_trees_(holds_trees) {}

  // A split or a merge changes a leaf together with its parent. So a descent speaks of the leaf's present
  // version only if that was made before the descent began. Otherwise this gives no_root.
  static RootId tree_proven_by(const Sighting& sighting, Lsn version) {
    return version < sighting.as_of ? sighting.root : no_root;
  }

  bool may_come_as_slice(PageId id, RootId sighted_in) const;

  // For a copy from anywhere (S1). One that fails is wrong.
  bool is_safe(const page::Page& copy) const;
  // For a copy from a memory node. It counts only if install() then finds the version right. The caller holds
  // no latch.
  Credit credit_of(const page::Page& copy, const memory::Operation& fetch) const;

 private:
  Credit ask_parent(const page::Page& leaf) const;

  Directory& directory_;
  const Digests& digests_;
  const log::TailView& tail_;
  const bool holds_trees_;
};

}  // namespace spillway::pool
