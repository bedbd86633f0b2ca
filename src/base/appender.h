// Appender adds many small fields to the end of a string. Each append of the string's own is a call into the
// library and another to memcpy. Here they gather in an array, and reach the string together.
#pragma once

#include <array>
#include <string>

#include "base/bytes.h"

namespace spillway {

class Appender {
 public:
  explicit Appender(std::string& out) : out_(out) {}  // NOLINT(*-member-init)
  Appender(const Appender&) = delete;
  Appender& operator=(const Appender&) = delete;

  // The string is complete only after this.
  void flush() {
    out_.append(gathered_.data(), gathered_bytes_);
    gathered_bytes_ = 0;
  }
  // For a function that appends to a string by itself.
  std::string& flushed() {
    flush();
    return out_;
  }
  // Of the string, once it is.
  size_t size() const { return out_.size() + gathered_bytes_; }

  // `write` is given room for so many bytes, and returns the end of those that it has written.
  template <size_t most_bytes, typename Write>
  Appender& put_with(Write write) {
    static_assert(most_bytes <= capacity_bytes);
    if (capacity_bytes - gathered_bytes_ < most_bytes) flush();
    gathered_bytes_ = write(gathered_.data() + gathered_bytes_) - gathered_.data();
    return *this;
  }
  template <Plain T>
  Appender& put(const T& value) {
    return put_with<sizeof value>([&](char* at) { return copy_bytes(at, bytes_of(value)); });
  }
  Appender& put_raw(Bytes bytes) {
    if (bytes.size() <= capacity_bytes / 4)
      return put_with<capacity_bytes / 4>([&](char* at) { return copy_bytes(at, bytes); });
    flush();
    out_.append(bytes);
    return *this;
  }

  // Replaces what a put() added when size() was `offset`.
  template <Plain T>
  void replace(size_t offset, const T& value) {
    store(offset < out_.size() ? &out_[offset] : &gathered_[offset - out_.size()], value);
  }

 private:
  static constexpr size_t capacity_bytes = 512;

  std::string& out_;
  size_t gathered_bytes_ = 0;
  std::array<char, capacity_bytes> gathered_;
};

}  // namespace spillway
