// A contiguous buffer that is filled at the back and consumed from the front.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <memory>
#include <span>
#include <utility>

#include "base/bytes.h"

namespace spillway::io {

class ByteQueue {
 public:
  Bytes bytes() const { return {data_.get() + begin_, size()}; }
  size_t size() const { return end_ - begin_; }
  bool empty() const { return begin_ == end_; }
  size_t capacity() const { return capacity_; }

  // All the free space at the back, made at least `bytes` long. Only this call moves or overwrites
  // content, so views of consumed bytes stay valid until it.
  std::span<char> reserve(size_t bytes) {
    if (empty()) begin_ = end_ = 0;
    if (capacity_ - end_ < bytes) make_room(bytes);
    return {data_.get() + end_, capacity_ - end_};
  }
  void commit(size_t bytes) { end_ += bytes; }
  void consume(size_t bytes) { begin_ += bytes; }

  void append(Bytes bytes) {
    std::ranges::copy(bytes, reserve(bytes.size()).data());
    commit(bytes.size());
  }
  // Moves as much as fits, and says how much that was.
  size_t take(std::span<char> into) {
    const Bytes part = bytes().substr(0, into.size());
    std::ranges::copy(part, into.data());
    consume(part.size());
    return part.size();
  }

 private:
  void make_room(size_t bytes) {
    const Bytes content = this->bytes();
    if (content.size() + bytes <= capacity_) {
      std::memmove(data_.get(), content.data(), content.size());
    } else {
      capacity_ = std::max(content.size() + bytes, 2 * capacity_);
      auto larger = std::make_unique_for_overwrite<char[]>(capacity_);
      std::ranges::copy(content, larger.get());
      data_ = std::move(larger);
    }
    begin_ = 0;
    end_ = content.size();
  }

  std::unique_ptr<char[]> data_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace spillway::io
