// How a memory node's pages lie in its Segment: a header, the owner of each slot, the slots, and then
// for compressed pages a table for each slot and the dictionaries. Kept pages outlive a release (R20), so this is a stored format. Raise the version whenever it changes, or the
// layout or checksums of CheckedPage or CompressedLeaf do. A node that finds another version starts empty, which is always safe.
#pragma once

#include <algorithm>
#include <cstdint>
#include <type_traits>

#include "base/formats.h"
#include "base/units.h"
#include "log/protocol/lineage.h"
#include "memory/checked_page.h"
#include "memory/protocol.h"

namespace spillway::memory {

// What a node must remember with its pages. Each word is written whole, so a kill leaves it old or new.
struct Provenance {
  log::TimelinePoint point;   // S6 in service.h.
  Epoch newest_epoch{};       // S1.
  Incarnation incarnation{};  // The last that an owner has met.
};

struct SegmentHeader {
  static constexpr uint64_t current_version =
      0x5350'4c57'4d45'0000 + formats::kept_pages.version;  // "SPLWME", and a number.

  uint64_t version;
  uint64_t capacity_pages;
  uint64_t touched_slots;
  uint64_t page_in_hand;  // As an owner is written.
  Provenance provenance;
  uint64_t has_had_cells;  // Otherwise nobody reads their tables, which thus take no memory.
};

// The padding makes a slot an odd number of cache lines, so that the pages' headers use all of a cache's sets.
struct PageSlot {
  std::array<char, cache_line_bytes> padding;
  CheckedPage page;
};

enum class DictionaryId : uint8_t {};
inline constexpr DictionaryId no_dictionary{255};

struct StoredDictionary {
  page::Generation generation;  // With the root, the name of its tree.
  RootId root;
  uint32_t size;
  uint32_t checksum;
  std::array<char, 4 * KiB - 20> bytes;
};

// This and a rank are each written whole.
struct alignas(8) CellOwner {
  static constexpr PageId end_of_ids{uint64_t{1} << 48};

  PageId id() const { return PageId{page}; }

  uint64_t page : 48;
  DictionaryId dictionary : 8;
  uint64_t is_taken : 8;
};

inline constexpr size_t cells_in_a_slot = 8;  // At most so many begin there.

// A slot holds either one whole page, and then has an owner, or cells (cell_store.h), and then has a rank.
struct SlotOfCells {
  struct alignas(8) Rank {
    uint32_t cell_bytes;
    uint32_t ordinal;  // Among the slots whose cells have that size.
  };

  Rank rank;
  std::array<CellOwner, cells_in_a_slot> owners;
};

static_assert(sizeof(StoredDictionary) == 4 * KiB && sizeof(SlotOfCells) == 72);
static_assert(sizeof(SegmentHeader) == 80 && std::has_unique_object_representations_v<SegmentHeader>);
static_assert(sizeof(PageSlot) == 16'960);

struct SegmentLayout {
  static constexpr size_t alignment = 64 * KiB;  // No system's pages are larger.
  static constexpr size_t owners_offset = 4 * KiB;
  static constexpr uint64_t no_owner = 0;
  // Each also takes 16 KiB of the heap.
  static constexpr size_t slots_for_a_dictionary = 64;
  static constexpr size_t most_dictionaries = 255;

  static uint64_t owner_for(PageId id) { return ~raw(id); }
  static PageId page_of(uint64_t owner) { return PageId{~owner}; }

  explicit SegmentLayout(size_t capacity_pages)
      : slots_offset(round_up(owners_offset + capacity_pages * sizeof(uint64_t), alignment)),
        tables_offset(slots_offset + capacity_pages * sizeof(PageSlot)),
        dictionaries_offset(tables_offset + capacity_pages * sizeof(SlotOfCells)),
        dictionaries(std::min(1 + capacity_pages / slots_for_a_dictionary, most_dictionaries)),
        bytes(dictionaries_offset + dictionaries * sizeof(StoredDictionary)) {}

  size_t slots_offset;
  size_t tables_offset;
  size_t dictionaries_offset;
  size_t dictionaries;
  size_t bytes;
};

}  // namespace spillway::memory
