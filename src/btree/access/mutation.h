#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/ids.h"

namespace spillway::btree {

// Page 0 is never a leaf, so it can stand for "I do not know".
inline constexpr PageId no_hint{0};

// Sets a key or, without a value, erases it. Setting a key to the value that it has still counts as
// a change; erasing an absent key does not.
struct Mutation {
  RootId root{};
  Bytes key;
  std::optional<Bytes> value;
  PageId leaf_hint = no_hint;  // From a Lookup in the same tree. A stale hint costs only time.
  bool reuses_key = false;     // If the key is there, history counts this among its erasures.
  bool keeps_leaf = false;  // It causes no merge. A batch gives this for all of a tree's mutations, or none.
};

}  // namespace spillway::btree
