#include "base/bump_allocator.h"

#include <algorithm>

#include "base/check.h"
#include "base/large_blocks.h"

namespace spillway {
namespace {

constexpr size_t smallest_block_bytes = 1 * KiB;
// Blocks from this size on bypass the heap, which would keep each thread's peak after a load.
constexpr size_t mapped_block_bytes = 512 * KiB;

}  // namespace

BumpAllocator::Block BumpAllocator::allocate_block(size_t bytes) {
  if (bytes < mapped_block_bytes) return {new char[bytes], Free{bytes}};
  MemoryAccount* account = charge_block(bytes);
  char* const block = allocate_large_block(bytes, /*is_filled_soon=*/true);
  CHECK(block != nullptr);
  return {block, Free{bytes, account}};
}

void BumpAllocator::Free::operator()(char* block) const {
  if (bytes < mapped_block_bytes) {
    delete[] block;
  } else {
    free_large_block(block, bytes);
    if (account != nullptr) account->credit(bytes);
  }
}

BumpAllocator& BumpAllocator::operator=(BumpAllocator&& other) noexcept {
  next_ = std::exchange(other.next_, nullptr);
  free_bytes_ = std::exchange(other.free_bytes_, 0);
  reserved_bytes_ = std::exchange(other.reserved_bytes_, 0);
  largest_shared_block_bytes_ = other.largest_shared_block_bytes_;
  blocks_ = std::exchange(other.blocks_, {});
  return *this;
}

size_t BumpAllocator::next_block_bytes(size_t bytes) const {
  const size_t usual_bytes =
      std::clamp(2 * reserved_bytes_, smallest_block_bytes, largest_shared_block_bytes_);
  return std::max<size_t>(usual_bytes, round_up(bytes, alignment));
}

void BumpAllocator::add_block(size_t bytes) {
  next_ = blocks_.emplace_back(allocate_block(bytes)).get();
  free_bytes_ = bytes;
  reserved_bytes_ += bytes;
}

void BumpAllocator::reset(absl::FunctionRef<void()> after_each_block) {
  while (!blocks_.empty() && size_of(blocks_.back()) > largest_kept_block_bytes) {
    blocks_.pop_back();
    after_each_block();
  }
  reset();
}

void BumpAllocator::reset() {
  if (blocks_.size() > 1 || reserved_bytes_ > largest_kept_block_bytes) [[unlikely]] {
    // The latest small block is the likeliest to hold all that the next use needs.
    std::erase_if(blocks_, [](const Block& block) { return size_of(block) > largest_kept_block_bytes; });
    if (!blocks_.empty()) blocks_.erase(blocks_.begin(), blocks_.end() - 1);
  }
  next_ = blocks_.empty() ? nullptr : blocks_.front().get();
  reserved_bytes_ = blocks_.empty() ? 0 : size_of(blocks_.front());
  free_bytes_ = reserved_bytes_;
}

}  // namespace spillway
