#include "txn/reads/stack.h"

#include "btree/access/prefetcher.h"
#include "pool/misses/uncached_rows.h"

namespace spillway::txn {

Stack::Stack(btree::Forest& forest, const Draft* draft, Step step)
    : forest_(&forest), draft_(draft), step_(step) {
  if (draft == nullptr) return;
  for (auto layer = draft->layers.rbegin(); layer != draft->layers.rend(); ++layer) {
    if (layer->first_step <= step) parts_.push_back({layer->root, true});
  }
  if (draft->loaded != no_root) parts_.push_back({draft->loaded, true});
}

void Stack::add_committed(const Layout& layout, Lsn position) {
  for (const RootId overlay : layout.overlays) parts_.push_back({overlay, false});
  parts_.push_back({layout.base, false});
  base_ = layout.base;
  position_ = position;
}

Result<Found> Stack::find(Bytes stored_key, std::string& stored_value, io::Deadline deadline,
                          PageId leaf_hint, PastRows* past, pool::UncachedRows* uncached) const {
  if (draft_ != nullptr) {
    const DraftRow* const row = draft_->rows.find(stored_key);
    if (const Version* version = row == nullptr ? nullptr : row->as_of(step_)) {
      stored_value.assign(version->stored_value());
      return Found{.exists = tag_of(stored_value) != Tag::erased, .is_own = true};
    }
  }
  Found found;
  for (const Part& part : parts_) {
    if (part.is_own && !draft_->may_have_spilled(stored_key)) continue;
    const PageId hint = part.root == base_ ? leaf_hint : btree::no_hint;
    pool::UncachedRow* const row =
        uncached != nullptr && part.root == base_ ? uncached->find(base_, stored_key) : nullptr;
    std::optional<btree::Lookup> lookup;
    if (row != nullptr) lookup = forest_->get(*row, position_, stored_value);
    found.is_uncached = lookup.has_value();
    if (!lookup) {
      ASSIGN_OR_RETURN(
          lookup, past != nullptr && !part.is_own
                      ? past->get(part.root, stored_key, position_, stored_value, deadline, hint)
                      : forest_->get(part.root, stored_key, position_of(part), stored_value, deadline, hint));
    }
    if (!part.is_own) {
      found.depends_on = std::max(found.depends_on, std::min(lookup->leaf_version, position_));
      found.leaf = lookup->leaf;
      found.leaf_free_bytes = lookup->leaf_free_bytes;
    }
    if (lookup->found) {
      found.exists = tag_of(stored_value) != Tag::erased;
      found.is_own = part.is_own;
      break;
    }
  }
  return found;
}

void Stack::prefetch_chunks(Bytes key, const ChunkRuns& runs, Reading reading) const {
  for (const auto [first_index, bytes] : runs) {
    ChunkKeys chunks(key);
    const std::string first(chunks.key(first_index));
    const Bytes end = chunks.key(first_index + chunks.count_for(bytes));
    for (const Part& part : parts_) {
      forest_->prefetcher().fetch_all(part.root, {first, end}, reading == Reading::by_scan);
    }
  }
}

Status Stack::gather_chunks(Bytes key, std::string& value, io::Deadline deadline, PastRows* past,
                            PartSet unwanted) const {
  prefetch_chunks(key, chunk_runs_of(value, unwanted), Reading::by_key);
  const auto read_chunk = [&](Bytes chunk_key, std::string& chunk) -> Result<bool> {
    ASSIGN_OR_RETURN(const Found found, find(chunk_key, chunk, deadline, btree::no_hint, past));
    return found.exists;
  };
  ASSIGN_OR_RETURN(const bool is_whole, unpack_long_value(key, value, unwanted, read_chunk));
  return is_whole ? Status() : error(Code::corrupt, "a long value has lost some of its chunks");
}

}  // namespace spillway::txn
