// OpenFetches lists the pages that a standby's pool is fetching. Its directory outlives it, and a mark that
// stayed in an entry would keep the next pool waiting for an answer that nobody brings. Any thread may call
// it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <atomic>
#include <mutex>

#include "base/latch.h"
#include "base/memory_account.h"
#include "pool/local/directory.h"

namespace spillway::pool {

class OpenFetches {
 public:
  void add(PageId id) {
    const ChargedTo nobody(nullptr);
    const std::lock_guard held(shard_of(id).latch);
    size_ += shard_of(id).pages.insert(id).second ? 1 : 0;
  }
  void remove(PageId id) {
    const std::lock_guard held(shard_of(id).latch);
    size_ -= shard_of(id).pages.erase(id);
  }
  size_t size() const { return size_; }
  // Once nothing else uses the pool.
  void abandon_all(Directory& directory) {
    for (Shard& shard : shards_) {
      for (const PageId id : std::exchange(shard.pages, {})) directory[id].residence.end_fetch();
    }
  }

 private:
  struct alignas(cache_line_bytes) Shard {
    Latch latch;
    absl::flat_hash_set<PageId> pages;
  };

  Shard& shard_of(PageId id) { return shards_[raw(id) % shards_.size()]; }

  std::array<Shard, 64> shards_;
  std::atomic<size_t> size_ = 0;
};

}  // namespace spillway::pool
