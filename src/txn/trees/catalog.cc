#include "txn/trees/catalog.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <memory>
#include <set>
#include <shared_mutex>

#include "base/check.h"
#include "base/codec.h"
#include "btree/access/node.h"

namespace spillway::txn {
namespace {

Result<CatalogEntry> decode(const page::Entry& entry) {
  Decoder key(entry.key);
  const TreeId tree{big_endian(key.get<uint64_t>())};
  const bool is_overlay = !key.at_end();
  Decoder root(is_overlay ? key.rest() : entry.value);
  const auto named = root.get<RootId>();
  if (!key.ok() || !root.ok() || !root.at_end() || named == no_root || named == catalog_root) {
    return error(Code::corrupt, "bad catalog entry {}", to_hex(entry.key));
  }
  return CatalogEntry{tree, named, is_overlay};
}

// A tree's base comes before its overlays.
Result<std::vector<CatalogEntry>> read_entries(btree::Forest& forest, page::KeySpan keys, Lsn position,
                                               io::Deadline deadline) {
  constexpr size_t batch_entries = 256;
  std::vector<CatalogEntry> decoded;
  btree::RangeReader reader = forest.range_reader();
  reader.start(catalog_root, keys, btree::Order::ascending, position);
  while (!reader.is_finished()) {
    ASSIGN_OR_RETURN(const std::span<const page::Entry> entries, reader.next(batch_entries, deadline));
    for (const page::Entry& entry : entries) {
      ASSIGN_OR_RETURN(decoded.emplace_back(), decode(entry));
    }
  }
  return decoded;
}

// planted_by(), as far as the part of the catalog below `parent` tells. That is null for its root.
Result<Lsn> look_for_root(RootId root, PageId id, const page::Page* parent,
                          absl::FunctionRef<Status(PageId, page::Page&)> read_page) {
  const auto node = std::make_unique<page::Page>();
  const Status read = read_page(id, *node);
  if (read.is(Code::not_found)) return max_lsn;
  RETURN_IF_ERROR(read);
  const bool fits = parent == nullptr ? btree::is_node(*node, catalog_root, node->level())
                                      : btree::is_child_of(*parent, *node);
  if (!fits || node->is_quarantined()) return max_lsn;
  Lsn latest = no_lsn;
  for (size_t index = 0; index < node->size(); ++index) {
    if (node->is_leaf()) {
      ASSIGN_OR_RETURN(const CatalogEntry entry, decode(node->entry(index)));
      const bool is_original = entry.tree == first_tree && raw(root) == raw(catalog_root) + 1;
      if (entry.root == root) return is_original ? no_lsn : node->lsn();
    } else {
      if (node->value(index).size() != sizeof(PageId)) return max_lsn;
      ASSIGN_OR_RETURN(const Lsn below,
                       look_for_root(root, btree::child_at(*node, index), node.get(), read_page));
      latest = std::max(latest, below);
    }
  }
  return latest;
}

// A node that has missed its own split still has its sibling's entries, so only those among `keys` count.
Status add_saved_entries(PageId id, int level_above, page::KeySpan keys,
                         absl::FunctionRef<Status(PageId, page::Page&)> read_page,
                         std::vector<CatalogEntry>& entries) {
  const auto node = std::make_unique<page::Page>();
  const Status read = read_page(id, *node);
  if (read.is(Code::not_found)) return {};
  RETURN_IF_ERROR(read);
  if (node->level() >= level_above || !btree::is_node(*node, catalog_root, node->level())) return {};
  for (size_t index = 0; index < node->size() && keys.is_below_upper(node->key(index)); ++index) {
    if (node->is_leaf()) {
      if (const Result<CatalogEntry> entry = decode(node->entry(index)); entry.ok())
        entries.push_back(*entry);
    } else if (node->value(index).size() == sizeof(PageId)) {
      const page::KeySpan below{node->key(index), index + 1 < node->size() ? node->key(index + 1) : Bytes()};
      RETURN_IF_ERROR(add_saved_entries(btree::child_at(*node, index), node->level(),
                                        keys.intersection(below), read_page, entries));
    }
  }
  return {};
}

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
  if (entries.front().tree != first_tree || raw(entries.back().tree) > UINT64_MAX - UINT32_MAX) {
    return error(Code::corrupt, "the catalog lacks the first tree, or has one that cannot exist");
  }
  return {};
}

}  // namespace

std::string base_key(TreeId tree) { return std::string(bytes_of(big_endian(raw(tree)))); }
std::string overlay_key(TreeId tree, RootId overlay) { return base_key(tree).append(bytes_of(overlay)); }
std::string end_of_entries(TreeId tree) { return base_key(TreeId{raw(tree) + 1}); }

Result<Lsn> planted_by(RootId root, absl::FunctionRef<Status(PageId, page::Page&)> read_page) {
  if (root == catalog_root) return no_lsn;
  return look_for_root(root, btree::page_of(catalog_root), nullptr, read_page);
}

Result<std::vector<CatalogEntry>> read_saved_catalog(
    absl::FunctionRef<Status(PageId, page::Page&)> read_page) {
  std::vector<CatalogEntry> entries;
  RETURN_IF_ERROR(add_saved_entries(btree::page_of(catalog_root), UINT8_MAX + 1, {}, read_page, entries));
  return entries;
}

// Each primary numbers its trees from its own epoch, so no counter needs to be stored.
Catalog::Catalog(btree::Forest& forest, Epoch epoch, bool guards_first_tree)
    : forest_(forest),
      guards_first_tree_(guards_first_tree),
      next_id_((raw(epoch) << 32) + raw(first_tree) + 1) {}

Result<Catalog::Recovered> Catalog::recover(io::Deadline deadline) {
  // Or a forged entry could put any tree in the first one's place.
  forest_.guard_tree(catalog_root);
  ASSIGN_OR_RETURN(std::vector<CatalogEntry> entries, read_entries(forest_, {}, max_lsn, deadline));
  if (entries.empty()) {
    ASSIGN_OR_RETURN(const RootId root, forest_.create_tree(deadline));
    const std::string key = base_key(first_tree);
    const btree::Mutation mutation{catalog_root, key, bytes_of(root)};
    RETURN_IF_ERROR(forest_.apply({&mutation, 1}, deadline).status());
    entries.push_back({first_tree, root, false});
  }
  RETURN_IF_ERROR(check_entries(entries));
  // A cluster that was restored from a backup counts its epochs from the beginning again.
  next_id_ = std::max(next_id_.load(), raw(entries.back().tree) + 1);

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
Status Catalog::verify(io::Deadline deadline) {
  constexpr int rounds = 8;
  ASSIGN_OR_RETURN(std::set<CatalogEntry> suspects, find_entries_without_own_root(forest_, deadline));
  for (int round = 1; round < rounds && !suspects.empty(); ++round) {
    ASSIGN_OR_RETURN(const std::set<CatalogEntry> again, find_entries_without_own_root(forest_, deadline));
    std::erase_if(suspects, [&](const CatalogEntry& entry) { return !again.contains(entry); });
  }
  if (suspects.empty()) return {};
  return error(Code::corrupt,
               "the list of trees gives tree {} page {}, which is no root, or that of another tree",
               raw(suspects.begin()->tree), suspects.begin()->root);
}

TreeHandle Catalog::find(TreeId id) const {
  const std::shared_lock guard(latch_);
  const auto found = trees_.find(id);
  return found == trees_.end() ? nullptr : found->second;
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
  const std::lock_guard guard(latch_);
  CHECK(trees_.erase(id) == 1);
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
