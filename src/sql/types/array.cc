#include "sql/types/array.h"

#include <algorithm>
#include <cstring>

// The layout is a count, that many Values with offsets in place of pointers, and their bytes.
namespace spillway::sql {

Value Array::pack(std::span<const Value> elements, Arena& arena) {
  const size_t count = elements.size();
  size_t offset = sizeof(count) + elements.size_bytes();
  size_t total_bytes = offset;
  for (const Value element : elements) total_bytes += element.has_bytes() ? element.bytes().size() : 0;

  char* start = arena.allocate(total_bytes);
  std::memcpy(start, &count, sizeof(count));
  for (size_t index = 0; index < count; ++index) {
    Value element = elements[index];
    if (element.has_bytes()) {
      std::ranges::copy(element.bytes(), start + offset);
      element.word_ = static_cast<int64_t>(offset);
      offset += element.bytes().size();
    }
    std::memcpy(start + sizeof(count) + index * sizeof(Value), &element, sizeof(Value));
  }
  return Value::of_bytes({start, total_bytes});
}

size_t Array::size() const {
  size_t count = 0;
  std::memcpy(&count, bytes_.data(), sizeof(count));
  return count;
}

Value Array::operator[](size_t index) const {
  Value element;
  std::memcpy(&element, bytes_.data() + sizeof(size_t) + index * sizeof(Value), sizeof(Value));
  return element.has_bytes() ? element.relocated(bytes_.data() + element.word_) : element;
}

}  // namespace spillway::sql
