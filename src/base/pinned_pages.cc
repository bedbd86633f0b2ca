#include "base/pinned_pages.h"

#include "base/recent_blocks.h"

namespace spillway {
namespace {

constexpr size_t small_page_bytes = RecentBlocks::page_bytes;
constexpr size_t medium_page_bytes = 512 * KiB;

bool is_small(size_t block_bytes) { return block_bytes <= RecentBlocks::largest_block_bytes; }
size_t page_bytes(size_t block_bytes) { return is_small(block_bytes) ? small_page_bytes : medium_page_bytes; }

}  // namespace

bool PinnedPages::add(uintptr_t address, size_t block_bytes) {
  if (blocks_in_page_of(address, block_bytes)++ != 0) return false;
  bytes_ += page_bytes(block_bytes);
  return true;
}

bool PinnedPages::remove(uintptr_t address, size_t block_bytes) {
  if (--blocks_in_page_of(address, block_bytes) != 0) return false;
  bytes_ -= page_bytes(block_bytes);
  return true;
}

std::atomic<uint16_t>& PinnedPages::blocks_in_page_of(uintptr_t address, size_t block_bytes) {
  return is_small(block_bytes) ? small_pages_[address / small_page_bytes % small_pages_.size()]
                               : medium_pages_[address / medium_page_bytes % medium_pages_.size()];
}

}  // namespace spillway
