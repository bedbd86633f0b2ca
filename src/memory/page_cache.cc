#include "memory/page_cache.h"

#include <utility>

#include "base/check.h"

namespace spillway::memory {

PageCache::PageCache(size_t capacity_pages)
    : capacity_(capacity_pages), memory_(capacity_pages * sizeof(Slot), Growth::gradual) {
  CHECK(capacity_pages > 0);
}

CheckedPage* PageCache::find(PageId id) {
  const auto found = index_.find(id);
  if (found == index_.end()) return nullptr;
  found->second->used_lately = true;
  return &found->second->page;
}

CheckedPage& PageCache::find_or_insert(PageId id) {
  if (CheckedPage* page = find(id)) return *page;
  Slot& taken = take_slot();
  taken.owner = id;
  taken.used_lately = false;
  index_.emplace(id, &taken);
  return taken.page;
}

void PageCache::erase(PageId id) {
  if (const auto erased = index_.extract(id)) free_slots_.push_back(erased.mapped());
}

const CheckedPage* PageCache::prefetch_page(PageId id) const {
  const auto found = index_.find(id);
  if (found == index_.end()) return nullptr;
  __builtin_prefetch(found->second);
  found->second->page.prefetch();
  return &found->second->page;
}

PageCache::Slot& PageCache::take_slot() {
  if (!free_slots_.empty()) {
    Slot* const free = free_slots_.back();
    free_slots_.pop_back();
    return *free;
  }
  if (touched_slots_ < capacity_) return slot(touched_slots_++);
  while (true) {
    Slot& candidate = slot(std::exchange(hand_, (hand_ + 1) % capacity_));
    if (std::exchange(candidate.used_lately, false)) continue;
    index_.erase(candidate.owner);
    ++evictions_;
    return candidate;
  }
}

}  // namespace spillway::memory
