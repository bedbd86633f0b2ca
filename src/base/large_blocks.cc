#include "base/large_blocks.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <mutex>
#include <span>
#include <thread>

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

  Block take_oldest(size_t larger_than = 0) {
    const std::lock_guard held(latch_);
    for (size_t place = 0; place < count_; ++place) {
      if (blocks_[place].size() > larger_than) return remove(place);
    }
    return {};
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
  std::array<Block, 1024> blocks_{};  // Oldest first.
};

constinit LargeBlockOptions process_options;
alignas(cache_line_bytes) constinit SpareBlocks spare_blocks;
constinit std::atomic<bool> has_trimming_thread = false;
constinit std::atomic<bool> needs_trimming = false;

// Eight sizes for each doubling, as the heap has.
size_t size_class_of(size_t bytes) {
  return round_up(bytes, std::max<size_t>(std::bit_floor(bytes) / 8, 4 * KiB));
}

void unmap(Block block) {
  if (!block.empty()) munmap(block.data(), block.size());
}

// The thread may share a core with a worker, and no thread can map anything during the call.
void unmap_gently(Block block) {
  constexpr size_t step_bytes = 1 * MiB;
  while (!block.empty()) {
    const size_t step = std::min(block.size(), step_bytes);
    unmap(block.last(step));
    block = block.first(block.size() - step);
    std::this_thread::sleep_for(std::chrono::microseconds(200) * step / step_bytes);
  }
}

size_t largest_spare_bytes() { return process_options.most_spare_bytes / 2; }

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
  const size_t most_bytes = process_options.most_spare_bytes;
  const size_t tolerated_bytes = has_trimming_thread ? 3 * most_bytes : most_bytes;  // LG2.
  if (freed.size() > tolerated_bytes / 2) return unmap(freed);
  unmap(spare_blocks.add(freed));
  trim_spare_blocks(tolerated_bytes);
  const bool has_excess = spare_blocks.bytes() > most_bytes || freed.size() > largest_spare_bytes();
  if (has_excess && !needs_trimming.exchange(true)) needs_trimming.notify_one();
}

void keep_trimming_spare_blocks() {
  has_trimming_thread = true;
  while (true) {
    needs_trimming.wait(false);  // Unbounded: it waits for work.
    needs_trimming = false;
    for (Block block; !(block = spare_blocks.take_oldest(largest_spare_bytes())).empty();)
      unmap_gently(block);
    while (spare_blocks.bytes() > process_options.most_spare_bytes) unmap_gently(spare_blocks.take_oldest());
  }
}

void trim_spare_blocks(size_t kept_bytes) {
  while (spare_blocks.bytes() > kept_bytes) unmap(spare_blocks.take_oldest());
}

size_t spare_block_bytes() { return spare_blocks.bytes(); }

}  // namespace spillway
