#include "txn/engine/catalog_mirror.h"

#include <absl/cleanup/cleanup.h>

#include <span>

#include "btree/access/node.h"
#include "btree/structure/allocator.h"
#include "btree/structure/region_map.h"
#include "txn/common/stored_format.h"

namespace spillway::txn {

// The pool lives on, and may come to use these roots for other trees.
CatalogMirror::~CatalogMirror() {
  replayer_.remove_observer();
  for (const auto& [key, value] : entries_) {
    const CatalogEntry entry = *decode_entry({key, value});
    if (entry.is_overlay) engine_.pool().stop_guarding_tree(entry.root, /*lives_on=*/false);
  }
}

Status CatalogMirror::start(io::Deadline deadline) {
  engine_.forest().guard_tree(catalog_root);
  const Snapshots::Loan slot = engine_.snapshots().new_slot();
  const Lsn position = slot->pin(engine_.tail());
  const absl::Cleanup unpin = [&] { slot->unpin(); };

  const std::string after_notes = base_key(first_tree);
  btree::RangeReader reader = engine_.forest().range_reader();
  reader.start(catalog_root, {after_notes}, btree::Order::ascending, position);
  while (!reader.is_finished()) {
    ASSIGN_OR_RETURN(const std::span<const page::Entry> entries, reader.next(SIZE_MAX, deadline));
    for (const page::Entry& entry : entries) RETURN_IF_ERROR(add_entry(entry, position));
  }
  if (base_of_first_tree_ == no_root) return error(Code::corrupt, "the list of trees lacks the first tree");
  return replayer_.add_observer(*this, position);
}

Status CatalogMirror::observe(const page::Record& record) {
  if (btree::Allocator::is_own_page(record.page)) revoke_readers_of_doomed_trees(record);
  if ((record.root != catalog_root && record.root != base_of_first_tree_) || !page::holds_edits(record.kind))
    return {};
  Decoder edits(record.payload);
  while (const std::optional<page::Edit> edit = page::read_edit(edits)) {
    if (record.root != catalog_root) {
      note_change_of_first_tree(edit->key, record.lsn);
    } else if (edit->key >= base_key(first_tree)) {
      RETURN_IF_ERROR(edit_entry(*edit, record.lsn));
    }
  }
  return {};
}

Status CatalogMirror::edit_entry(const page::Edit& edit, Lsn lsn) {
  const page::EditShape shape = page::shape_of(edit.kind);
  const auto known = entries_.find(edit.key);
  std::string value = known == entries_.end() ? "" : known->second;
  if (shape.key_existed != (known != entries_.end()) || edit.offset > value.size())
    return error(Code::corrupt, "the record at {} does not fit the list of trees", lsn);
  if (shape.key_existed) {
    retire(*decode_entry({edit.key, value}), shape.key_remains, lsn);
    entries_.erase(known);
  }
  if (!shape.key_remains) return {};
  return add_entry({edit.key, value.replace(edit.offset, edit.before.size(), edit.after)}, lsn);
}

Status CatalogMirror::add_entry(const page::Entry& stored, Lsn lsn) {
  ASSIGN_OR_RETURN(const CatalogEntry entry, decode_entry(stored));
  TreeHandle tree = engine_.catalog().find(entry.tree);
  if (tree == nullptr) {
    tree = std::make_shared<Tree>(entry.tree, no_root);
    engine_.catalog().add(tree);
  }
  entries_.emplace(stored.key, stored.value);
  if (is_guarded(entry)) engine_.forest().guard_tree(entry.root);
  if (entry.tree == first_tree) note_change_of_first_tree({}, lsn);
  tree->unsettle();
  if (entry.is_overlay) return {};
  tree->set_base(entry.root);
  tree->settle(lsn);
  if (entry.tree == first_tree) base_of_first_tree_ = entry.root;
  return {};
}

void CatalogMirror::retire(const CatalogEntry& entry, bool is_replaced, Lsn lsn) {
  const bool is_dropped = !entry.is_overlay && !is_replaced;
  retired_[entry.root] = {lsn, is_dropped ? std::optional(entry.tree) : std::nullopt};
  if (is_guarded(entry)) engine_.pool().stop_guarding_tree(entry.root, /*lives_on=*/false);
  const TreeHandle tree = engine_.catalog().find(entry.tree);
  if (tree != nullptr && entry.is_overlay) tree->settle(lsn);
  if (tree != nullptr && is_dropped) tree->unsettle();  // CM2.
}

void CatalogMirror::revoke_readers_of_doomed_trees(const page::Record& record) {
  std::erase_if(retired_, [&](const auto& tree) {
    const auto& [root, retired] = tree;
    const PageId id = btree::page_of(root);
    if (record.page != btree::Allocator::map_of(btree::Allocator::region_of(id)) ||
        !btree::dooms_root(record, id))
      return false;
    engine_.snapshots().revoke_before(retired.unused_from);  // CM3.
    if (retired.dropped && engine_.catalog().find(*retired.dropped))
      engine_.catalog().remove(*retired.dropped);
    return true;
  });
}

// Any key but a row's stands for all rows.
void CatalogMirror::note_change_of_first_tree(Bytes stored_key, Lsn lsn) {
  if (stored_key.starts_with(row_prefix) && stored_key.size() > row_prefix.size()) {
    last_changes_[static_cast<uint8_t>(stored_key[row_prefix.size()])] = lsn;
  } else {
    for (std::atomic<Lsn>& last : last_changes_) last = lsn;
  }
  last_change_ = lsn;
}

bool CatalogMirror::is_guarded(const CatalogEntry& entry) const {
  return entry.is_overlay || engine_.catalog().is_guarded(entry.tree);
}

}  // namespace spillway::txn
