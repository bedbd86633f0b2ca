// The page directory: an entry of 16 bytes for every page in or near the hot data. Entries come in blocks of
// consecutive pages, and a flat table leads from a page's id to its block (journal/bounded-directory.md).
//   D1. An entry never moves. A pointer to it needs no revalidation until its task suspends, or for as long
//       as that has a pin on the page or a Hold. That is why a page's latch and pins live here and not in its
//       frame.
//   D2. While a page is not resident, its entry holds the page's exact version, or says that the
//       version has yet to be learned from storage (R8). While it is resident, the page holds it.
//       A page that is free has a version too, but no copy anywhere.
//   D3. `holder` is a hint. If it is wrong, a fetch comes back empty or fails its check.
//   D4. A block that is forgotten leaves a floor: a durable position after all versions that it had. So a
//       store that lags cannot pass off an older version as the latest when the block is learned again.
#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/check.h"
#include "base/ids.h"
#include "base/lazy_memory.h"
#include "base/units.h"
#include "memory/holder.h"
#include "page/page.h"
#include "pool/local/directory_options.h"
#include "pool/local/page_latch.h"
#include "pool/local/withheld_pages.h"

namespace spillway::pool {

// Why a page is being fetched, from the most pressing reason to the least. All fetches of long work count
// as a scan's.
enum class Purpose : uint8_t { demand, scan };

// Where a page is, whether it is being fetched, and how often it has been, in one word.
class Residence {
 public:
  bool is_unknown() const { return place_ == Place::unknown; }
  bool is_absent() const { return place_ == Place::absent; }
  bool is_resident() const { return place_ == Place::resident; }
  bool is_freed() const { return place_ == Place::freed; }
  Lsn version() const {
    CHECK(!is_resident());
    return Lsn{value_};
  }
  page::Page* page() const {
    CHECK(is_resident());
    return reinterpret_cast<page::Page*>(value_ & ~slice_bit);
  }
  // Whether it was one when it got its frame.
  bool may_be_slice() const { return (value_ & slice_bit) != 0; }
  // A copy for a caller who lacks the latch, and so may only take it as a hint.
  [[clang::no_sanitize("thread")]] Residence glance() const {
    const uint64_t word = *reinterpret_cast<const volatile uint64_t*>(this);
    return std::bit_cast<Residence>(word);
  }

  void set_absent(Lsn version) {
    CHECK(raw(version) >> value_bits == 0);
    place_ = Place::absent;
    value_ = raw(version);
  }
  void set_freed(Lsn version) {
    set_absent(version);
    place_ = Place::freed;
    heat_ = 0;
  }
  void set_resident(page::Page& page) {
    place_ = Place::resident;
    value_ = reinterpret_cast<uintptr_t>(&page) | (page.is_slice() ? slice_bit : 0);
  }

  bool is_being_fetched() const { return is_being_fetched_; }
  Purpose purpose() const { return purpose_; }
  void begin_fetch(Purpose purpose) {
    is_being_fetched_ = true;
    is_storage_asked_ = false;
    purpose_ = purpose;
  }
  void end_fetch() { is_being_fetched_ = is_storage_asked_ = false; }

  bool is_storage_asked() const { return is_storage_asked_; }
  void set_storage_asked() {
    CHECK(is_being_fetched_);
    is_storage_asked_ = true;
  }

  // It rises with each miss that a transaction waits for, and fades. The refill goes by it.
  static constexpr uint8_t max_heat = 3;
  uint8_t heat() const { return heat_; }
  void warm() { heat_ += heat_ < max_heat ? 1 : 0; }
  void cool() { heat_ -= heat_ > 0 ? 1 : 0; }

 private:
  enum class Place : uint8_t { unknown, absent, resident, freed };
  static constexpr uint64_t slice_bit = 1;
  static constexpr int value_bits = 57;  // Over four years of log at 1 GB/s.

  uint64_t value_ : value_bits;
  Place place_ : 2;
  uint8_t heat_ : 2;
  Purpose purpose_ : 1;
  bool is_being_fetched_ : 1;
  bool is_storage_asked_ : 1;
};

// A resident page may also be a slice, or blank: created, and not formatted yet.
inline bool is_whole(const page::Page& page) { return page.kind() != page::Kind::blank && !page.is_slice(); }

// All zeros is the entry of a page about which nothing is known.
struct Entry {
  Residence residence;  // Guarded by `latch`, as is the content of a resident page.
  PageLatch latch;
  std::atomic<uint16_t> pins;
  std::atomic<memory::Holder> holder;
};

static_assert(sizeof(Entry) == 16);

// Tasks on any worker may call it.
class Directory {
  // Its entries follow it, and then a byte for each (Leeways).
  struct alignas(cache_line_bytes) Block {
    Lsn floor;  // From when it was last forgotten.
    size_t number;
    std::atomic<uint32_t> holds;
    std::atomic<bool> is_learned;

    Entry* entries() { return reinterpret_cast<Entry*>(this + 1); }
  };

 public:
  static constexpr uint64_t max_pages = uint64_t{1} << 32;  // 64 TiB.
  // Ids are given out in regions, one after the other, and one of the first pages of each stays in use. So
  // a new primary knows where the database ends, however much of it has been freed.
  static constexpr uint64_t pages_per_region = 32 * 1024;

  // The totals, and the map of each region.
  static bool is_allocator_page(PageId id) { return id == PageId{0} || raw(id) % pages_per_region == 1; }

