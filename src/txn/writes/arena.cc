#include "txn/writes/arena.h"

#include <algorithm>

#include "base/units.h"

namespace spillway::txn {
namespace {

constexpr size_t smallest_block_bytes = 4 * KiB;
constexpr size_t largest_block_bytes = 64 * KiB;

}  // namespace

void Arena::add_block(size_t least_bytes) {
  const size_t bytes =
      std::max(least_bytes, std::clamp(block_bytes_, smallest_block_bytes, largest_block_bytes));
  if (blocks_.empty()) first_block_bytes_ = bytes;
  next_ = blocks_.emplace_back(std::make_unique_for_overwrite<char[]>(bytes)).get();
  free_bytes_ = bytes;
  block_bytes_ += bytes;
}

void Arena::clear() {
  if (blocks_.empty()) return;
  blocks_.resize(1);
  next_ = blocks_.front().get();
  free_bytes_ = first_block_bytes_;
  block_bytes_ = first_block_bytes_;
}

}  // namespace spillway::txn
