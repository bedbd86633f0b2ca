// Arena hands out memory that is released all at once. One task uses it at a time.
//   A1. What it returned stays in place until reset() or destruction, also if the arena is moved.
//   A2. reset() keeps one small block, so an arena that is reused for each row allocates nothing.
//   A3. Its large blocks draw on the memory budget, and fail with 53200 beyond it.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/units.h"
#include "sql/types/memory_charge.h"

namespace spillway::sql {

// No single value may be larger.
inline constexpr size_t max_value_bytes = 64 * MiB;

// Fails with 54000 above the limit.
void check_value_size(size_t bytes);

class Arena {
 public:
  // For an owner that draws on the budget itself, for this and its other memory.
  static Arena prepaid() {
    Arena arena;
    arena.is_prepaid_ = true;
    return arena;
  }

  // Aligned for any type up to 8 bytes. Checks the size.
  char* allocate(size_t bytes) {
    if (bytes >= free_bytes_ || blocks_.empty()) return allocate_in_new_block(bytes);
    char* start = next_;
    next_ += rounded(bytes);
    free_bytes_ -= rounded(bytes);
    return start;
  }

  std::string_view copy(std::string_view bytes);

  template <typename T>
  T* make(const T& object) {
    return copy(std::span<const T>(&object, 1)).data();
  }

  template <typename T>
  std::span<T> copy(std::span<const T> objects) {
    static_assert(std::is_trivially_destructible_v<T> && alignof(T) <= alignment);
    T* start = reinterpret_cast<T*>(allocate(objects.size_bytes()));
    std::uninitialized_copy(objects.begin(), objects.end(), start);
    return {start, objects.size()};
  }

  void reset();
  size_t reserved_bytes() const { return reserved_bytes_; }

 private:
  static constexpr size_t alignment = 8;
  static constexpr size_t rounded(size_t bytes) { return (bytes + alignment - 1) & -alignment; }

  struct Block {
    MemoryShare charge;
    std::unique_ptr<char[]> memory;
    size_t bytes;
  };

  char* allocate_in_new_block(size_t bytes);

  std::vector<Block> blocks_;
  char* next_ = nullptr;
  size_t free_bytes_ = 0;
  size_t reserved_bytes_ = 0;
  bool is_prepaid_ = false;
};

}  // namespace spillway::sql
