// Where to split a node. A separator is the first key of the right half, or a short key just below it.
//   S1. Both halves can hold their present entries and their new fences.
//   S2. Each half is left with fewer entries, present and pending, so repeated splits make room.
//   S3. Keys that arrive in order, in one stream or in many, leave full leaves behind them.
//   S4. But a load of scattered keys leaves room, more in some leaves and less in others. Were all
//       equally full, the inserts that follow would split them all at once (journal/loading.md).
#pragma once

#include <optional>
#include <span>
#include <string>

#include "btree/access/mutation.h"
#include "page/page.h"

namespace spillway::btree {

// Both take sorted mutations, and look only at the leading ones that lie below the leaf's upper fence.
// With `spare_bytes`, a small part of a page, it has room only if so many would be left.
bool has_room_for(const page::Page& leaf, std::span<const Mutation> pending, size_t spare_bytes);
// Nothing if the leaf has room.
std::optional<std::string> choose_leaf_separator(const page::Page& leaf, std::span<const Mutation> pending,
                                                 size_t spare_bytes);

bool has_room_for_child(const page::Page& inner, Bytes child_key);
std::optional<std::string> choose_inner_separator(const page::Page& inner, Bytes child_key);

}  // namespace spillway::btree
