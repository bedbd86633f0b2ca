#include "txn/common/arena.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/check.h"
#include "base/units.h"

namespace spillway::txn {
namespace {

constexpr size_t smallest_block_bytes = 4 * KiB;
constexpr size_t largest_block_bytes = 1 * MiB;
// Blocks from this size on bypass the allocator, which would keep each thread's peak after a load.
constexpr size_t mapped_block_bytes = 512 * KiB;

char* allocate_block(size_t bytes) {
  if (bytes < mapped_block_bytes) return new char[bytes];
  void* block =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  CHECK(block != MAP_FAILED);
  return static_cast<char*>(block);
}

}  // namespace

void Arena::Free::operator()(char* block) const {
  if (bytes < mapped_block_bytes) {
    delete[] block;
  } else {
    munmap(block, bytes);
  }
}

void Arena::add_block(size_t least_bytes) {
  const size_t bytes =
      std::max(least_bytes, std::clamp(block_bytes_, smallest_block_bytes, largest_block_bytes));
  next_ = blocks_.emplace_back(allocate_block(bytes), Free{bytes}).get();
  free_bytes_ = bytes;
  block_bytes_ += bytes;
}

void Arena::clear() {
  if (blocks_.empty()) return;
  blocks_.erase(blocks_.begin() + 1, blocks_.end());
  next_ = blocks_.front().get();
  free_bytes_ = blocks_.front().get_deleter().bytes;
  block_bytes_ = free_bytes_;
}

}  // namespace spillway::txn
