// What a check of the trees needs to know of a leaf that a store has built and found in order. It is two
// thousand times smaller than the leaf, so the leaves themselves need not cross the primary's link.
#pragma once

#include <cstdint>

#include "base/checksum.h"
#include "page/page.h"

namespace spillway::page {

struct LeafOutline {
  // All zeros unless the page is a whole leaf that is not quarantined.
  static LeafOutline of(const Page& page) {
    if (!page.is_leaf() || page.is_slice() || page.is_quarantined()) return {};
    return {checksum_of(page.root(), page.fences()), static_cast<uint16_t>(page.size()),
            static_cast<uint16_t>(Page::capacity_bytes - page.free_bytes())};
  }

  bool is_in_charge_of(RootId root, KeySpan fences) const {
    return place != 0 && place == checksum_of(root, fences);
  }

  uint32_t place = 0;  // A checksum of its tree and its fences.
  uint16_t entries = 0;
  uint16_t used_bytes = 0;

 private:
  static uint32_t checksum_of(RootId root, KeySpan fences) {
    const std::array<uint32_t, 2> head{raw(root), static_cast<uint32_t>(fences.lower.size())};
    return crc32c(fences.upper, crc32c(fences.lower, crc32c(bytes_of(head))));
  }
};

static_assert(sizeof(LeafOutline) == 8 && Plain<LeafOutline>);

}  // namespace spillway::page
