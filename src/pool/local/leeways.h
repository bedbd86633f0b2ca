// The leeway of a leaf is how many bytes it can surely gain without a split, or lose and keep half of what it
// holds. Leeways keeps that for the leaves that have left the cache, in one byte each, so that a commit can
// change them without fetching them (pool/misses/blind_writes.h). The caller holds the page's latch.
//   LW1. It never says more than is true. It says nothing of a page that this pool has not evicted.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/lazy_memory.h"
#include "base/preload.h"
#include "pool/local/directory.h"

namespace spillway::pool {

inline size_t leeway_in(const page::Page& leaf) {
  return std::min(leaf.free_bytes(), (page::Page::capacity_bytes - leaf.free_bytes()) / 2);
}

class Leeways {
 public:
  std::optional<size_t> get(PageId id) const {
    const uint8_t* const code = find(id);
    if (code == nullptr || *code == unknown) return std::nullopt;
    return (*code - 1) * unit_bytes;
  }

  void set(PageId id, size_t bytes) {
    uint8_t* code = find(id);
    if (code == nullptr) [[unlikely]] {
      code = add_chunk(id);
    }
    const auto wanted = static_cast<uint8_t>(1 + bytes / unit_bytes);
    if (*code != wanted) *code = wanted;  // All workers share the line, and an update mostly changes nothing.
  }

  void forget(PageId id) {
    if (uint8_t* const code = find(id)) *code = unknown;
  }

  void preload(PageId id) const { preload_shared(find(id)); }

 private:
  static constexpr uint8_t unknown = 0;
  static constexpr size_t unit_bytes = 22;
  static_assert(1 + page::Page::capacity_bytes / 3 / unit_bytes <= UINT8_MAX);
  static constexpr size_t pages_per_chunk = 1 * MiB;

  uint8_t* find(PageId id) const {
    uint8_t* const chunk = chunks_[raw(id) / pages_per_chunk].load(std::memory_order_acquire);
    return chunk == nullptr ? nullptr : chunk + raw(id) % pages_per_chunk;
  }
  uint8_t* add_chunk(PageId id);

  std::array<std::atomic<uint8_t*>, Directory::max_pages / pages_per_chunk> chunks_{};
  std::mutex growth_mutex_;
  std::vector<std::unique_ptr<LazyMemory>> mappings_;
};

}  // namespace spillway::pool
