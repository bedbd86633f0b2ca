// MessageWalker finds the ends of PostgreSQL's messages in bytes that come in pieces of any size.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"

namespace spillway::gateway {

class MessageWalker {
 public:
  // Calls `on_end(type, last_byte)` for each message that ends among these bytes.
  void walk(Bytes bytes, auto&& on_end) {
    while (!bytes.empty()) {
      size_t step = 1;
      if (torn_bytes_ >= header_bytes) {
        step = std::min<uint64_t>(bytes.size(), message_bytes() - torn_bytes_);
      } else if (torn_bytes_ == 0) {
        type_ = bytes.front();
      } else {
        length_ = length_ << 8 | static_cast<uint8_t>(bytes.front());
      }
      torn_bytes_ += step;
      if (torn_bytes_ >= header_bytes && torn_bytes_ >= message_bytes()) {
        torn_bytes_ = 0;
        on_end(type_, bytes[step - 1]);
      }
      bytes.remove_prefix(step);
    }
  }

  // How much has come of a message that has not ended.
  uint64_t torn_bytes() const { return torn_bytes_; }

 private:
  static constexpr uint64_t header_bytes = 1 + sizeof(uint32_t);

  uint64_t message_bytes() const { return uint64_t{1} + length_; }

  uint64_t torn_bytes_ = 0;
  uint32_t length_ = 0;
  char type_ = 0;
};

}  // namespace spillway::gateway
