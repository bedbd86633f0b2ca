#include "txn/repair/release.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <mutex>

#include "btree/access/node.h"
#include "btree/rebuild.h"
#include "btree/salvage.h"
#include "btree/structure/strays.h"

namespace spillway::txn {
namespace {

using btree::Allocator;
using Contents = std::map<std::string, std::string>;
using enum Release::Outcome;

// Unbounded: the work grows with the database. Each read and write fails by itself if storage is away.
constexpr io::Deadline unhurried = io::no_deadline;
constexpr io::Duration patience_with_snapshots = std::chrono::seconds(5);
constexpr io::Duration patience_with_log = std::chrono::seconds(30);

Status not_quarantined(PageId id) { return error(Code::not_found, "page {} is not quarantined", id); }

Status await_log(btree::Forest& forest) {
  log::Tail& tail = forest.workshop().tail;
  return tail.wait_durable(tail.end(), io::after(patience_with_log));
}

Result<btree::Strays> find_strays(btree::Forest& forest, PageId sought) {
  const std::lock_guard trees_stay(forest.workshop().destruction);
  return btree::find_strays(forest.workshop(), unhurried, sought);
}

// Returns how many are left. If a map had lost a root, all other pages of that tree would look like strays.
Result<size_t> free_strays(btree::Forest& forest) {
  RETURN_IF_ERROR(verify_entries(forest, unhurried));
  const std::lock_guard trees_stay(forest.workshop().destruction);
  return btree::free_strays(forest.workshop(), no_root, unhurried);
}

Status rebuild_allocator_page(btree::Forest& forest, PageId id, std::span<const CatalogEntry> entries) {
  btree::Workshop& workshop = forest.workshop();
  if (Status rewritten = btree::rewrite_sound_copy(workshop, id, unhurried); !rewritten.is(Code::corrupt))
    return rewritten;
  std::vector<RootId> roots{catalog_root};
  for (const CatalogEntry& entry : entries) roots.push_back(entry.root);
  if (id != Allocator::totals_page) RETURN_IF_ERROR(btree::rebuild_map(workshop, id, roots, unhurried));
  return workshop.allocator.rebuild_totals(unhurried);
}

Result<Release> once_durable(btree::Forest& forest, const Status& written, Release::Outcome outcome) {
  RETURN_IF_ERROR(written);
  RETURN_IF_ERROR(await_log(forest));
  return Release{outcome};
}

// The list of trees and the first tree fit in memory.
struct Salvaged {
  Contents contents;
  bool is_doubtful = false;
};

Result<Salvaged> salvage(btree::Forest& forest, btree::TreeName tree, bool has_maps = true) {
  Salvaged found;
  const auto take = [&found](std::span<const page::Entry> entries) {
    for (const page::Entry& entry : entries) found.contents.emplace(entry.key, entry.value);
    return Status();
  };
  // No other tree has ever had one of the first two roots.
  const bool is_name_unique =
      tree.generation != page::Generation{} || raw(tree.root) <= raw(catalog_root) + 1;
  const btree::SalvageRules rules{.adopts_strays = is_name_unique && has_maps};
  ASSIGN_OR_RETURN(const auto gaps, btree::read_around_gaps(forest.workshop(), tree.root, take, unhurried));
  ASSIGN_OR_RETURN(const auto losses,
                   btree::salvage_gaps(forest.workshop(), tree, gaps, rules, take, unhurried));
  found.is_doubtful = !losses.empty();
  return found;
}

Result<std::vector<CatalogEntry>> entries_of(const Contents& list) {
  std::vector<CatalogEntry> entries;
  for (auto entry = list.lower_bound(base_key(first_tree)); entry != list.end(); ++entry) {
    ASSIGN_OR_RETURN(entries.emplace_back(), decode_entry({entry->first, entry->second}));
  }
  return entries;
}

Status refusal(PageId id, std::string_view risk, bool may_be_waived) {
  return error(Code::invalid_argument, "page {} belongs to {}. Nothing was changed. Restore the database{}",
               id, risk,
               may_be_waived ? ", or take the page as it is with --without-proof, and audit the data" : "");
}

// RL3. Returns the risk of taking the list as it is. It goes by the word of each root, since a map that has
// been rebuilt may only repeat the list.
Result<std::string> judge_list(btree::Forest& forest, PageId id, std::span<const CatalogEntry> entries) {
  if (entries.empty() || entries.front().tree != first_tree)
    return refusal(id, "the list of trees, which has lost its first entry", false);
  ASSIGN_OR_RETURN(std::vector<RootId> unlisted, forest.list_trees(unhurried));
  std::erase(unlisted, catalog_root);
  const auto root = std::make_unique<page::Page>();
  for (const CatalogEntry& entry : entries) {
    const Status read =
        btree::read_best_copy(forest.workshop(), btree::page_of(entry.root), *root, unhurried);
    if (!read.is(Code::not_found)) RETURN_IF_ERROR(read);
    const bool may_be_it =
        read.ok() && (entry.name().is_borne_by(*root) || (root->is_quarantined() && root->root() == no_root));
    if (may_be_it && std::erase(unlisted, entry.root) == 1) continue;
    return refusal(id,
                   fmt::format("the list of trees, which gives tree {} page {}. That is no root, or that of "
                               "another tree, so two tables would share their rows",
                               raw(entry.tree), entry.root),
                   false);
  }
  if (unlisted.empty())
    return "the list of trees. That names every tree, but if it has missed DDL or a large commit, a table "
           "may show old rows";
  return fmt::format(
      "the list of trees. That lacks the trees whose roots are pages {}, so they would be destroyed, though "
      "they may hold committed rows",
      fmt::join(unlisted, ", "));
}

// Copies that were made from the database, as through the change feed, may have what it is about to lose.
Status note_unproven_release(btree::Forest& forest, btree::TreeName tree, Contents& contents) {
  const std::string mark = fmt::to_string(raw(forest.workshop().tail.end()));
  const bool is_list = tree.root == catalog_root;
  for (const Note note : {Note::unproven_release, note_that_settles(is_list ? list_of_trees : first_tree)}) {
    if (!is_list) {
      RETURN_IF_ERROR(write_note(forest, note, mark, unhurried));
      continue;
    }
    for (const auto& [key, value] : entries_of_note(note, mark)) contents[key] = value;
  }
  return {};
}

Status refusal_of_cached_leaf(PageId id) {
  return refusal(
      id,
      "the catalog or the list of trees. That can still be read, but the primary's memory may have "
      "damaged a definition, a user's rights or a sequence there",
      true);
}

Result<Release> take_as_it_is(btree::Forest& forest, TreeId tree) {
  const std::string mark = fmt::to_string(raw(forest.workshop().tail.end()));
  return once_durable(forest, write_note(forest, note_that_settles(tree), mark, unhurried), taken_as_it_is);
}

// For a quarantined page of the list of trees or of the first tree.
Result<Release> release_from_cache(btree::Forest& forest, TreeId tree, PageId id, bool is_proof_waived) {
  const auto page = std::make_unique<page::Page>();
  RETURN_IF_ERROR(btree::read_best_copy(forest.workshop(), id, *page, unhurried));
  if (page->is_quarantined()) return Release{needs_no_engine};
  if (page->is_leaf() && !is_proof_waived) return refusal_of_cached_leaf(id);
  const Status rewritten = btree::rewrite_sound_copy(forest.workshop(), id, unhurried);
  if (rewritten.is(Code::corrupt)) return Release{needs_no_engine};
  if (rewritten.ok() && page->is_leaf()) return take_as_it_is(forest, tree);
  return once_durable(forest, rewritten, rebuilt);
}

// RL4. Nothing if the record does not have that page.
Result<std::optional<Release>> release_by_record(Engine& engine, PageId id, bool is_proof_waived) {
  RETURN_IF_ERROR(engine.doubts().collect(page::StoreChoice::all, io::after(patience_with_log)));
  ASSIGN_OR_RETURN(const std::vector<RecordedDoubt> doubts,
                   engine.doubts().list(io::after(patience_with_log)));
  const auto doubt = std::ranges::find(doubts, id, &RecordedDoubt::page);
  if (doubt == doubts.end()) return std::optional<Release>();
  if (doubt->tree > first_tree) return std::optional(Release{needs_new_tree, doubt->tree});
  if (!is_proof_waived) return refusal_of_cached_leaf(id);
  ASSIGN_OR_RETURN(const Release taken, take_as_it_is(engine.forest(), doubt->tree));
  return std::optional(taken);
}

Result<Release> release_in_forest(btree::Forest& forest, PageId id, bool is_proof_waived) {
  ASSIGN_OR_RETURN(const bool is_needed, btree::is_quarantined(forest.workshop(), id, unhurried));
  if (!is_needed) return not_quarantined(id);
  ASSIGN_OR_RETURN(Salvaged salvaged, salvage(forest, {catalog_root}, !Allocator::is_own_page(id)));
  ASSIGN_OR_RETURN(const std::vector<CatalogEntry> entries, entries_of(salvaged.contents));
  if (Allocator::is_own_page(id))
    return once_durable(forest, rebuild_allocator_page(forest, id, entries), rebuilt);

  ASSIGN_OR_RETURN(const btree::Strays strays, find_strays(forest, id));
  btree::TreeName tree{strays.tree_of_sought};
  std::string risk =
      "the catalog. If it has missed a change, a table may have an old definition, a user old rights, or a "
      "sequence may give out numbers again";
  if (tree.root != catalog_root) {
    const auto entry = std::ranges::find(entries, tree.root, &CatalogEntry::root);
    if (entry == entries.end() || entry->tree != first_tree) return Release{needs_the_engine};
    tree = entry->name();
    ASSIGN_OR_RETURN(salvaged, salvage(forest, tree));
  } else if (salvaged.is_doubtful) {
    ASSIGN_OR_RETURN(risk, judge_list(forest, id, entries));
  }
  if (salvaged.is_doubtful && !is_proof_waived) return refusal(id, risk, true);
  if (salvaged.is_doubtful) RETURN_IF_ERROR(note_unproven_release(forest, tree, salvaged.contents));
  RETURN_IF_ERROR(btree::rebuild_in_place(forest.workshop(), tree, std::move(salvaged.contents), unhurried));
  return once_durable(forest, free_strays(forest).status(), rebuilt);
}

}  // namespace

Status free_all_strays(Engine& engine) {
  const io::Deadline deadline = io::after(patience_with_snapshots);
  while (engine.store().discarded_count() > 0 && io::now() < deadline)
    RETURN_IF_ERROR(io::sleep_for(std::chrono::milliseconds(10)));
  ASSIGN_OR_RETURN(const size_t left, free_strays(engine.forest()));
  if (left == 0) RETURN_IF_ERROR(engine.catalog().write_note(Note::strays_freed, upgrade_done, unhurried));
  return await_log(engine.forest());
}

Result<Release> release_with_engine(Engine& engine, PageId id, bool is_proof_waived) {
  btree::Forest& forest = engine.forest();
  ASSIGN_OR_RETURN(const bool is_needed, btree::is_quarantined(forest.workshop(), id, unhurried));
  if (Allocator::is_own_page(id)) {
    if (!is_needed) return not_quarantined(id);
    ASSIGN_OR_RETURN(const std::vector<CatalogEntry> entries, read_entries(forest, {}, max_lsn, unhurried));
    return once_durable(forest, rebuild_allocator_page(forest, id, entries), rebuilt);
  }

  if (!is_needed) {
    ASSIGN_OR_RETURN(const std::optional<Release> release, release_by_record(engine, id, is_proof_waived));
    if (release) return *release;
  }

  ASSIGN_OR_RETURN(const btree::Strays strays, find_strays(forest, id));
  const RootId root = strays.tree_of_sought;
  const bool is_stray = std::ranges::binary_search(strays.pages, id);
  if (!is_needed && !is_stray) return not_quarantined(id);
  if (root == no_root) {
    if (strays.has_met_damage) {
      return error(
          Code::invalid_argument,
          "page {} may lie below a damaged inner node. Nothing was changed. Release that node first: "
          "`spillway verify` names it",
          id);
    }
    return once_durable(forest,
                        is_stray ? free_all_strays(engine)
                                 : btree::free_page(forest.workshop(), id, btree::Use::free, unhurried),
                        freed);
  }

  if (root != catalog_root) {
    ASSIGN_OR_RETURN(const std::vector<CatalogEntry> entries, read_entries(forest, {}, max_lsn, unhurried));
    const auto entry = std::ranges::find(entries, root, &CatalogEntry::root);
    if (entry == entries.end()) return Release{discarded};
    if (entry->tree != first_tree) return Release{needs_new_tree, entry->tree};
  }
  return release_from_cache(forest, root == catalog_root ? list_of_trees : first_tree, id, is_proof_waived);
}

Result<Release> release_without_engine(io::Environment& environment, log::Tail& tail, pool::BufferPool& pool,
                                       PageId id, bool is_proof_waived) {
  btree::TailHistory history(tail);
  ASSIGN_OR_RETURN(const auto forest, btree::Forest::open(environment, pool, tail, history, unhurried));
  return release_in_forest(*forest, id, is_proof_waived);
}

}  // namespace spillway::txn
