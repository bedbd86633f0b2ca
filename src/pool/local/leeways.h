// The leeway of a leaf is how many bytes it can surely gain without a split, or lose and keep half of what it
// holds. Leeways keeps that for the leaves that have left the cache, in one byte each, so that a commit can
// change them without fetching them (pool/misses/blind_writes.h). The caller holds the page's latch.
//   LW1. It never says more than is true. It says nothing of a page that this pool has not evicted.
#pragma once

#include <algorithm>
#include <optional>

#include "base/preload.h"
#include "pool/local/directory.h"

namespace spillway::pool {

inline size_t leeway_in(const page::Page& leaf) {
  return std::min(leaf.free_bytes(), (page::Page::capacity_bytes - leaf.free_bytes()) / 2);
}

class Leeways {
 public:
  // A standby keeps none, since replay changes absent pages behind its back.
  Leeways(Directory& directory, bool are_kept) : directory_(directory), are_kept_(are_kept) {}

  std::optional<size_t> get(PageId id) const {
    const uint8_t code = directory_.leeway_code(id);
    if (code == unknown) return std::nullopt;
    return (code - 1) * unit_bytes;
  }

  void set(PageId id, size_t bytes) {
    if (!are_kept_) return;
    uint8_t& code = directory_.leeway_code(id);
    const auto wanted = static_cast<uint8_t>(1 + bytes / unit_bytes);
    if (code != wanted) code = wanted;  // All workers share the line, and an update mostly changes nothing.
  }

  void forget(PageId id) { directory_.leeway_code(id) = unknown; }

  void preload(PageId id) const { preload_shared(&directory_.leeway_code(id)); }

 private:
  static constexpr uint8_t unknown = 0;
  static constexpr size_t unit_bytes = 22;
  static_assert(1 + page::Page::capacity_bytes / 3 / unit_bytes <= UINT8_MAX);

  Directory& directory_;
  const bool are_kept_;
};

}  // namespace spillway::pool
