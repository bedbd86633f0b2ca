// ReuseSampler estimates how much remote memory the misses of the local cache want
// (journal/capacity-outlook.md). It follows a few pages, chosen by a hash, and notes how many others of them
// were missed between two misses of each: the reuse distance, sampled as in SHARDS. An LRU cache of that size
// would have served the second miss. Any thread may call it.
//   RU1. Its memory, and its time for each miss, do not grow with the data.
#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "base/latch.h"

namespace spillway::pool {

class ReuseSampler {
 public:
  ReuseSampler();

  void note_miss(PageId id) {
    if (is_followed(id)) [[unlikely]] {
      record(id);
    }
  }

  // So many would have served 99% of the recent misses, of pages that had been missed before.
  uint64_t hot_pages() const;
  // Of the recent misses that a cache of `pages` would not have served, the share that `more` would have.
  double share_saved(uint64_t pages, uint64_t more) const;

 private:
  static constexpr uint64_t never_before = UINT64_MAX;

  // Fibonacci hashing takes its share of every stretch of ids, and so of every table.
  bool is_followed(PageId id) const {
    return (raw(id) * 0x9e3779b97f4a7c15) >> (64 - rarity_bits_.load(std::memory_order_relaxed)) == 0;
  }
  void record(PageId id);
  std::vector<uint64_t> sorted_distances() const;

  std::atomic<int> rarity_bits_ = 8;  // One page in two to this power is followed.
  alignas(cache_line_bytes) mutable Latch latch_;
  std::vector<PageId> followed_;     // The one that was missed last comes last.
  std::vector<uint64_t> distances_;  // A ring, in pages.
  uint64_t recorded_ = 0;
};

}  // namespace spillway::pool
