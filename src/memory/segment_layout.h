// How a memory node's pages lie in its Segment: a header, the owner of each slot, and the slots. Kept pages
// outlive a release (R20), so this is a stored format. Raise the version whenever it changes, or CheckedPage's
// layout or checksums do. A node that finds another version starts empty, which is always safe.
#pragma once

#include <cstdint>
#include <type_traits>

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
  static constexpr uint64_t current_version = 0x5350'4c57'4d45'0001;  // "SPLWME", and a number.

  uint64_t version;
  uint64_t capacity_pages;
  uint64_t touched_slots;
  uint64_t page_in_hand;  // As an owner is written.
  Provenance provenance;
};

// The padding makes a slot an odd number of cache lines, so that the pages' headers use all of a cache's sets.
struct PageSlot {
  std::array<char, cache_line_bytes> padding;
  CheckedPage page;
};

static_assert(sizeof(SegmentHeader) == 72 && std::has_unique_object_representations_v<SegmentHeader>);
static_assert(sizeof(PageSlot) == 16'960);

struct SegmentLayout {
  static constexpr size_t alignment = 64 * KiB;  // No system's pages are larger.
  static constexpr size_t owners_offset = 4 * KiB;
  static constexpr uint64_t no_owner = 0;

  static uint64_t owner_for(PageId id) { return ~raw(id); }
  static PageId page_of(uint64_t owner) { return PageId{~owner}; }

  explicit SegmentLayout(size_t capacity_pages)
      : slots_offset(round_up(owners_offset + capacity_pages * sizeof(uint64_t), alignment)),
        bytes(slots_offset + capacity_pages * sizeof(PageSlot)) {}

  size_t slots_offset;
  size_t bytes;
};

}  // namespace spillway::memory
