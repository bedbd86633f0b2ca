// Memory that direct I/O accepts.
#pragma once

#include <cstddef>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <span>
#include <utility>

#include "base/bytes.h"
#include "base/check.h"
#include "base/units.h"

namespace spillway::io {

// Direct I/O needs addresses, offsets and lengths that are multiples of this.
inline constexpr size_t block_size = 4096;

constexpr size_t align_down(size_t bytes) { return round_down(bytes, block_size); }
constexpr size_t align_up(size_t bytes) { return round_up(bytes, block_size); }

class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  // Zeroed, and rounded up to whole blocks.
  explicit AlignedBuffer(size_t size) : AlignedBuffer(uninitialized(size)) {
    std::memset(data_.get(), 0, size_);
  }
  static AlignedBuffer uninitialized(size_t size) {
    AlignedBuffer buffer;
    buffer.size_ = align_up(size);
    buffer.data_.reset(static_cast<char*>(std::aligned_alloc(block_size, buffer.size_)));
    CHECK(buffer.data_ != nullptr);
    return buffer;
  }
  AlignedBuffer(AlignedBuffer&& other) noexcept { *this = std::move(other); }
  AlignedBuffer& operator=(AlignedBuffer&& other) noexcept {
    data_ = std::move(other.data_);
    size_ = std::exchange(other.size_, 0);
    return *this;
  }

  char* data() { return data_.get(); }
  const char* data() const { return data_.get(); }
  size_t size() const { return size_; }
  std::span<char> span() { return {data(), size_}; }
  Bytes bytes() const { return {data(), size_}; }

 private:
  struct Free {
    void operator()(char* memory) const { std::free(memory); }
  };

  std::unique_ptr<char, Free> data_;
  size_t size_ = 0;
};

}  // namespace spillway::io
