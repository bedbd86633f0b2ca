#include "txn/online/gap_patches.h"

#include <algorithm>
#include <mutex>

#include "txn/trees/bulk_writer.h"

namespace spillway::txn {
namespace {

bool is_among(Bytes key, std::span<const btree::KeyInterval> intervals) {
  return std::ranges::any_of(intervals,
                             [key](const auto& interval) { return interval.span().contains(key); });
}

// In order, and with those joined that touch.
std::vector<btree::KeyInterval> united(std::vector<btree::KeyInterval> intervals) {
  std::ranges::sort(intervals, {}, &btree::KeyInterval::lower);
  std::vector<btree::KeyInterval> joined;
  for (btree::KeyInterval& next : intervals) {
    if (joined.empty() || (!joined.back().upper.empty() && joined.back().upper < next.lower)) {
      joined.push_back(std::move(next));
    } else {
      joined.back().widen_to(next.span());
    }
  }
  return joined;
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

  Doubts& record = context_.engine().doubts();
  ASSIGN_OR_RETURN(const Doubts::Survey survey, record.survey(tree, context_.deadline()));
  record.note_repair(tree, survey);
  for (const RecordedDoubt& doubt : survey.doubts) doubts_.push_back(doubt.keys);

  const auto look_at = [this](std::span<const page::Entry> found) {
    for (const page::Entry& entry : found) doubt_row_of_chunk(entry.key);
    return context_.interrupt().check();
  };
  for (const CatalogEntry& entry : entries) {
    ASSIGN_OR_RETURN(
        std::vector<btree::KeyInterval> gaps,
        btree::read_around_gaps(context_.forest().workshop(), entry.root, look_at, context_.deadline()));
    if (!gaps.empty() || !doubts_.empty()) damaged_.push_back({entry.name(), std::move(gaps)});
  }
  return {};
}

void GapPatches::doubt_row_of_chunk(Bytes stored_key) {
  if (!stored_key.starts_with(chunk_prefix) || !is_among(stored_key, doubts_)) return;
  Decoder in(stored_key.substr(chunk_prefix.size()));
  std::string row;
  make_row_key(in.get_raw(in.get<uint16_t>()), row);
  if (in.ok() && !is_among(row, doubts_)) doubts_.push_back({row, row + '\0'});
}

Status GapPatches::fill() {
  ASSIGN_OR_RETURN(const std::string strays,
                   context_.engine().catalog().read_note(Note::strays_freed, context_.deadline()));
  for (Damage& damage : damaged_) RETURN_IF_ERROR(fill(damage, strays == upgrade_done));
  // Whether a cache has a leaf must not change what is named, or the operator's consent would not cover it.
  doubts_.insert(doubts_.end(), losses_.begin(), losses_.end());
  doubts_ = united(std::move(doubts_));
  for (const btree::KeyInterval& doubt : doubts_) report(doubt);
  return {};
}

Status GapPatches::fill(Damage& damage, bool were_strays_freed) {
  ASSIGN_OR_RETURN(damage.patch, context_.store().create(context_.deadline()));
  BulkWriter writer(context_.store(), damage.patch, Erasures::keep, context_.interrupt());
  const auto write = [&](std::span<const page::Entry> entries) {
    for (const page::Entry& entry : entries) {
      if (report_.keeps_doubtful_rows || !is_among(entry.key, doubts_)) writer.add(entry.key, entry.value);
    }
    return writer.flush();
  };
  const btree::SalvageRules rules{
      .adopts_strays = were_strays_freed || damage.tree.generation != page::Generation{},
      .keeps_doubtful_entries = report_.keeps_doubtful_rows};
  ASSIGN_OR_RETURN(const std::vector<btree::KeyInterval> losses,
                   btree::salvage_gaps(context_.forest().workshop(), damage.tree, damage.gaps, rules, write,
                                       context_.deadline()));
  losses_.insert(losses_.end(), losses.begin(), losses.end());
  if (!report_.keeps_doubtful_rows) damage.gaps.insert(damage.gaps.end(), doubts_.begin(), doubts_.end());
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
  if (std::string buffer; is_among(make_row_key(key, buffer), doubts_)) {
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
