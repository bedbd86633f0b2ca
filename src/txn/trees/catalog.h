// The catalog maps each Tree to its physical trees. It is itself the Forest's first tree, so a
// commit changes it atomically with the rows, and a snapshot sees it as it was. Any task may call it.
//   tree id              -> the root of its base
//   tree id, overlay root -> nothing
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <vector>

#include "btree/forest.h"
#include "txn/trees/tree.h"

namespace spillway::txn {

inline constexpr RootId catalog_root = btree::first_root;

std::string base_key(TreeId tree);
std::string overlay_key(TreeId tree, RootId overlay);
// The first key after all of the tree's entries.
std::string end_of_entries(TreeId tree);

// For a tool that reads the stores' pages: a position after the planting of the tree that now has this root.
// That is the version of the leaf that names it, or max_lsn if the catalog is damaged. It is no_lsn for the
// first two trees, whose roots no other has had, and for a tree that the catalog lacks, which is only going
// to be destroyed.
Result<Lsn> planted_by(RootId root, absl::FunctionRef<Status(PageId, page::Page&)> read_page);

struct CatalogEntry {
  TreeId tree;
  RootId root;
  bool is_overlay;

  auto operator<=>(const CatalogEntry&) const = default;
};

// For such a tool too: the entries that can be reached, also those of quarantined pages.
Result<std::vector<CatalogEntry>> read_saved_catalog(
    absl::FunctionRef<Status(PageId, page::Page&)> read_page);

// Rows of a committed transaction that are not all in the base yet. They hide the base's.
struct Overlay {
  TreeHandle tree;
  RootId root;
  std::optional<KeyFilter> keys = std::nullopt;  // Not always known: after a failover, for one.
};

// No two overlays hold the same key, since a writer first moves its row out of the old one (OF3).
struct Layout {
  RootId base = no_root;
  absl::InlinedVector<RootId, 2> overlays;
};

class Catalog {
 public:
  struct Recovered {
    std::vector<RootId> roots_in_use;
    std::vector<Overlay> overlays;  // Their trees are unsettled.
  };

  Catalog(btree::Forest& forest, Epoch epoch, bool guards_first_tree);

  // Reads the catalog, and makes first_tree if this is a new database.
  Result<Recovered> recover(io::Deadline deadline);

  // Fails as corrupt unless each entry has a root of its own in the allocator's maps.
  Status verify(io::Deadline deadline);

  // Null if there is no such tree.
  TreeHandle find(TreeId id) const;
  size_t size() const;
  // Whether its base is, as Forest::guard_tree() says. The catalog itself and all overlays always are.
  bool is_guarded(TreeId id) const { return guards_first_tree_ && id == first_tree; }

  // A tree that does not exist yet, and that nobody can find before add().
  TreeHandle new_tree();
  void add(const TreeHandle& tree);
  void remove(TreeId id);

  // The base is no_root if the tree did not exist then.
  Result<Layout> layout_at(const Tree& tree, Lsn position, io::Deadline deadline);

 private:
  btree::Forest& forest_;
  const bool guards_first_tree_;
  std::atomic<uint64_t> next_id_;
  mutable Latch latch_;
  absl::flat_hash_map<TreeId, TreeHandle> trees_;
};

}  // namespace spillway::txn
