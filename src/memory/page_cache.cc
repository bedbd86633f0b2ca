#include "memory/page_cache.h"

#include <utility>

#include "base/check.h"

namespace spillway::memory {

PageCache::PageCache(size_t capacity_pages)
    : capacity_(capacity_pages), memory_(capacity_pages * page::page_bytes) {
  CHECK(capacity_pages > 0 && capacity_pages <= UINT32_MAX);
}

page::Page* PageCache::find(PageId id) {
  const auto found = index_.find(id);
  if (found == index_.end()) return nullptr;
  slots_[found->second].used_lately = true;
  return &page_in(found->second);
}

page::Page& PageCache::insert(PageId id) {
  const uint32_t slot = take_slot();
  slots_[slot] = {.owner = id, .used_lately = false};
  CHECK(index_.emplace(id, slot).second);
  return page_in(slot);
}

void PageCache::erase(PageId id) {
  if (const auto erased = index_.extract(id)) free_slots_.push_back(erased.mapped());
}

uint32_t PageCache::take_slot() {
  if (!free_slots_.empty()) {
    const uint32_t slot = free_slots_.back();
    free_slots_.pop_back();
    return slot;
  }
  if (slots_.size() < capacity_) {
    slots_.emplace_back();
    return static_cast<uint32_t>(slots_.size() - 1);
  }
  while (true) {
    const auto slot = static_cast<uint32_t>(std::exchange(hand_, (hand_ + 1) % capacity_));
    if (std::exchange(slots_[slot].used_lately, false)) continue;
    index_.erase(slots_[slot].owner);
    ++evictions_;
    return slot;
  }
}

}  // namespace spillway::memory
