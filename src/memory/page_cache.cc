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

// A node of less than 1 MiB would lose more to its size classes than it could gain.
constexpr size_t least_slots_to_compress = 64;
// It begins before the refill takes the node for full, and so can tell that how much room there will be.
constexpr size_t reserved_slots_divisor = 32;
// Each takes some 50 us, for which a fetch may have to wait.
constexpr size_t most_compressions_at_once = 6;
constexpr size_t most_failed_compressions_at_once = 2;
constexpr size_t most_bytes_worth_compressing = 14 * KiB;
constexpr size_t most_compressed_pages_for_a_slot = 4;  // This bounds their index (M2).
// A payment uses a cold leaf twice.
constexpr unsigned recent_uses_of_a_hot_page = 8;
constexpr uint64_t chances_for_a_look = 8;
constexpr uint16_t periods_of_being_full = 16;

}  // namespace

PageCache::PageCache(size_t capacity_pages, std::shared_ptr<Segment> segment, Compression compression)
    : capacity_(capacity_pages),
      layout_(capacity_pages),
      segment_(segment ? std::move(segment) : std::make_shared<Segment>(layout_.bytes)),
      header_(usable_header()),
      owners_(reinterpret_cast<uint64_t*>(segment_->data() + SegmentLayout::owners_offset)),
      slots_(reinterpret_cast<Slot*>(segment_->data() + layout_.slots_offset)),
      reserved_slots_(compression == Compression::never || capacity_ < least_slots_to_compress
                          ? 0
                          : capacity_ / reserved_slots_divisor),
      cells_(slots_, reinterpret_cast<SlotOfCells*>(segment_->data() + layout_.tables_offset), capacity_),
      codec_({reinterpret_cast<StoredDictionary*>(segment_->data() + layout_.dictionaries_offset),
              layout_.dictionaries}) {
  // A refill brings millions of pages in minutes, and each time an index doubled, all fetches would wait.
  index_.reserve(capacity_);
  adopt_pages();
}

// It empties the segment unless that has this very layout.
SegmentHeader& PageCache::usable_header() const {
  CHECK(capacity_ > 0 && segment_->size() == layout_.bytes);
  SegmentHeader& header = *reinterpret_cast<SegmentHeader*>(segment_->data());
  if (header.version != SegmentHeader::current_version || header.capacity_pages != capacity_ ||
      header.touched_slots > capacity_) {
    segment_->release(0, layout_.bytes);
    header = {.version = SegmentHeader::current_version, .capacity_pages = capacity_};
  }
  return header;
}

// It reads only the owners. A look at 8 million pages would take as many faults.
void PageCache::adopt_pages() {
  is_in_use_.resize(header_.touched_slots);
  if (header_.has_had_cells != 0) adopt_cells();
  for (size_t index = 0; index < touched_slots(); ++index) {
    const bool has_cells = cells_.uses_slot(index);
    const bool has_page =
        !has_cells && owners_[index] != SegmentLayout::no_owner && owners_[index] != header_.page_in_hand &&
        !cells_by_page_.contains(owner_of(index)) && index_.emplace(owner_of(index), &slot(index)).second;
    is_in_use_[index] = has_cells || has_page;
    if (has_page) {
      policy_.add(index, policy_.history_of_a_known_page());
    } else {
      owners_[index] = SegmentLayout::no_owner;
      if (!has_cells) free_slots_.push_back(&slot(index));
    }
  }
}

void PageCache::prepare_for_cells() {
  header_.has_had_cells = 1;
  cells_by_page_.reserve(most_compressed_pages_for_a_slot * capacity_);
}

void PageCache::adopt_cells() {
  prepare_for_cells();
  const auto keeps = [this](CellOwner owner) {
    return SegmentLayout::owner_for(owner.id()) != header_.page_in_hand &&
           !cells_by_page_.contains(owner.id()) && codec_.add_user(owner.dictionary) &&
           cells_by_page_.emplace(owner.id(), Cell{}).second;
  };
  cells_.adopt(touched_slots(), keeps, [this](Cell cell) {
    cells_by_page_[cells_.owner_of(cell).id()] = cell;
    policy_.add(policy_.place_of_cell(cell), policy_.history_of_a_known_page());
  });
}

CheckedPage* PageCache::find(PageId id) {
  const auto found = index_.find(id);
  if (found == index_.end()) return nullptr;
  policy_.note_use(index_of(*found->second));
  return &found->second->page;
}

CheckedPage* PageCache::peek(PageId id) {
  const auto found = index_.find(id);
  return found == index_.end() ? nullptr : &found->second->page;
}

CompressedLeaf* PageCache::find_compressed(PageId id) {
  CompressedLeaf* const leaf = peek_compressed(id);
  if (leaf != nullptr) policy_.note_use(policy_.place_of_cell(cells_by_page_.at(id)));
  return leaf;
}

