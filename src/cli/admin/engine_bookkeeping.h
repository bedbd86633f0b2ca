// What `release-page` knows of the pages that say what becomes of others (RF8 in storage/repair/refit.h).
//   EB1. A map is rebuilt from what the pages of its region say of themselves (RF1). A page is free in it
//   only if
//        it is no node, and neither a node nor the list of trees names it.
//   EB2. The totals are rebuilt from the maps, and never get fewer regions.
//   EB3. Nothing else repeats what a leaf of the list of trees, of the first tree or of an overlay says. So
//   no
//        release of one can be proved harmless, and each needs the operator's word.
//   EB4. Even that does not release a list in which a tree lacks a root of its own.
#pragma once

#include "storage/repair/refit.h"

namespace spillway::cli {

class EngineBookkeeping final : public storage::Bookkeeping {
 public:
  explicit EngineBookkeeping(bool is_proof_waived) : is_proof_waived_(is_proof_waived) {}

  bool is_reserved(PageId id) const override;
  Result<bool> rebuild(const page::Page& saved, storage::SavedPages& pages,
                       storage::Rebuilt& out) const override;
  Status check_leaf(PageId id, RootId root, storage::SavedPages& pages) const override;

 private:
  Status ask_for_word(PageId id, std::string_view risk) const;

  const bool is_proof_waived_;
};

}  // namespace spillway::cli
