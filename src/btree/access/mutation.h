#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "page/page.h"

namespace spillway::btree {

// Page 0 is never a leaf, so it can stand for "I do not know".
inline constexpr PageId no_hint{0};

// Stands for a tree that should exist and does not. It is the allocator's page, so every search fails.
inline constexpr RootId lost_root{1};

// What the nodes of a tree say about it (G7 in page/page.h).
struct TreeName {
  RootId root{};
  page::Generation generation{};

  bool operator==(const TreeName&) const = default;
  bool is_borne_by(const page::Page& page) const {
    return page.kind() == page::Kind::node && page.root() == root && page.generation() == generation;
  }
};

// What a key holds before a mutation. Nobody else may change the key until that is applied. Then the leaf
// need not be fetched (pool/misses/blind_writes.h).
struct Prior {
  std::optional<Bytes> value;
  // The version of the hinted leaf in which it was read. Without one it is only presumed, from other rows.
  Lsn read_in = no_lsn;

  bool is_presumed() const { return read_in == no_lsn; }
};

struct NumberedKey;

// Sets a key or, without a value, erases it. Setting a key to the value that it has still counts as
// a change; erasing an absent key does not.
struct Mutation {
  RootId root{};
  Bytes key;
  std::optional<Bytes> value;
  PageId leaf_hint = no_hint;  // From a Lookup in the same tree. A stale hint costs only time.
  bool reuses_key = false;     // If the key is there, history counts this among its erasures.
  bool keeps_leaf = false;  // It causes no merge. A batch gives this for all of a tree's mutations, or none.
  const Prior* prior = nullptr;
  NumberedKey* numbered_key = nullptr;  // If `key` is its bytes. A batch has one at most.
};

}  // namespace spillway::btree
