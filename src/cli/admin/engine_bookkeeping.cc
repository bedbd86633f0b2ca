#include "cli/admin/engine_bookkeeping.h"

#include <fmt/ranges.h>

#include "btree/access/node.h"
#include "btree/structure/allocator.h"
#include "page/apply.h"
#include "txn/trees/catalog.h"

namespace spillway::cli {
namespace {

using btree::Allocator;
using btree::Use;
using page::Page;
using storage::SavedPages;
using txn::CatalogEntry;

// Unless the first primary died while it planted that tree.
constexpr RootId usual_root_of_first_tree{raw(txn::catalog_root) + 1};

Result<std::vector<CatalogEntry>> read_list(SavedPages& pages) {
  return txn::read_saved_catalog([&](PageId id, Page& out) { return pages.read(id, out); });
}

Status visit_region_and_witnesses(PageId map, const std::set<PageId>& witnesses, SavedPages& pages,
                                  absl::FunctionRef<void(const Page&)> visit) {
  const auto page = std::make_unique<Page>();
  for (const PageId id : witnesses) {
    const Status read = pages.read(id, *page);
    if (read.is(Code::not_found)) continue;
    RETURN_IF_ERROR(read);
    visit(*page);
  }
  const PageId first{Allocator::region_of(map) * btree::pages_per_region};
  return pages.for_each_around(first, first + btree::pages_per_region, visit);
}

// EB1. A name may be stale, as those of a quarantined node are, so a page's own word comes first.
// Names thus matter only for pages that are no nodes. A primary makes no new such name, so a second look
// needs only the region and the `witnesses` who gave those names before.
Status format_map(PageId map, SavedPages& pages, std::optional<std::set<PageId>>& witnesses,
                  page::GroupBuilder& redo) {
  const auto is_mapped = [map](PageId id) { return Allocator::region_of(id) == Allocator::region_of(map); };
  std::map<PageId, Use> uses;
  std::set<PageId> others;                    // Named as a child, or a node of no tree.
  std::set<std::pair<PageId, PageId>> names;  // A child and its parent.
  const auto hear = [&](const Page& page) {
    if (page.kind() != page::Kind::node) return;
    if (is_mapped(page.id())) {
      if (page.root() == no_root) {
        others.insert(page.id());
      } else {
        uses[page.id()] = btree::page_of(page.root()) == page.id() ? Use::root : Use::part;
      }
    }
    for (size_t index = 0; page.level() > 0 && index < page.size(); ++index) {
      if (page.value(index).size() == sizeof(PageId) && is_mapped(btree::child_at(page, index)))
        names.emplace(btree::child_at(page, index), page.id());
    }
  };
  RETURN_IF_ERROR(witnesses ? visit_region_and_witnesses(map, *witnesses, pages, hear)
                            : pages.for_each(hear));
  witnesses.emplace();
  for (const auto& [child, parent] : names) {
    if (!uses.contains(child) && !is_mapped(parent)) witnesses->insert(parent);
    others.insert(child);
  }
  ASSIGN_OR_RETURN(const std::vector<CatalogEntry> entries, read_list(pages));
  for (const CatalogEntry& entry : entries) {
    if (is_mapped(btree::page_of(entry.root))) uses.emplace(btree::page_of(entry.root), Use::root);
  }
  if (is_mapped(Allocator::totals_page)) {
    uses[Allocator::totals_page] = Use::part;
    uses[btree::page_of(txn::catalog_root)] = Use::root;
  }
  for (const PageId id : others) uses.emplace(id, Use::part);
  uses[map] = Use::part;
  btree::format_region_map(map, {uses.begin(), uses.end()}, redo);
  return {};
}

// Returns the number of regions. Those beyond `known_regions` end where a map is missing.
Result<uint64_t> for_each_used_page(SavedPages& pages, uint64_t known_regions,
                                    absl::FunctionRef<void(PageId, Use)> visit) {
  const auto map = std::make_unique<Page>();
  for (uint64_t region = 0;; ++region) {
    const Status read = pages.read(Allocator::map_of(region), *map);
    if (read.is(Code::not_found) && region >= known_regions) return region;
    RETURN_IF_ERROR(read);
    if (map->is_quarantined())
      return error(Code::conflict, "release page {} first, which is a map of the allocator", map->id());
    RETURN_IF_ERROR(btree::check_region_map(*map));
    for (uint64_t index = 0; index < btree::pages_per_region; ++index) {
      const PageId id{region * btree::pages_per_region + index};
      if (const Use use = btree::use_in(*map, id); use != Use::free) visit(id, use);
    }
  }
}

// EB2.
Status format_totals(const Page& saved, SavedPages& pages, page::GroupBuilder& redo) {
  const Result<Allocator::Totals> old = Allocator::totals_in(saved);
  Allocator::Totals totals{};
  ASSIGN_OR_RETURN(totals.regions, for_each_used_page(pages, old.ok() ? old->regions : 1,
                                                      [&](PageId, Use) { ++totals.used_pages; }));
  Allocator::format_totals(totals, redo);
  return {};
}

// The page's own word, since a map that was rebuilt (EB1) may only repeat what the list says.
Result<bool> may_be_root(RootId root, SavedPages& pages) {
  const auto page = std::make_unique<Page>();
  const Status read = pages.read(btree::page_of(root), *page);
  if (read.is(Code::not_found)) return false;
  RETURN_IF_ERROR(read);
  return page->kind() == page::Kind::node && (page->root() == root || page->root() == no_root);
}

// Those that the next primary would destroy (D2 in txn/trees/tree_store.h). It fails as EB4 says.
Result<std::set<uint64_t>> find_unlisted_roots(PageId leaf, const std::vector<CatalogEntry>& entries,
                                               SavedPages& pages) {
  std::set<uint64_t> roots;
  RETURN_IF_ERROR(for_each_used_page(pages, 1, [&](PageId id, Use use) {
                    if (use == Use::root && id != btree::page_of(txn::catalog_root)) roots.insert(raw(id));
                  }).status());
  for (const CatalogEntry& entry : entries) {
    ASSIGN_OR_RETURN(const bool may_be, may_be_root(entry.root, pages));
    if (may_be && roots.erase(raw(entry.root)) == 1) continue;
    return error(Code::conflict,
                 "page {} belongs to the list of trees, which gives tree {} page {}. That is no root, or "
                 "that of another "
                 "tree, so two tables would share their rows. Nothing was changed. Restore the database",
                 leaf, raw(entry.tree), entry.root);
  }
  if (entries.empty() || entries.front().tree != first_tree) {
    return error(Code::conflict,
                 "page {} belongs to the list of trees, which has lost its first entry. Nothing was changed. "
                 "Restore the database",
                 leaf);
  }
  return roots;
}

}  // namespace

bool EngineBookkeeping::is_reserved(PageId id) const {
  return Allocator::is_own_page(id) || id == btree::page_of(txn::catalog_root) ||
         id == btree::page_of(usual_root_of_first_tree);
}

Result<bool> EngineBookkeeping::rebuild(const Page& saved, SavedPages& pages, storage::Rebuilt& out) const {
  if (!Allocator::is_own_page(saved.id())) return false;
  page::GroupBuilder redo;
  RETURN_IF_ERROR(saved.id() == Allocator::totals_page ? format_totals(saved, pages, redo)
                                                       : format_map(saved.id(), pages, out.witnesses, redo));
  RETURN_IF_ERROR(page::apply(page::RecordReader(redo.finish(), no_lsn).next().value(), out.page));
  return true;
}

// EB3.
Status EngineBookkeeping::check_leaf(PageId id, RootId root, SavedPages& pages) const {
  ASSIGN_OR_RETURN(const std::vector<CatalogEntry> entries, read_list(pages));
  if (root == txn::catalog_root) {
    ASSIGN_OR_RETURN(const std::set<uint64_t> unlisted, find_unlisted_roots(id, entries, pages));
    if (unlisted.empty()) {
      return ask_for_word(
          id,
          "the list of trees. That names every tree, but if it has missed DDL or a large commit, a table "
          "may show old rows or those of another");
    }
    return ask_for_word(
        id, fmt::format("the list of trees. That lacks the trees whose roots are pages {}, so they would be "
                        "destroyed, though they may hold committed rows",
                        fmt::join(unlisted, ", ")));
  }
  const auto entry = std::ranges::find(entries, root, &CatalogEntry::root);
  const bool lists_first_tree = !entries.empty() && entries.front().tree == first_tree;
  if (entry == entries.end() ? !lists_first_tree && root == usual_root_of_first_tree
                             : entry->tree == first_tree) {
    return ask_for_word(
        id,
        "the catalog. If it has missed a change, a table may have an old definition, a user old rights, "
        "or a sequence may give out numbers again");
  }
  if (entry != entries.end() && entry->is_overlay) {
    return ask_for_word(
        id,
        "a large commit that is still being finished. If it has missed a change, its rows may replace "
        "those of later commits. It needs no release if the table is dropped or truncated");
  }
  return {};
}

Status EngineBookkeeping::ask_for_word(PageId id, std::string_view risk) const {
  if (is_proof_waived_) return {};
  return error(
      Code::conflict,
      "page {} belongs to {}. Nothing was changed. Restore the database, or take the page as it is with "
      "--without-proof, and audit the data",
      id, risk);
}

}  // namespace spillway::cli
