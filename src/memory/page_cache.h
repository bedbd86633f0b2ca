// PageCache is a memory node's memory: a fixed number of slots, each with one page. It is not
// thread-safe.
//   C1. It touches a slot only when it first needs it.
//   C2. When it is full, a new page takes the slot of one that has not been used lately.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "memory/lazy_memory.h"
#include "page/page.h"

namespace spillway::memory {

class PageCache {
 public:
  explicit PageCache(size_t capacity_pages);

  // Null if absent. Finding a page counts as using it.
  page::Page* find(PageId id);
  // Room for a page that is absent. The content is for the caller to fill.
  page::Page& insert(PageId id);
  void erase(PageId id);

  size_t size() const { return index_.size(); }
  size_t capacity() const { return capacity_; }
  uint64_t evictions() const { return evictions_; }

 private:
  struct Slot {
    PageId owner;
    bool used_lately;
  };

  page::Page& page_in(uint32_t slot) { return reinterpret_cast<page::Page*>(memory_.data())[slot]; }
  uint32_t take_slot();

  const size_t capacity_;
  LazyMemory memory_;
  absl::flat_hash_map<PageId, uint32_t> index_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  size_t hand_ = 0;
  uint64_t evictions_ = 0;
};

}  // namespace spillway::memory
