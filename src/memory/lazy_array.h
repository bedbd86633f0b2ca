#pragma once

#include <type_traits>

#include "base/lazy_memory.h"

namespace spillway::memory {

// Zeros that take memory only where they are touched. A node that compresses nothing touches a ninth.
template <typename T>
class LazyArray {
 public:
  static_assert(std::is_trivial_v<T>);

  explicit LazyArray(size_t size) : memory_(size * sizeof(T), Growth::gradual) {}

  T& operator[](size_t index) const { return reinterpret_cast<T*>(memory_.data())[index]; }

 private:
  LazyMemory memory_;
};

}  // namespace spillway::memory
