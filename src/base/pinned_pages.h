// The allocator keeps small blocks in pages, and gives a page back only when all of its blocks are free. So
// one block of 100 bytes can keep 64 KiB resident. PinnedPages adds up the pages that a set of blocks keeps.
// It knows mimalloc's sizes of page, and takes pages to be aligned to them. Any thread may call it.
//   PP1. The last few pages that each thread has emptied still count. A block that is alone in its page would
//        otherwise change the shared total twice, each time that a statement needs one of its size.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/metrics.h"
#include "base/units.h"

namespace spillway {

class PinnedPages {
 public:
  // A larger block has pages of its own.
  static constexpr size_t largest_block_bytes = 128 * KiB;

  // These return whether the block is the first in its page, or the last.
  bool add(uintptr_t address, size_t block_bytes);
  bool remove(uintptr_t address, size_t block_bytes);
  size_t bytes() const { return bytes_; }

 private:
  struct alignas(cache_line_bytes) Emptied {
    std::atomic<size_t> pages = 0;
  };

  std::atomic<uint16_t>& blocks_in_page_of(uintptr_t address, size_t block_bytes);

  // Pages that lie a multiple of 2 GiB apart share a counter, and so count as one.
  std::array<std::atomic<uint16_t>, 32768> small_pages_{};
  std::array<std::atomic<uint16_t>, 4096> medium_pages_{};
  std::array<Emptied, stripe_count> emptied_{};
  std::atomic<size_t> bytes_ = 0;
};

}  // namespace spillway
