// Owns a file descriptor.
#pragma once

#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <utility>

namespace spillway::io {

class Descriptor {
 public:
  explicit Descriptor(int number)
      : number_(number), serial_(made_.fetch_add(1, std::memory_order_relaxed) + 1) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.release()), serial_(other.serial_) {}
  ~Descriptor() {
    if (is_valid()) ::close(number_);
  }

  int number() const { return number_; }
  // Unlike the number, it is never used again. It is not zero.
  uint64_t serial() const { return serial_; }
  bool is_valid() const { return number_ >= 0; }
  int release() { return std::exchange(number_, -1); }

 private:
  static inline constinit std::atomic<uint64_t> made_ = 0;

  int number_;
  uint64_t serial_;
};

}  // namespace spillway::io
