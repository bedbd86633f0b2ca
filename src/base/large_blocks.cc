#include "base/large_blocks.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <mutex>
#include <span>

#include "base/bytes.h"
#include "base/latch.h"
#include "base/units.h"

namespace spillway {
namespace {

using Block = std::span<char>;

class SpareBlocks {
 public:
  size_t bytes() const { return bytes_.load(std::memory_order_relaxed); }

  // Returns the block that has made way for it, if any.
  Block add(Block block) {
    const std::lock_guard held(latch_);
    const Block oldest = count_ == blocks_.size() ? remove(0) : Block();
    blocks_[count_++] = block;
    bytes_ += block.size();
    return oldest;
  }

  Block take_latest_of(size_t size) {
    const std::lock_guard held(latch_);
    for (size_t place = count_; place-- > 0;) {
      if (blocks_[place].size() == size) return remove(place);
    }
    return {};
  }

  Block take_oldest() {
    const std::lock_guard held(latch_);
    return count_ > 0 ? remove(0) : Block();
  }

 private:
  Block remove(size_t place) {
    const Block block = blocks_[place];
    std::copy(blocks_.begin() + place + 1, blocks_.begin() + count_, blocks_.begin() + place);
    --count_;
    bytes_ -= block.size();
    return block;
  }

  Latch latch_;
  std::atomic<size_t> bytes_ = 0;
  size_t count_ = 0;
  std::array<Block, 512> blocks_{};  // Oldest first.
};

constinit LargeBlockOptions process_options;
alignas(cache_line_bytes) constinit SpareBlocks spare_blocks;

// Eight sizes for each doubling, as the heap has.
size_t size_class_of(size_t bytes) {
  return round_up(bytes, std::max<size_t>(std::bit_floor(bytes) / 8, 4 * KiB));
}

void unmap(Block block) {
  if (!block.empty()) munmap(block.data(), block.size());
}

}  // namespace

void configure_large_blocks(const LargeBlockOptions& options) { process_options = options; }
bool is_large_block(size_t bytes) { return bytes >= process_options.least_bytes; }

char* allocate_large_block(size_t bytes, bool is_filled_soon) {
  bytes = size_class_of(bytes);
  if (const Block spare = spare_blocks.take_latest_of(bytes); !spare.empty()) return spare.data();
  void* const block = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS | (is_filled_soon ? MAP_POPULATE : 0), -1, 0);
  return block == MAP_FAILED ? nullptr : static_cast<char*>(block);
}

void free_large_block(void* block, size_t bytes) {
  const Block freed(static_cast<char*>(block), size_class_of(bytes));
  if (freed.size() > process_options.most_spare_bytes / 2) return unmap(freed);
  unmap(spare_blocks.add(freed));
  trim_spare_blocks(process_options.most_spare_bytes);
}

void trim_spare_blocks(size_t kept_bytes) {
  while (spare_blocks.bytes() > kept_bytes) unmap(spare_blocks.take_oldest());
}

size_t spare_block_bytes() { return spare_blocks.bytes(); }

}  // namespace spillway
