// Merger joins sparse nodes with their neighbours, in the background, so that no commit waits for
// it. It is only housekeeping: a suggestion may be dropped, and a crash forgets them all.
#pragma once

#include "btree/structure/suggestions.h"
#include "btree/structure/workshop.h"

namespace spillway::btree {

class Merger {
 public:
  Merger(io::Environment& environment, Workshop& workshop);

  static bool is_sparse(const page::Page& node);

  // For a leaf in which mutations from `first` on have made something smaller.
  void suggest_if_sparse(const page::Page& leaf, const Mutation& first) {
    if (!first.keeps_leaf && is_sparse(leaf)) suggest(first.root, first.key);
  }

  // The leaf of `key` has become sparse. Never suspends.
  void suggest(RootId root, Bytes key) { suggestions_.add({root, std::string(key)}); }

  // When this returns, it has left the tree and will not come back.
  Status forget(RootId root, io::Deadline deadline) { return suggestions_.forget(root, deadline); }

  uint64_t merges() const { return merges_.value(); }

 private:
  struct Siblings {
    PageId parent;
    PageId left;
    PageId right;
  };

  void follow(const Suggestion& suggestion, io::Deadline deadline);
  void keep_pace();
  Status merge_upward(const Suggestion& suggestion, io::Deadline deadline);
  Result<bool> merge_with_a_sibling(const Destination& node, io::Deadline deadline);
  Result<bool> merge(const Destination& node, const Siblings& siblings, io::Deadline deadline);
  Result<bool> pull_only_child_up(RootId root, io::Deadline deadline);

  Workshop& workshop_;
  Counter merges_;
  size_t unpaced_bytes_ = 0;
  Suggestions suggestions_;
};

}  // namespace spillway::btree
