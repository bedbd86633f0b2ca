#include "sql/types/arena.h"

#include <algorithm>

#include "sql/types/error.h"

namespace spillway::sql {
namespace {

constexpr size_t smallest_block_bytes = 1024;
constexpr size_t largest_kept_block_bytes = size_t{16} * 1024;
constexpr size_t largest_shared_block_bytes = size_t{256} * 1024;

}  // namespace

void check_value_size(size_t bytes) {
  if (bytes > max_value_bytes) {
    fail(sqlstate::program_limit_exceeded, "a value of {} bytes exceeds the limit of {}", bytes,
         max_value_bytes);
  }
}

std::string_view Arena::copy(std::string_view bytes) {
  char* start = allocate(bytes.size());
  std::ranges::copy(bytes, start);
  return {start, bytes.size()};
}

char* Arena::allocate_in_new_block(size_t bytes) {
  check_value_size(bytes);
  const size_t usual_bytes =
      std::clamp(2 * reserved_bytes_, smallest_block_bytes, largest_shared_block_bytes);
  const size_t block_bytes = std::max(usual_bytes, rounded(bytes));
  MemoryShare charge;
  if (block_bytes > largest_kept_block_bytes && !is_prepaid_) charge_memory(charge, block_bytes);
  blocks_.push_back({std::move(charge), std::make_unique_for_overwrite<char[]>(block_bytes), block_bytes});
  reserved_bytes_ += block_bytes;
  char* start = blocks_.back().memory.get();
  next_ = start + rounded(bytes);
  free_bytes_ = block_bytes - rounded(bytes);
  return start;
}

void Arena::reset() {
  if (blocks_.empty()) return;
  if (blocks_.size() > 1 || reserved_bytes_ > largest_kept_block_bytes) {
    // The latest small block is the likeliest to hold all that the next use needs.
    std::erase_if(blocks_, [](const Block& block) { return block.bytes > largest_kept_block_bytes; });
    if (!blocks_.empty()) blocks_.erase(blocks_.begin(), blocks_.end() - 1);
  }
  reserved_bytes_ = blocks_.empty() ? 0 : blocks_.front().bytes;
  free_bytes_ = reserved_bytes_;
  next_ = blocks_.empty() ? nullptr : blocks_.front().memory.get();
}

}  // namespace spillway::sql
