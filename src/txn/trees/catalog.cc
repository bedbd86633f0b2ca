// The entries of the list of trees. A generation's top bit marks a confidential tree, whose pages go to no
// memory node. Trees from before 0.3.0 have generation zero.
//
//   Key                             Value
//   Tree id (8, big-endian)         The root (4) and the generation (8) of its base. Before 0.3.0, only the
//                                   root
//   Tree id, an overlay's root (4)  The overlay's generation (8). Before 0.3.0, nothing
//   Zero (8), f                     The list's format: 3, or 2 if no note has been written since 0.5.0
//   Zero, i                         In a restored cluster, the upper half of the latest tree ids (4)
//   Zero, x, ...                    A doubt (doubts.cc)
//   Zero, s                         done, once no page of generation zero is outside its tree
//   Zero, r                         The tree id and the key up to which the upgrade has compared tables and
//                                   indexes, or done
#include "txn/trees/catalog.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <memory>
#include <set>
#include <shared_mutex>

#include "base/check.h"
#include "base/codec.h"
#include "base/memory_account.h"
#include "base/preload.h"
#include "io/tasks/task.h"

namespace spillway::txn {
namespace {

constexpr Bytes present_format = "3";
constexpr Bytes format_without_doubts = "2";

// Trees come and go meanwhile, so it judges only entries that are there both before and after the listing.
Result<std::set<CatalogEntry>> find_entries_without_own_root(btree::Forest& forest, io::Deadline deadline) {
  ASSIGN_OR_RETURN(const std::vector<CatalogEntry> earlier, read_entries(forest, {}, max_lsn, deadline));
  ASSIGN_OR_RETURN(const std::vector<RootId> roots, forest.list_trees(deadline));
  ASSIGN_OR_RETURN(const std::vector<CatalogEntry> later, read_entries(forest, {}, max_lsn, deadline));
  const std::set<CatalogEntry> lasting(later.begin(), later.end());
  absl::flat_hash_set<RootId> unclaimed(roots.begin(), roots.end());
  std::set<CatalogEntry> found;
  for (const CatalogEntry& entry : earlier) {
    if (lasting.contains(entry) && unclaimed.erase(entry.root) == 0) found.insert(entry);
  }
  return found;
}

// Storage may have forged them.
Status check_entries(const std::vector<CatalogEntry>& entries) {
  absl::flat_hash_set<RootId> roots;
  for (const CatalogEntry& entry : entries) {
    if (!roots.insert(entry.root).second)
      return error(Code::corrupt, "the catalog names root {} twice", entry.root);
  }
  // The next ids must not wrap.
  if (entries.empty() || entries.front().tree != first_tree ||
      raw(entries.back().tree) > UINT64_MAX - UINT32_MAX) {
    return error(Code::corrupt, "the catalog lacks the first tree, or has one that cannot exist");
  }
  return {};
}

}  // namespace

std::string note_key(Note note) { return base_key(TreeId{}) + static_cast<char>(note); }
std::string base_key(TreeId tree) { return std::string(bytes_of(big_endian(raw(tree)))); }
std::string overlay_key(TreeId tree, RootId overlay) { return base_key(tree).append(bytes_of(overlay)); }
std::string end_of_entries(TreeId tree) { return base_key(TreeId{raw(tree) + 1}); }

Result<CatalogEntry> decode_entry(const page::Entry& entry) {
  Decoder key(entry.key);
  const TreeId tree{big_endian(key.get<uint64_t>())};
  const bool is_overlay = !key.at_end();
  Decoder value(entry.value);
  const auto named = (is_overlay ? key : value).get<RootId>();
  const auto generation = value.at_end() ? page::Generation{} : value.get<page::Generation>();
  if (!key.ok() || !key.at_end() || !value.ok() || !value.at_end() || named <= catalog_root) {
    return error(Code::corrupt, "bad catalog entry {}", to_hex(entry.key));
  }
  return CatalogEntry{tree, named, is_overlay, generation};
}

Result<std::vector<CatalogEntry>> read_entries(btree::Forest& forest, page::KeySpan keys, Lsn position,
                                               io::Deadline deadline) {
  constexpr size_t batch_entries = 256;
  std::vector<CatalogEntry> decoded;
  btree::RangeReader reader = forest.range_reader();
  const std::string after_notes = base_key(first_tree);
  reader.start(catalog_root, keys.intersection({after_notes}), btree::Order::ascending, position);
  while (!reader.is_finished()) {
    ASSIGN_OR_RETURN(const std::span<const page::Entry> entries, reader.next(batch_entries, deadline));
    for (const page::Entry& entry : entries) {
      ASSIGN_OR_RETURN(decoded.emplace_back(), decode_entry(entry));
    }
  }
  return decoded;
}

Catalog::Catalog(btree::Forest& forest, Epoch epoch, bool guards_first_tree)
    : forest_(forest),
      guards_first_tree_(guards_first_tree),
      next_id_((raw(epoch) << 32) + raw(first_tree) + 1) {}

Result<Catalog::Recovered> Catalog::recover(io::Deadline deadline) {
  // Or a forged entry could put any tree in the first one's place.
  forest_.guard_tree(catalog_root);
  ASSIGN_OR_RETURN(const std::string format, read_note(Note::format, deadline));
  if (!format.empty() && format != present_format && format != format_without_doubts)
    return error(Code::corrupt, "the list of trees has the format of a later version of Spillway");
  ASSIGN_OR_RETURN(std::vector<CatalogEntry> entries, read_entries(forest_, {}, max_lsn, deadline));
  if (entries.empty() && format.empty()) {
    ASSIGN_OR_RETURN(const RootId root, forest_.create_tree(deadline));
    const std::array keys{note_key(Note::format), note_key(Note::rows_compared), note_key(Note::strays_freed),
                          base_key(first_tree)};
    const std::string value = base_value(root);
    const std::array<btree::Mutation, 4> mutations{{{catalog_root, keys[0], present_format},
                                                    {catalog_root, keys[1], indexes_current},
                                                    {catalog_root, keys[2], upgrade_done},
                                                    {catalog_root, keys[3], value}}};
    RETURN_IF_ERROR(forest_.apply(mutations, deadline).status());
    entries.push_back({first_tree, root, false});
  }
  RETURN_IF_ERROR(check_entries(entries));
  ASSIGN_OR_RETURN(const std::string noted, read_note(Note::last_series, deadline));
  const uint32_t last_series =
      std::max<uint32_t>(raw(entries.back().tree) >> 32, Decoder(noted).get<uint32_t>());
  if (last_series == UINT32_MAX) return error(Code::corrupt, "the catalog has no tree ids left");
  if (last_series >= next_id_ >> 32) {
    series_key_ = note_key(Note::last_series);
    series_ = bytes_of(last_series + 1);
    next_id_ = uint64_t{last_series + 1} << 32;
  }

  Recovered recovered{.roots_in_use = {catalog_root}};
  for (const CatalogEntry& entry : entries) {
    recovered.roots_in_use.push_back(entry.root);
    if (entry.is_overlay || is_guarded(entry.tree)) forest_.guard_tree(entry.root);
    if (entry.tree == first_tree && guards_first_tree_)
      RETURN_IF_ERROR(forest_.withhold_tree(entry.root, deadline));
    if (!entry.is_overlay) {
      add(std::make_shared<Tree>(entry.tree, entry.root));
    } else if (TreeHandle tree = find(entry.tree)) {
      tree->unsettle();
      recovered.overlays.push_back({std::move(tree), entry.root});
    } else {
      return error(Code::corrupt, "the catalog has an overlay for the missing tree {}", raw(entry.tree));
    }
  }
  return recovered;
}

// A tree that is truncated again and again may get its old root back, and so seem never to have left it. That
// does not happen in every round.
Status verify_entries(btree::Forest& forest, io::Deadline deadline) {
  constexpr int rounds = 8;
  ASSIGN_OR_RETURN(std::set<CatalogEntry> suspects, find_entries_without_own_root(forest, deadline));
  for (int round = 1; round < rounds && !suspects.empty(); ++round) {
    ASSIGN_OR_RETURN(const std::set<CatalogEntry> again, find_entries_without_own_root(forest, deadline));
    std::erase_if(suspects, [&](const CatalogEntry& entry) { return !again.contains(entry); });
  }
  if (suspects.empty()) return {};
  return error(Code::corrupt,
               "the list of trees gives tree {} page {}, which is no root, or that of another tree",
               raw(suspects.begin()->tree), suspects.begin()->root);
}

Result<std::string> Catalog::read_note(Note note, io::Deadline deadline, Lsn position) {
  std::string text;
  RETURN_IF_ERROR(forest_.get(catalog_root, note_key(note), position, text, deadline).status());
  return text;
}

std::map<std::string, std::string> entries_of_note(Note note, Bytes text) {
  return {{note_key(Note::format), std::string(present_format)}, {note_key(note), std::string(text)}};
}

Status write_note(btree::Forest& forest, Note note, Bytes text, io::Deadline deadline) {
  return write_entry_of_notes(forest, note_key(note), text, deadline);
}

Status write_entry_of_notes(btree::Forest& forest, Bytes key, Bytes value, io::Deadline deadline) {
  const std::string format_key = note_key(Note::format);
  const std::array<btree::Mutation, 2> mutations{
      {{catalog_root, format_key, present_format}, {catalog_root, key, value}}};
  return forest.apply(mutations, deadline).status();
}

Status Catalog::write_note(Note note, Bytes text, io::Deadline deadline) {
  return txn::write_note(forest_, note, text, deadline);
}

std::string Catalog::base_value(RootId root) const {
  return std::string(bytes_of(root)) + overlay_value(root);
}
std::string Catalog::overlay_value(RootId root) const {
  return std::string(bytes_of(root == no_root ? page::Generation{} : forest_.generation_of(root)));
}

std::optional<btree::Mutation> Catalog::note_for_drops() const {
  if (series_key_.empty()) return std::nullopt;
  return btree::Mutation{catalog_root, series_key_, series_};
}

TreeHandle Catalog::find(TreeId id) const {
  const std::shared_lock guard(latch_);
  const auto found = trees_.find(id);
  return found == trees_.end() ? nullptr : found->second;
}

TreeHandle Catalog::find_for_worker(TreeId id) {
  WorkerCache& cache = worker_caches_[io::worker_index() % worker_caches_.size()];
  const std::lock_guard guard(cache.latch);
  if (const auto cached = cache.trees.find(id); cached != cache.trees.end()) {
    preload_shared(cached->second.get());
    return cached->second;
  }
  const TreeHandle tree = find(id);
  if (tree == nullptr) return nullptr;
  const ChargedTo nobody(nullptr);  // The cache outlives the client.
  return cache.trees[id] = TreeHandle(std::make_shared<TreeHandle>(tree), tree.get());
}

size_t Catalog::size() const {
  const std::shared_lock guard(latch_);
  return trees_.size();
}

TreeHandle Catalog::new_tree() { return std::make_shared<Tree>(TreeId{next_id_++}, no_root); }

void Catalog::add(const TreeHandle& tree) {
  const std::lock_guard guard(latch_);
  CHECK(trees_.emplace(tree->id(), tree).second);
}

void Catalog::remove(TreeId id) {
  {
    const std::lock_guard guard(latch_);
    CHECK(trees_.erase(id) == 1);
  }
  for (WorkerCache& cache : worker_caches_) {
    const std::lock_guard guard(cache.latch);
    cache.trees.erase(id);
  }
}

void Catalog::expect(TreeId id) {
  const std::lock_guard guard(latch_);
  if (id > first_tree && raw(id) < next_id_ && !trees_.contains(id))
    trees_.emplace(id, std::make_shared<Tree>(id, btree::lost_root));
}

Result<Layout> Catalog::layout_at(const Tree& tree, Lsn position, io::Deadline deadline) {
  if (const std::optional<RootId> root = tree.sole_root_at(position)) [[likely]] {
    return Layout{.base = *root};
  }
  ASSIGN_OR_RETURN(
      const std::vector<CatalogEntry> entries,
      read_entries(forest_, {base_key(tree.id()), end_of_entries(tree.id())}, position, deadline));
  Layout layout;
  for (const CatalogEntry& entry : entries) {
    if (entry.is_overlay) {
      layout.overlays.push_back(entry.root);
    } else {
      layout.base = entry.root;
    }
  }
  return layout;
}

}  // namespace spillway::txn
