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

}  // namespace spillway::sql