CompressedLeaf* PageCache::peek_compressed(PageId id) {
  const auto found = cells_by_page_.find(id);
  if (found == cells_by_page_.end()) return nullptr;
  const Cell cell = found->second;
  leaf_.load(id, cells_.owner_of(cell).dictionary, [&](std::string& bytes) { cells_.read(cell, bytes); });
  return &leaf_;
}

void PageCache::store_changed(PageId id) {
  const Cell cell = cells_by_page_.at(id);
  if (cells_.suits(cell, leaf_.bytes().size())) return cells_.write(cell, leaf_.bytes());
  const DictionaryId dictionary = cells_.owner_of(cell).dictionary;
  if (leaf_.bytes().size() > CellStore::most_bytes) {
    expand(id);
    return;
  }
  // Only compress() makes a dictionary, so this one stays even if it has no user for a moment.
  insert_compressed(id, dictionary, remove_compressed(cell));
  keep_slots_free();
}

CheckedPage* PageCache::expand_if_hot(PageId id, bool is_fetch) {
  if (!cells_by_page_.contains(id) || !is_worth_expanding(id, is_fetch)) return nullptr;
  CHECK(peek_compressed(id) != nullptr);
  expand(id);
  return find(id);
}

// From `leaf_`. A damaged one is given up.
void PageCache::expand(PageId id) {
  std::string image;
  const bool is_sound = leaf_.version() && leaf_.write_image(image);
  const History history = remove_compressed(cells_by_page_.at(id));
  if (is_sound && !insert(id, history).assign_image(id, image)) erase(id);
}

bool PageCache::is_worth_expanding(PageId id, bool is_fetch) {
  RecentUse& recent = recent_uses_[raw(id) % recent_uses_.size()];
  recent = {id, recent.page == id ? recent.count + 1 : 1};
  if (recent.count >= recent_uses_of_a_hot_page) {
    recent = {};
    return true;
  }
  if (!is_fetch) return false;
  if (free_slot_count() > 2 * reserved_slots_) return true;
  return policy_.was_used_in_this_period(policy_.place_of_cell(cells_by_page_.at(id))) &&
         ++chances_to_expand_ % chances_for_a_look == 0 && make_way_for_a_page();
}

bool PageCache::make_way_for_a_page() {
  if (const std::optional<size_t> cool = policy_.find_cool_slot()) return compress(*cool);
  const std::optional<Place> idle = policy_.find_idle_page();
  if (idle) give_up(*idle);
  return idle.has_value();
}

CheckedPage& PageCache::find_or_insert(PageId id) {
  if (CheckedPage* page = find(id)) return *page;
  erase(id);
  return insert(id, policy_.history_of_a_known_page());
}

CheckedPage& PageCache::find_or_create(PageId id) {
  if (CheckedPage* page = find(id)) return *page;
  erase(id);
  return insert(id, policy_.history_of_a_new_page());
}

CheckedPage& PageCache::insert(PageId id, const History& history) {
  keep_slots_free();
  const size_t index = take_slot();
  owners_[index] = SegmentLayout::owner_for(id);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // The slot is in hand before its content changes.
  policy_.add(index, history);
  index_.emplace(id, &slot(index));
  return slot(index).page;
}

// From `leaf_`.
void PageCache::insert_compressed(PageId id, DictionaryId dictionary, const History& history) {
  const Bytes bytes = leaf_.bytes();
  CHECK(codec_.add_user(dictionary));
  // The pages that are given up for a slot may leave room in this very class.
  while (!cells_.has_room_for(bytes.size()) && free_slot_count() == 0) give_up(policy_.choose_to_give_up());
  if (header_.has_had_cells == 0) prepare_for_cells();
  if (!cells_.has_room_for(bytes.size())) cells_.add_slot(take_slot(), bytes.size());
  const Cell cell = cells_.add({.page = raw(id), .dictionary = dictionary, .is_taken = 1}, bytes);
  policy_.add(policy_.place_of_cell(cell), history);
  cells_by_page_.emplace(id, cell);
}

void PageCache::keep_slots_free() {
  for (size_t tries = 0, failures = 0; free_slot_count() < reserved_slots_; ++tries) {
    if (tries == most_compressions_at_once || failures == most_failed_compressions_at_once) return;
    const std::optional<size_t> index = policy_.choose_to_compress();
    if (!index) return;
    failures += compress(*index) ? 0 : 1;
  }
}

// The page is in neither place for a moment, so a kill may lose it, but leaves no half of it.
bool PageCache::compress(size_t index) {
  if (!has_room_in_index()) return false;
  const PageId id = owner_of(index);
  const page::Page* const page = slot(index).page.page_if_intact();  // B2. Its next use finds any damage too.
  if (page != nullptr && page->is_leaf() && !page->is_quarantined() && id < CellOwner::end_of_ids) {
    const DictionaryId dictionary = codec_.dictionary_for(*page);
    leaf_.compress(*page, dictionary);
    if (leaf_.bytes().size() <= most_bytes_worth_compressing) {
      insert_compressed(id, dictionary, remove_whole(index));
      return true;
    }
  }
  policy_.note_incompressible(index);
  return false;
}

