#include "sql/types/array.h"

#include <algorithm>
#include <cstring>

#include "base/bytes.h"

// The layout is a header, that many Values with offsets in place of pointers, and their bytes.
namespace spillway::sql {
namespace {

struct ArrayHeader {
  uint32_t count;
  int32_t lower_bound;
};

}  // namespace

Value Array::pack(std::span<const Value> elements, Arena& arena, int32_t lower_bound) {
  const size_t count = elements.size();
  const ArrayHeader header{static_cast<uint32_t>(count), lower_bound};
  size_t offset = sizeof(header) + elements.size_bytes();
  size_t total_bytes = offset;
  for (const Value element : elements) total_bytes += element.has_bytes() ? element.bytes().size() : 0;

  char* start = arena.allocate(total_bytes);
  std::memcpy(start, &header, sizeof(header));
  for (size_t index = 0; index < count; ++index) {
    Value element = elements[index];
    if (element.has_bytes()) {
      std::ranges::copy(element.bytes(), start + offset);
      element.word_ = static_cast<int64_t>(offset);
      offset += element.bytes().size();
    }
    std::memcpy(start + sizeof(header) + index * sizeof(Value), &element, sizeof(Value));
  }
  return Value::of_bytes({start, total_bytes});
}

bool Array::is_within_its_bytes() const {
  if (bytes_.size() < sizeof(ArrayHeader) || size() > (bytes_.size() - sizeof(ArrayHeader)) / sizeof(Value))
    return false;
  for (size_t index = 0; index < size(); ++index) {
    const auto element = load<Value>(bytes_.data() + sizeof(ArrayHeader) + index * sizeof(Value));
    if (!element.has_bytes()) continue;
    const auto offset = static_cast<uint64_t>(element.word_);
    if (offset > bytes_.size() || element.bytes().size() > bytes_.size() - offset) return false;
  }
  return true;
}

size_t Array::size() const { return load<ArrayHeader>(bytes_.data()).count; }
int32_t Array::lower_bound() const { return load<ArrayHeader>(bytes_.data()).lower_bound; }

Value Array::operator[](size_t index) const {
  Value element;
  std::memcpy(&element, bytes_.data() + sizeof(ArrayHeader) + index * sizeof(Value), sizeof(Value));
  return element.has_bytes() ? element.relocated(bytes_.data() + element.word_) : element;
}

}  // namespace spillway::sql