  // Keeps a page's block from being forgotten. Unlike a pin, it lets the page leave the cache.
  class Hold {
   public:
    Hold(Directory& directory, PageId id) : block_(directory.block_of(id)) { ++block_.holds; }
    Hold(const Hold&) = delete;
    Hold& operator=(const Hold&) = delete;
    ~Hold() { --block_.holds; }

    bool is_learned() const { return block_.is_learned; }
    void mark_learned() { block_.is_learned = true; }

   private:
    Block& block_;
  };

  explicit Directory(uint64_t block_pages = DirectoryOptions().block_pages);

  // These two count as a use of the page's block, and add it if there is none.
  Entry& operator[](PageId id) { return block_of(id).entries()[place_of(id)]; }
  uint8_t& leeway_code(PageId id) { return leeway_codes_of(block_of(id))[raw(id) & index_mask_]; }

  // These do neither. Null if the block is not there, or is about to be forgotten.
  Entry* find(PageId id) {
    Block* const block = find_block(id);
    return block == nullptr ? nullptr : &block->entries()[place_of(id)];
  }
  // Whether all versions in the page's block are known.
  bool is_learned(PageId id) {
    const Block* const block = find_block(id);
    return block != nullptr && block->is_learned;
  }
  Lsn floor_of(PageId id) const;  // D4.

  uint64_t block_pages() const { return index_mask_ + 1; }
  PageId first_of_block(PageId id) const { return PageId{raw(id) & ~index_mask_}; }
  uint64_t size_pages() const { return block_count_ * block_pages(); }
  // For walks. Each block has a number below this for as long as it stays.
  size_t block_numbers() const;
  // Its first page. Nothing if the number is vacant.
  std::optional<PageId> block_numbered(size_t number) const;

  // One task forgets blocks, in two steps. Between them, all tasks that were running must suspend or end
  // (D1). A block is closed if nobody has used it since the last such call, none of its pages is resident,
  // pinned or being fetched, and all their redo lies before `forwarded`. Any use opens it again, and forget()
  // then fails.
  bool close_if_unused(PageId first, Lsn forwarded);
  bool forget(PageId first, Lsn forwarded);

  // Memory that the next blocks will take and that nobody has touched. Empty if there is enough that is not.
  std::span<char> take_memory_to_populate();
  // That of forgotten blocks is used again, and is not given back to the system.
  size_t memory_bytes() const;

  WithheldPages& withheld() { return withheld_; }

 private:
  static constexpr size_t chunk_bytes = 2 * MiB;  // One huge page.

  // A lookup has to test for a missing block anyway. So it learns at no cost that it is the first to use a
  // block that is being watched.
  enum class State : uint8_t { none, open, watched, closed };

  // A block and its state, or else the floor, in one word. All zeros is that of a block that never was.
  class Slot {
   public:
    explicit Slot(Lsn floor) : word_(raw(floor) << state_bits) {}
    Slot(Block* block, State state) : word_(reinterpret_cast<uintptr_t>(block) | raw(state)) {}

    State state() const { return static_cast<State>(word_ & state_mask); }
    Block* block() const { return reinterpret_cast<Block*>(word_ & ~state_mask); }
    Lsn floor() const { return Lsn{word_ >> state_bits}; }

   private:
    static constexpr int state_bits = 2;
    static constexpr uint64_t state_mask = (1 << state_bits) - 1;

    uint64_t word_;
  };

  // Four entries share a cache line, and hot leaves often have neighbouring ids. So neighbours lie apart.
  size_t place_of(PageId id) const { return (raw(id) ^ (raw(id) % 4 * 16)) & index_mask_; }
  std::atomic<Slot>& slot_of(PageId id) const { return slots_[raw(id) >> block_bits_]; }
  Block& block_of(PageId id) {
    CHECK(raw(id) < max_pages);
    const Slot seen = slot_of(id).load(std::memory_order_acquire);
    if (seen.state() != State::open) [[unlikely]] {
      return *open_block(id);
    }
    return *seen.block();
  }
  Block* find_block(PageId id) {
    if (raw(id) >= max_pages) return nullptr;
    const Slot seen = slot_of(id).load(std::memory_order_acquire);
    return seen.state() == State::open || seen.state() == State::watched ? seen.block() : nullptr;
  }
  uint8_t* leeway_codes_of(Block& block) const {
    return reinterpret_cast<uint8_t*>(block.entries() + block_pages());
  }

  Block* open_block(PageId id);
  void add_block(PageId id);
  size_t block_bytes() const;
  size_t blocks_per_chunk() const { return chunk_bytes / block_bytes(); }
  bool change_state(PageId first, State from, State to);
  std::optional<Lsn> floor_if_idle(Block& block, Lsn forwarded) const;

  LazyMemory slot_memory_;
  std::atomic<Slot>* const slots_;
  const int block_bits_;
  const uint64_t index_mask_;

  alignas(cache_line_bytes) mutable std::mutex growth_mutex_;
  std::vector<std::unique_ptr<LazyMemory>> chunks_;
  std::deque<std::optional<PageId>> first_pages_;  // By the blocks' numbers.
  std::deque<size_t> vacant_numbers_;
  std::set<size_t> touched_slot_pages_;
  std::atomic<uint64_t> block_count_ = 0;
  alignas(cache_line_bytes) WithheldPages withheld_;
};

}  // namespace spillway::pool
