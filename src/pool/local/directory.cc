#include "pool/local/directory.h"

#include <algorithm>
#include <cstring>

#include "base/memory_account.h"

namespace spillway::pool {

Directory::Directory(uint64_t block_pages)
    : slot_memory_(max_pages / block_pages * sizeof(Slot), Growth::gradual),
      slots_(reinterpret_cast<std::atomic<Slot>*>(slot_memory_.data())),
      block_bits_(std::countr_zero(block_pages)),
      index_mask_(block_pages - 1) {
  CHECK(std::has_single_bit(block_pages) && block_pages <= DirectoryOptions().block_pages);
}

Directory::Block* Directory::open_block(PageId id) {
  std::atomic<Slot>& slot = slot_of(id);
  while (true) {
    Slot seen = slot.load();
    if (seen.state() == State::none) {
      add_block(id);
    } else if (slot.compare_exchange_strong(seen, Slot(seen.block(), State::open))) {
      return seen.block();
    }
  }
}

void Directory::add_block(PageId id) {
  const ChargedTo nobody(nullptr);  // Not the statement that happens to come first.
  const std::lock_guard lock(growth_mutex_);
  const Slot seen = slot_of(id).load();
  if (seen.state() != State::none) return;
  if (vacant_numbers_.empty()) {
    vacant_numbers_.push_back(first_pages_.size());
    first_pages_.emplace_back();
  }
  const size_t number = vacant_numbers_.back();
  vacant_numbers_.pop_back();
  const size_t chunk = number / blocks_per_chunk();
  if (chunk == chunks_.size()) chunks_.push_back(std::make_unique<LazyMemory>(chunk_bytes));
  auto* const block =
      reinterpret_cast<Block*>(chunks_[chunk]->data() + number % blocks_per_chunk() * block_bytes());
  touched_slot_pages_.insert((raw(id) >> block_bits_) * sizeof(Slot) / LazyMemory::system_page_bytes());
  block->floor = seen.floor();
  block->number = number;
  first_pages_[number] = first_of_block(id);
  ++block_count_;
  slot_of(id) = Slot(block, State::open);
}

size_t Directory::block_bytes() const {
  return round_up(sizeof(Block) + block_pages() * (sizeof(Entry) + sizeof(uint8_t)), cache_line_bytes);
}

std::span<char> Directory::take_memory_to_populate() {
  const std::lock_guard lock(growth_mutex_);
  if (chunks_.size() * blocks_per_chunk() - block_count_ >= blocks_per_chunk() / 8) return {};
  chunks_.push_back(std::make_unique<LazyMemory>(chunk_bytes));
  return {chunks_.back()->data(), chunk_bytes};
}

Lsn Directory::floor_of(PageId id) const {
  const Slot seen = slot_of(id).load();
  return seen.state() == State::none ? seen.floor() : seen.block()->floor;
}

size_t Directory::block_numbers() const {
  const std::lock_guard lock(growth_mutex_);
  return first_pages_.size();
}

std::optional<PageId> Directory::block_numbered(size_t number) const {
  const std::lock_guard lock(growth_mutex_);
  return first_pages_[number];
}

size_t Directory::memory_bytes() const {
  const std::lock_guard lock(growth_mutex_);
  return chunks_.size() * chunk_bytes + first_pages_.size() * sizeof(first_pages_[0]) +
         touched_slot_pages_.size() * LazyMemory::system_page_bytes();
}

bool Directory::change_state(PageId first, State from, State to) {
  Slot seen = slot_of(first).load();
  return seen.state() == from && slot_of(first).compare_exchange_strong(seen, Slot(seen.block(), to));
}

bool Directory::close_if_unused(PageId first, Lsn forwarded) {
  if (change_state(first, State::open, State::watched)) return false;
  return floor_if_idle(*slot_of(first).load().block(), forwarded) &&
         change_state(first, State::watched, State::closed);
}

bool Directory::forget(PageId first, Lsn forwarded) {
  Slot seen = slot_of(first).load();
  if (seen.state() != State::closed) return false;
  Block& block = *seen.block();
  // Whoever had a pin when the block was closed may have changed it since, without a lookup.
  const std::optional<Lsn> floor = floor_if_idle(block, forwarded);
  if (!floor || !slot_of(first).compare_exchange_strong(seen, Slot(*floor))) {
    change_state(first, State::closed, State::open);
    return false;
  }
  for (Entry& entry : std::span(block.entries(), block_pages())) {
    CHECK(entry.pins.load(std::memory_order_relaxed) == 0 && !entry.residence.is_resident());  // D1.
    entry.residence = {};
    entry.holder.store(memory::Holder::nobody(), std::memory_order_relaxed);
  }
  std::memset(leeway_codes_of(block), 0, block_pages());
  block.is_learned = false;

  const std::lock_guard lock(growth_mutex_);
  first_pages_[block.number].reset();
  vacant_numbers_.push_back(block.number);
  --block_count_;
  return true;
}

// A page whose redo has yet to be forwarded needs its holder. And the stores may never get that redo.
std::optional<Lsn> Directory::floor_if_idle(Block& block, Lsn forwarded) const {
  if (block.holds > 0) return std::nullopt;
  Lsn floor = block.floor;
  for (Entry& entry : std::span(block.entries(), block_pages())) {
    if (entry.residence.glance().is_resident()) return std::nullopt;  // Its latch may favour readers.
    const std::unique_lock lock(entry.latch, std::try_to_lock);
    const Residence& residence = entry.residence;
    if (!lock || entry.pins > 0 || residence.is_resident() || residence.is_being_fetched())
      return std::nullopt;
    if (residence.version() != no_lsn) floor = std::max(floor, residence.version() + 1);  // D4.
  }
  return floor <= forwarded ? std::optional(floor) : std::nullopt;
}

}  // namespace spillway::pool
