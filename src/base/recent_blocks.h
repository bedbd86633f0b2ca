// mimalloc gives out every free block of a page before it uses a freed one again. So blocks that live for a
// microsecond wander through 64 KiB for each size, and each is a miss of the processor's cache. RecentBlocks
// stands before the allocator, and gives out first what was freed last. One thread uses it.
//   RCB1. For each size it keeps blocks of one page only: that which the allocator gave from last, and so has
//        open anyway. It therefore adds no holes (MA5).
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <new>
#include <utility>

#include "base/units.h"

namespace spillway {

class RecentBlocks {
 public:
  // Of the allocator's small pages.
  static constexpr size_t page_bytes = 64 * KiB;
  static constexpr size_t largest_block_bytes = page_bytes / 4;

  // `allocate_new` takes a size, and may return null.
  void* allocate(size_t bytes, auto allocate_new) {
    if (bytes > largest_block_bytes) return allocate_new(bytes);
    Size& size = size_for(bytes);
    if (size.freed != nullptr) return std::exchange(size.freed, size.freed->next);
    void* const block = allocate_new((((bytes - 1) >> step_bits(bytes)) + 1) << step_bits(bytes));
    size.page = page_of(block);
    return block;
  }

  // False if the block must go back to the allocator. `bytes` is what was asked for.
  [[nodiscard]] bool keep(void* block, size_t bytes) {
    if (bytes > largest_block_bytes) return false;
    Size& size = size_for(bytes);
    if (page_of(block) != size.page) return false;  // RCB1.
    size.freed = new (block) Freed{size.freed};
    return true;
  }

 private:
  struct Freed {
    Freed* next;
  };
  struct Size {
    Freed* freed = nullptr;
    uintptr_t page = 0;
  };

  // As in the allocator, sizes lie at least 16 bytes apart, and four of them between two powers of two.
  static int step_bits(size_t bytes) { return std::max(4, static_cast<int>(std::bit_width(bytes - 1)) - 3); }
  Size& size_for(size_t bytes) {
    const auto step = static_cast<size_t>(step_bits(bytes));
    return sizes_[4 * (step - 4) + ((bytes - 1) >> step)];
  }
  static uintptr_t page_of(const void* block) { return reinterpret_cast<uintptr_t>(block) / page_bytes; }

  std::array<Size, size_t{4} * (std::bit_width(largest_block_bytes - 1) - 5)> sizes_;
};

}  // namespace spillway
