// MemoryCharge counts memory that statements use for parsing, plans and values against one bound.
// The bound belongs to the process, as the heap does. Any thread may make a charge.
//   M1. All live charges together stay within limit_bytes. One that would not fails with 53200.
#pragma once

#include <cstddef>
#include <utility>

namespace spillway::sql {

class MemoryCharge {
 public:
  static constexpr size_t limit_bytes = size_t{256} << 20;

  MemoryCharge() = default;
  explicit MemoryCharge(size_t bytes);
  MemoryCharge(MemoryCharge&& other) noexcept : bytes_(std::exchange(other.bytes_, 0)) {}
  MemoryCharge& operator=(MemoryCharge&& other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~MemoryCharge();

 private:
  size_t bytes_ = 0;
};

}  // namespace spillway::sql
