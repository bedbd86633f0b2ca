#include "btree/access/leaf_redo.h"

#include <algorithm>
#include <utility>

#include "base/preload.h"
#include "btree/access/node.h"

namespace spillway::btree {
namespace {

size_t room_taken_by(Bytes key, std::optional<Bytes> value) {
  return value ? page::Page::footprint({key, *value}) : 0;
}

void count_edit(const Mutation& mutation, std::optional<Bytes> old_value, LeafChange& change) {
  const size_t old_bytes = room_taken_by(mutation.key, old_value);
  const size_t new_bytes = room_taken_by(mutation.key, mutation.value);
  change.shrinks |= new_bytes < old_bytes;
  change.growth_bytes += new_bytes - std::min(new_bytes, old_bytes);
}

void write_edit(const Mutation& mutation, std::optional<Bytes> old_value, bool logs_whole_values,
                page::GroupBuilder& redo) {
  if (!old_value) {
    redo.insert(mutation.key, mutation.value.value());
  } else if (!mutation.value) {
    redo.erase(mutation.key, *old_value);
  } else {
    if (mutation.reuses_key) redo.mark_reuse(mutation.key);
    if (logs_whole_values) return redo.replace(mutation.key, *old_value, *mutation.value);
    redo.update(mutation.key, *old_value, *mutation.value);
  }
}

}  // namespace

std::optional<LeafChange> write_leaf_redo(const pool::BufferPool& pool, const page::Page& leaf,
                                          std::span<const Mutation> run, page::GroupBuilder& redo) {
  if (!is_in_charge(leaf, run.front().root, 0, run.front().key) ||
      (run.size() > 1 && !leaf.fences().is_below_upper(run.back().key))) {
    return std::nullopt;
  }
  const bool logs_whole_values = pool.is_guarded(leaf.root());
  LeafChange change;
  for (const Mutation& mutation : run) {
    const std::optional<Bytes> old_value = leaf.find(mutation.key);
    if (!mutation.value && !old_value) continue;
    count_edit(mutation, old_value, change);
    if (change.growth_bytes > leaf.free_bytes()) return std::nullopt;

    // Other cores have read a hot leaf. Their copies go while the group gets its place in the log.
    preload(old_value.value_or(leaf.gap()).data(), 1);
    if (!std::exchange(change.has_record, true)) {
      preload(&leaf, 1);
      redo.begin_change(leaf);
    }
    write_edit(mutation, old_value, logs_whole_values, redo);
  }
  return change;
}

std::optional<size_t> leeway_needed_by(std::span<const Mutation> run, size_t most_bytes) {
  size_t bytes = 0;
  for (const Mutation& mutation : run) {
    const Prior* const prior = mutation.prior;
    // Only an insert and an erase have a form that survives a wrong presumption.
    if (prior == nullptr ||
        (prior->is_presumed() && prior->value.has_value() == mutation.value.has_value())) {
      return std::nullopt;
    }
    const size_t old_bytes = room_taken_by(mutation.key, prior->value);
    const size_t new_bytes = room_taken_by(mutation.key, mutation.value);
    bytes += std::max(old_bytes, new_bytes) - std::min(old_bytes, new_bytes);
    if (bytes > most_bytes) break;
  }
  return bytes;
}

std::optional<LeafChange> write_blind_redo(PageId leaf, Lsn version, const page::Page* slice,
                                           std::span<const Mutation> run, page::GroupBuilder& redo) {
  LeafChange in_slice;
  LeafChange outside;
  for (const Mutation& mutation : run) {
    const bool is_seen = slice != nullptr && slice->fences().contains(mutation.key);
    const std::optional<Bytes> old_value = is_seen ? slice->find(mutation.key) : mutation.prior->value;
    if (!mutation.value && !old_value) continue;
    count_edit(mutation, old_value, is_seen ? in_slice : outside);
    if (slice != nullptr && in_slice.growth_bytes + outside.growth_bytes > slice->free_bytes())
      return std::nullopt;
    if (!std::exchange(in_slice.has_record, true)) redo.begin_change(leaf, version, mutation.root);
    if (is_seen || !mutation.prior->is_presumed()) {
      write_edit(mutation, old_value, /*logs_whole_values=*/false, redo);  // BL1: the tree is not guarded.
    } else if (mutation.value) {
      redo.ensure_present(mutation.key, *mutation.value);
    } else {
      redo.ensure_absent(mutation.key, *old_value);
    }
  }
  return in_slice;
}

}  // namespace spillway::btree
