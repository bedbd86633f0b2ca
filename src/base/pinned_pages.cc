#include "base/pinned_pages.h"

#include "base/recent_blocks.h"

namespace spillway {
namespace {

constexpr size_t small_page_bytes = RecentBlocks::page_bytes;
constexpr size_t medium_page_bytes = 512 * KiB;
constexpr size_t most_emptied_pages = 6;  // PP1.

bool is_small(size_t block_bytes) { return block_bytes <= RecentBlocks::largest_block_bytes; }
size_t page_bytes(size_t block_bytes) { return is_small(block_bytes) ? small_page_bytes : medium_page_bytes; }

}  // namespace

bool PinnedPages::add(uintptr_t address, size_t block_bytes) {
  if (blocks_in_page_of(address, block_bytes)++ != 0) return false;
  std::atomic<size_t>& emptied = emptied_[stripe_of_this_thread()].pages;
  size_t count = emptied.load(std::memory_order_relaxed);
  if (!is_small(block_bytes) || count == 0 || !emptied.compare_exchange_strong(count, count - 1))
    bytes_ += page_bytes(block_bytes);
  return true;
}

bool PinnedPages::remove(uintptr_t address, size_t block_bytes) {
  if (--blocks_in_page_of(address, block_bytes) != 0) return false;
  std::atomic<size_t>& emptied = emptied_[stripe_of_this_thread()].pages;
  size_t count = emptied.load(std::memory_order_relaxed);
  if (!is_small(block_bytes) || count == most_emptied_pages ||
      !emptied.compare_exchange_strong(count, count + 1))
    bytes_ -= page_bytes(block_bytes);
  return true;
}

std::atomic<uint16_t>& PinnedPages::blocks_in_page_of(uintptr_t address, size_t block_bytes) {
  return is_small(block_bytes) ? small_pages_[address / small_page_bytes % small_pages_.size()]
                               : medium_pages_[address / medium_page_bytes % medium_pages_.size()];
}

}  // namespace spillway
