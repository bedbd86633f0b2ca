// Turns the mutations that go to one leaf into its redo record.
#pragma once

#include <optional>
#include <span>

#include "btree/access/mutation.h"
#include "page/group_builder.h"
#include "pool/buffer_pool.h"

namespace spillway::btree {

struct LeafChange {
  size_t growth_bytes = 0;  // The most that the leaf needs while the record is applied.
  bool has_record = false;  // Erasing absent keys makes none.
  bool shrinks = false;     // Some entry does.
};

// False if the leaf is absent, or is a slice that lacks some of these keys.
inline bool shows_keys_of(const page::Page* leaf, std::span<const Mutation> run) {
  return leaf != nullptr &&
         (!leaf->is_slice() || (leaf->fences().contains(run.front().key) &&
                                (run.size() == 1 || leaf->fences().contains(run.back().key))));
}

// The caller has latched the page. Nothing if it is not the leaf of all these keys, or lacks room for them.
// Then `redo` is of no further use. A guarded tree, such as the catalog, logs whole values. Nothing repeats what
// it says, so a store must be able to take its changes in any case (A6 in page/apply.h).
std::optional<LeafChange> write_leaf_redo(const pool::BufferPool& pool, const page::Page& leaf,
                                          std::span<const Mutation> run, page::GroupBuilder& redo);

// By how many bytes these grow or shrink their entries. Nothing unless all can be written blindly.
// It stops counting once it is past `most_bytes`.
std::optional<size_t> leeway_needed_by(std::span<const Mutation> run, size_t most_bytes);

// For a leaf of that version, which has the leeway. If a slice of it is resident, that has the last word on
// the keys within its fences, and the result speaks of those alone.
std::optional<LeafChange> write_blind_redo(PageId leaf, Lsn version, const page::Page* slice,
                                           std::span<const Mutation> run, page::GroupBuilder& redo);

}  // namespace spillway::btree