bool PageCache::has_room_in_index() const {
  return reserved_slots_ > 0 && compressed_pages() < most_compressed_pages_for_a_slot * capacity_;
}

// Once it has had to give pages up, it promises nothing, so that the primary chooses what it sends.
size_t PageCache::expected_capacity() const {
  if (compressed_pages() == 0) return capacity_;
  const bool has_been_full =
      period_of_last_eviction_ &&
      static_cast<uint16_t>(policy_.period() - *period_of_last_eviction_) < periods_of_being_full;
  if (has_been_full && free_slot_count() <= reserved_slots_) return size();
  const size_t slots = free_slot_count() + policy_.compressible_pages();
  const double pages_in_a_slot =
      std::min(cells_.cells_for_a_slot(), double{most_compressed_pages_for_a_slot});
  return size() - policy_.compressible_pages() +
         static_cast<size_t>(static_cast<double>(slots) * pages_in_a_slot);
}

void PageCache::erase(PageId id) {
  if (const auto whole = index_.find(id); whole != index_.end()) {
    remove_whole(index_of(*whole->second));
  } else if (const auto compressed = cells_by_page_.find(id); compressed != cells_by_page_.end()) {
    remove_compressed(compressed->second);
  }
}

PageCache::History PageCache::remove_whole(size_t index) {
  CHECK(index_.erase(owner_of(index)) == 1);
  owners_[index] = SegmentLayout::no_owner;
  std::atomic_signal_fence(std::memory_order_seq_cst);  // Before the slot gets other content.
  free_slot(index);
  return policy_.remove(index);
}

PageCache::History PageCache::remove_compressed(Cell cell) {
  const CellOwner owner = cells_.owner_of(cell);
  CHECK(cells_by_page_.erase(owner.id()) == 1);
  codec_.remove_user(owner.dictionary);
  const History history = policy_.remove(policy_.place_of_cell(cell));
  const auto [moved, freed_slot] = cells_.remove(cell);
  if (moved) {
    cells_by_page_.at(cells_.owner_of(cell).id()) = cell;
    policy_.add(policy_.place_of_cell(cell), policy_.remove(policy_.place_of_cell(*moved)));
  }
  if (freed_slot) free_slot(*freed_slot);
  return history;
}

void PageCache::give_up(Place place) {
  const std::optional<Cell> cell = policy_.cell_at(place);
  cell ? remove_compressed(*cell) : remove_whole(place);
  ++evictions_;
  period_of_last_eviction_ = policy_.period();
}

void PageCache::free_slot(size_t index) {
  is_in_use_[index] = false;
  free_slots_.push_back(&slot(index));
}

void PageCache::clear() {
  for (size_t index = 0; index < touched_slots(); ++index) {
    if (policy_.holds(index)) remove_whole(index);
    for (Cell cell = index * cells_in_a_slot; cell < (index + 1) * cells_in_a_slot; ++cell) {
      while (policy_.holds(policy_.place_of_cell(cell))) remove_compressed(cell);
    }
  }
  CHECK(size() == 0);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // The caller changes the provenance next.
}

void PageCache::visit_slots(size_t first, size_t count,
                            absl::FunctionRef<void(PageId, std::optional<Lsn>)> visit) const {
  std::string header;
  for (size_t index = first; index < touched_slots() && index - first < count; ++index) {
    if (policy_.holds(index)) visit(owner_of(index), slot(index).page.version());
    for (Cell cell = index * cells_in_a_slot; cell < (index + 1) * cells_in_a_slot; ++cell) {
      if (!policy_.holds(policy_.place_of_cell(cell))) continue;
      cells_.read(cell, header, CompressedLeaf::header_bytes);
      visit(cells_.owner_of(cell).id(), CompressedLeaf::version_in(header));
    }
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
  if (const auto found = index_.find(id); found != index_.end()) return &found->second->page;
  if (const auto found = cells_by_page_.find(id); found != cells_by_page_.end())
    cells_.preload(found->second);
  return nullptr;
}

size_t PageCache::take_slot() {
  while (free_slot_count() == 0) give_up(policy_.choose_to_give_up());
  std::deque<Slot*>& empty = free_slots_.empty() ? released_slots_ : free_slots_;
  if (empty.empty()) {
    is_in_use_.push_back(true);
    header_.touched_slots = touched_slots();
    return touched_slots() - 1;
  }
  const size_t index = index_of(*empty.back());
  empty.pop_back();
  is_in_use_[index] = true;
  return index;
}

}  // namespace spillway::memory
