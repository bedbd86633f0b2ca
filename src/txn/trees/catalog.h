// The catalog maps each Tree to its physical trees. It is itself the Forest's first tree, so a
// commit changes it atomically with the rows, and a snapshot sees it as it was. Any task may call it.
//   tree id               -> the root of its base, and that tree's generation
//   tree id, overlay root -> the overlay's generation
//   zero, a Note          -> what that says
// Versions before 0.3.0 wrote no generations and no notes. The manual calls this the list of trees.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <map>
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

struct CatalogEntry {
  TreeId tree;
  RootId root;
  bool is_overlay;
  page::Generation generation{};

  btree::TreeName name() const { return {root, generation}; }
  auto operator<=>(const CatalogEntry&) const = default;
};

Result<CatalogEntry> decode_entry(const page::Entry& entry);
// A tree's base comes before its overlays.
Result<std::vector<CatalogEntry>> read_entries(btree::Forest& forest, page::KeySpan keys, Lsn position,
                                               io::Deadline deadline);
// Fails as corrupt unless each entry has a root of its own in the allocator's maps.
Status verify_entries(btree::Forest& forest, io::Deadline deadline);

enum class Note : char {
  format = 'f',  // The others must sort after it.
  // How far the upgrade of an earlier version's database has come.
  rows_compared = 'r',     // It ends as `indexes_current`. See sql/catalog/index_withdrawal.h.
  last_series = 'i',       // See Catalog::note_for_drops().
  strays_freed = 's',      // It ends as `upgrade_done`.
  refusals = 'n',          // See txn/repair/refusals.h.
  unproven_release = 'u',  // It changes whenever a leaf is taken without proof (RL3 in txn/repair/release.h).
  // Where the log ended when the operator last took a leaf of that tree as it was. See txn/trees/doubts.h, whose
  // entries have the letter x.
  list_settled = 'l',
  first_tree_settled = 't',
};
std::string note_key(Note note);
// The entries of the list of trees that hold a note.
std::map<std::string, std::string> entries_of_note(Note note, Bytes text);
Status write_note(btree::Forest& forest, Note note, Bytes text, io::Deadline deadline);
Status write_entry_of_notes(btree::Forest& forest, Bytes key, Bytes value, io::Deadline deadline);
inline constexpr Bytes upgrade_done = "done";
inline constexpr Bytes indexes_current = "0.5.0";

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

  // Empty if it has never been written.
  Result<std::string> read_note(Note note, io::Deadline deadline, Lsn position = max_lsn);
  Status write_note(Note note, Bytes text, io::Deadline deadline);
  // The values of the entries for a tree that this primary has created.
  std::string base_value(RootId root) const;
  std::string overlay_value(RootId root) const;
  // The upper half of a tree's id is its series, which is the epoch of the primary that made it. But a cluster that was
  // restored counts its epochs from the beginning again. Then each primary takes the series after the last, and
  // this note must go with every drop, so that the next one knows of it.
  std::optional<btree::Mutation> note_for_drops() const;

  // Null if there is no such tree.
  TreeHandle find(TreeId id) const;
  // The same, but neither the search nor the handle's count of references writes to memory that other workers
  // use. Among hundreds of partitions, nearly every transaction comes here.
  TreeHandle find_for_worker(TreeId id);
  size_t size() const;
  // Whether its base is, as Forest::guard_tree() says. The catalog itself and all overlays always are.
  bool is_guarded(TreeId id) const { return guards_first_tree_ && id == first_tree; }

  // A tree that does not exist yet, and that nobody can find before add().
  TreeHandle new_tree();
  void add(const TreeHandle& tree);
  void remove(TreeId id);
  // If it lacks that tree, it pretends to have one that cannot be read, but can be dropped or replaced.
  void expect(TreeId id);

  // The base is no_root if the tree did not exist then.
  Result<Layout> layout_at(const Tree& tree, Lsn position, io::Deadline deadline);

 private:
  struct alignas(cache_line_bytes) WorkerCache {
    Latch latch;  // It is taken before the catalog's.
    absl::flat_hash_map<TreeId, TreeHandle> trees;
  };

  btree::Forest& forest_;
  const bool guards_first_tree_;
  std::atomic<uint64_t> next_id_;
  std::string series_key_;  // Empty while the series is the epoch.
  std::string series_;
  mutable Latch latch_;
  absl::flat_hash_map<TreeId, TreeHandle> trees_;
  std::array<WorkerCache, 64> worker_caches_;
};

}  // namespace spillway::txn
