#include "memory/page_cache.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/units.h"

namespace spillway::memory {
namespace {

constexpr size_t slots_kept_for_reuse = 64;
constexpr size_t bytes_populated_ahead = 8 * MiB;
// Any change to the process's mappings waits for the piece that is under way.
constexpr size_t bytes_populated_at_once = 512 * KiB;

}  // namespace

PageCache::PageCache(size_t capacity_pages, std::shared_ptr<Segment> segment)
    : capacity_(capacity_pages),
      layout_(capacity_pages),
      segment_(segment ? std::move(segment) : std::make_shared<Segment>(layout_.bytes)),
      header_(*reinterpret_cast<SegmentHeader*>(segment_->data())),
      owners_(reinterpret_cast<uint64_t*>(segment_->data() + SegmentLayout::owners_offset)),
      slots_(reinterpret_cast<Slot*>(segment_->data() + layout_.slots_offset)) {
  CHECK(capacity_pages > 0 && segment_->size() == layout_.bytes);
  // A refill brings millions of pages in minutes, and each time the index doubled, all fetches would wait.
  index_.reserve(capacity_pages);
  if (header_.version == SegmentHeader::current_version && header_.capacity_pages == capacity_ &&
      header_.touched_slots <= capacity_) {
    adopt_pages();
  } else {
    format_segment();
  }
}

void PageCache::format_segment() {
  segment_->release(0, layout_.bytes);
  header_ = {.version = SegmentHeader::current_version, .capacity_pages = capacity_};
}

// It reads only the owners. A look at 8 million pages would take as many faults.
void PageCache::adopt_pages() {
  is_in_use_.resize(header_.touched_slots);
  was_used_lately_.resize(header_.touched_slots);
  for (size_t index = 0; index < touched_slots(); ++index) {
    is_in_use_[index] = owners_[index] != SegmentLayout::no_owner && owners_[index] != header_.page_in_hand &&
                        index_.emplace(owner_of(index), &slot(index)).second;
    if (is_in_use_[index]) continue;
    owners_[index] = SegmentLayout::no_owner;
    free_slots_.push_back(&slot(index));
  }
}

CheckedPage* PageCache::find(PageId id) {
  const auto found = index_.find(id);
  if (found == index_.end()) return nullptr;
  was_used_lately_[index_of(*found->second)] = true;
  probation_.note_use(index_of(*found->second));
  return &found->second->page;
}

CheckedPage* PageCache::peek(PageId id) {
  const auto found = index_.find(id);
  return found == index_.end() ? nullptr : &found->second->page;
}

CheckedPage& PageCache::find_or_insert(PageId id) {
  if (CheckedPage* page = find(id)) return *page;
  return insert(id).page;
}

CheckedPage& PageCache::find_or_create(PageId id) {
  if (CheckedPage* page = find(id)) return *page;
  Slot& taken = insert(id);
  probation_.add(index_of(taken));
  return taken.page;
}

PageCache::Slot& PageCache::insert(PageId id) {
  if (const std::optional<size_t> victim = size() == capacity_ ? probation_.choose_victim() : std::nullopt) {
    erase(owner_of(*victim));
    ++evictions_;
  }
  Slot& taken = take_slot();
  probation_.remove(index_of(taken));
  is_in_use_[index_of(taken)] = true;
  owners_[index_of(taken)] = SegmentLayout::owner_for(id);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // The slot is in hand before its content changes.
  was_used_lately_[index_of(taken)] = false;
  index_.emplace(id, &taken);
  return taken;
}

void PageCache::erase(PageId id) {
  const auto erased = index_.extract(id);
  if (!erased) return;
  is_in_use_[index_of(*erased.mapped())] = false;
  owners_[index_of(*erased.mapped())] = SegmentLayout::no_owner;
  probation_.remove(index_of(*erased.mapped()));
  free_slots_.push_back(erased.mapped());
}

void PageCache::clear() {
  for (size_t index = 0; index < touched_slots(); ++index) {
    if (is_in_use_[index]) erase(owner_of(index));
  }
  std::atomic_signal_fence(std::memory_order_seq_cst);  // The caller changes the provenance next.
}

void PageCache::visit_slots(size_t first, size_t count,
                            absl::FunctionRef<void(PageId, const CheckedPage&)> visit) const {
  for (size_t index = first; index < touched_slots() && index - first < count; ++index) {
    if (is_in_use_[index]) visit(owner_of(index), slot(index).page);
  }
}

bool PageCache::release_a_slot() {
  if (free_slots_.size() <= slots_kept_for_reuse) return false;
  const size_t index = index_of(*released_slots_.emplace_back(free_slots_.front()));
  free_slots_.pop_front();
  // A slot shares one of the system's pages with each neighbour. Whichever empties last releases it.
  const size_t reach = std::min(LazyMemory::system_page_bytes() - 1, sizeof(Slot));
  const size_t before = index > 0 && !is_in_use_[index - 1] ? reach : 0;
  const size_t after = index + 1 == touched_slots() || !is_in_use_[index + 1] ? reach : 0;
  const size_t offset = layout_.slots_offset + index * sizeof(Slot);
  segment_->release(offset - before, offset + sizeof(Slot) + after);
  return true;
}

std::span<char> PageCache::take_memory_to_populate() {
  const size_t touched_bytes = touched_slots() * sizeof(Slot);
  const size_t first = std::max(populated_bytes_, round_up(touched_bytes, LazyMemory::system_page_bytes()));
  const size_t end = first + bytes_populated_at_once;
  if (end > std::min(touched_bytes + bytes_populated_ahead, capacity_ * sizeof(Slot))) return {};
  populated_bytes_ = end;
  return {segment_->data() + layout_.slots_offset + first, bytes_populated_at_once};
}

const CheckedPage* PageCache::prefetch_page(PageId id) const {
  const auto found = index_.find(id);
  if (found == index_.end()) return nullptr;
  found->second->page.preload_header();
  return &found->second->page;
}

PageCache::Slot& PageCache::take_slot() {
  if (std::deque<Slot*>& empty = free_slots_.empty() ? released_slots_ : free_slots_; !empty.empty()) {
    Slot* const free = empty.back();
    empty.pop_back();
    return *free;
  }
  if (touched_slots() < capacity_) {
    is_in_use_.push_back(false);
    was_used_lately_.push_back(false);
    header_.touched_slots = touched_slots();
    return slot(touched_slots() - 1);
  }
  while (true) {
    const size_t index = std::exchange(hand_, (hand_ + 1) % capacity_);
    if (was_used_lately_[index]) {
      was_used_lately_[index] = false;
      continue;
    }
    index_.erase(owner_of(index));
    ++evictions_;
    return slot(index);
  }
}

}  // namespace spillway::memory
