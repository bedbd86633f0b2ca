#include "txn/online/gap_patches.h"

#include <algorithm>
#include <mutex>

#include "btree/unproven_leaves.h"
#include "txn/trees/bulk_writer.h"

namespace spillway::txn {
namespace {

bool is_among(Bytes key, std::span<const btree::KeyInterval> intervals) {
  return std::ranges::any_of(intervals,
                             [key](const auto& interval) { return interval.span().contains(key); });
}

}  // namespace

GapPatches::~GapPatches() {
  for (const Damage& damage : damaged_) {
    if (damage.patch != no_root) context_.store().discard(damage.patch);
  }
}

Status GapPatches::find_gaps(TreeId tree) {
  // The overlays that are left after this are held up by damage, and so stay where they are.
  ASSIGN_OR_RETURN(
      const std::vector<CatalogEntry> earlier,
      read_entries(context_.forest(), {base_key(tree), end_of_entries(tree)}, max_lsn, context_.deadline()));
  RETURN_IF_ERROR(
      context_.engine().folder().await_before_replacing(*context_.find_tree(tree), context_.interrupt()));
  ASSIGN_OR_RETURN(
      std::vector<CatalogEntry> entries,
      read_entries(context_.forest(), {base_key(tree), end_of_entries(tree)}, max_lsn, context_.deadline()));
  std::erase_if(entries, [&](const CatalogEntry& entry) { return std::ranges::count(earlier, entry) == 0; });
  if (entries.empty()) entries.push_back({tree, btree::lost_root, false});

  const auto go_on = [this](std::span<const page::Entry>) { return context_.interrupt().check(); };
  for (const CatalogEntry& entry : entries) {
    ASSIGN_OR_RETURN(
        std::vector<btree::KeyInterval> gaps,
        btree::read_around_gaps(context_.forest().workshop(), entry.root, go_on, context_.deadline()));
    ASSIGN_OR_RETURN(
        std::vector<btree::KeyInterval> unproven,
        btree::find_unproven_leaves(context_.forest().workshop(), entry.name(), context_.deadline()));
    if (!gaps.empty() || !unproven.empty())
      damaged_.push_back({entry.name(), std::move(gaps), std::move(unproven)});
  }
  return {};
}

Status GapPatches::fill() {
  ASSIGN_OR_RETURN(const std::string strays,
                   context_.engine().catalog().read_note(Note::strays_freed, context_.deadline()));
  for (Damage& damage : damaged_) RETURN_IF_ERROR(fill(damage, strays == upgrade_done));
  for (const btree::KeyInterval& loss : losses_) report(loss);
  return {};
}

Status GapPatches::fill(Damage& damage, bool were_strays_freed) {
  ASSIGN_OR_RETURN(damage.patch, context_.store().create(context_.deadline()));
  BulkWriter writer(context_.store(), damage.patch, Erasures::keep, context_.interrupt());
  const auto write = [&](std::span<const page::Entry> entries) {
    for (const page::Entry& entry : entries) {
      if (report_.keeps_doubtful_rows || !is_among(entry.key, damage.unproven))
        writer.add(entry.key, entry.value);
    }
    return writer.flush();
  };
  const btree::SalvageRules rules{
      .adopts_strays = were_strays_freed || damage.tree.generation != page::Generation{},
      .keeps_doubtful_entries = report_.keeps_doubtful_rows};
  ASSIGN_OR_RETURN(std::vector<btree::KeyInterval> losses,
                   btree::salvage_gaps(context_.forest().workshop(), damage.tree, damage.gaps, rules, write,
                                       context_.deadline()));
  for (const btree::KeyInterval& leaf : damage.unproven) {
    if (!report_.keeps_doubtful_rows) damage.gaps.push_back(leaf);
    losses.push_back(leaf);
  }
  // Whether a cache has a leaf must not change what is named, or the operator's consent would not cover it.
  std::ranges::sort(losses, {}, &btree::KeyInterval::lower);
  const size_t first = losses_.size();
  for (btree::KeyInterval& loss : losses) {
    if (losses_.size() == first || (!losses_.back().upper.empty() && losses_.back().upper < loss.lower)) {
      losses_.push_back(std::move(loss));
    } else if (!losses_.back().upper.empty() && loss.span().is_below_upper(losses_.back().upper)) {
      losses_.back().upper = std::move(loss.upper);
    }
  }
  return {};
}

void GapPatches::report(const btree::KeyInterval& loss) {
  report_.may_have_unreadable_rows |= loss.span().is_below_upper(chunk_prefix);
  const page::KeySpan rows = loss.span().intersection({row_prefix, chunk_prefix});
  if (rows.is_empty()) return;
  Salvage::Range& range = report_.doubtful_ranges.emplace_back(std::string(key_of_row(rows.lower)));
  if (rows.upper != chunk_prefix) range.end = key_of_row(rows.upper);
}

Layout GapPatches::layout_for(Bytes stored_key, Layout layout) const {
  for (const Damage& damage : damaged_) {
    if (!is_among(stored_key, damage.gaps)) continue;
    if (layout.base == damage.tree.root) layout.base = damage.patch;
    std::ranges::replace(layout.overlays, damage.tree.root, damage.patch);
  }
  return layout;
}

Bytes GapPatches::next_boundary(page::KeySpan keys) const {
  for (const Damage& damage : damaged_) {
    for (const btree::KeyInterval& gap : damage.gaps) {
      for (const Bytes boundary : {Bytes(gap.lower), Bytes(gap.upper)}) {
        if (boundary != keys.lower && keys.contains(boundary)) keys.upper = boundary;
      }
    }
  }
  return keys.upper;
}

Status GapPatches::refuse_change(RootId root, Bytes stored_key) const {
  for (const Damage& damage : damaged_) {
    if (damage.tree.root == root && is_among(stored_key, damage.gaps))
      return error(Code::unavailable, "a damaged part of the tree has changed during the repair; try again");
  }
  return {};
}

Result<bool> GapPatches::gather_chunks(Bytes key, std::string& value, FindChunk find) {
  const auto read_chunk = [&](Bytes chunk_key, std::string& chunk) -> Result<bool> {
    if (is_among(chunk_key, losses_)) return false;
    ASSIGN_OR_RETURN(const Found found, find(chunk_key, chunk));
    return found.exists;
  };
  bool is_whole = true;
  if (std::string buffer; is_among(make_row_key(key, buffer), losses_)) {
    ASSIGN_OR_RETURN(is_whole, are_chunks_of_one_version(key, value, read_chunk));
    is_whole &= report_.keeps_rows_without_checksums || !lacks_a_checksum(value);
  }
  if (is_whole) {
    ASSIGN_OR_RETURN(is_whole, unpack_long_value(key, value, /*unwanted=*/0, read_chunk));
  }
  if (is_whole) return true;
  const std::lock_guard guard(latch_);
  report_.unreadable_rows.emplace(key);
  return false;
}

}  // namespace spillway::txn
