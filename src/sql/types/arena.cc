#include "sql/types/arena.h"

#include <algorithm>

#include "sql/types/error.h"

namespace spillway::sql {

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

void Arena::pay_for_next_block(size_t bytes) {
  check_value_size(bytes);
  const size_t block_bytes = memory_.next_block_bytes(bytes);
  if (is_prepaid_ || block_bytes <= BumpAllocator::largest_kept_block_bytes) return;
  charge_memory(charge_, charge_.bytes() + block_bytes);
}

}  // namespace spillway::sql
