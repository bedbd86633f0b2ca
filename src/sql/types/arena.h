// Arena is the memory of values and plans: a BumpAllocator that heeds a statement's limits. One task
// uses it at a time.
//   A1. What it returned stays in place until reset() or destruction, also if the arena is moved.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>
#include <type_traits>

#include "base/bump_allocator.h"
#include "base/units.h"

namespace spillway::sql {

// No single value may be larger.
inline constexpr size_t max_value_bytes = 64 * MiB;

// Fails with 54000 above the limit.
void check_value_size(size_t bytes);

class Arena {
 public:
  // Aligned for any type up to 8 bytes. Checks the size.
  char* allocate(size_t bytes) {
    if (!memory_.has_room(bytes)) [[unlikely]] {
      check_value_size(bytes);
    }
    return memory_.allocate(bytes);
  }

  std::string_view copy(std::string_view bytes);

  template <typename T>
  T* make(const T& object) {
    return copy(std::span<const T>(&object, 1)).data();
  }

  template <typename T>
  std::span<T> copy(std::span<const T> objects) {
    static_assert(std::is_trivially_destructible_v<T> && alignof(T) <= BumpAllocator::alignment);
    T* start = reinterpret_cast<T*>(allocate(objects.size_bytes()));
    std::uninitialized_copy(objects.begin(), objects.end(), start);
    return {start, objects.size()};
  }

  void reset() {
    if (memory_.used_bytes() > 0) memory_.reset();
  }

  void preload(size_t bytes) const { memory_.preload(bytes); }
  size_t reserved_bytes() const { return memory_.reserved_bytes(); }

 private:
  BumpAllocator memory_;
};

}  // namespace spillway::sql
