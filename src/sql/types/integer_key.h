// An integer in a key is a tag that gives its sign and length, and then its significant bytes.
#pragma once

#include <bit>
#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/codec.h"

namespace spillway::sql {

inline constexpr uint8_t key_zero_tag = 0x80;

inline void append_integer_key(int64_t number, std::string& key) {
  const auto bits = static_cast<uint64_t>(number);
  const size_t count = (std::bit_width(number < 0 ? ~bits : bits) + 7) / 8;
  char bytes[1 + sizeof bits];
  store(bytes + 1, big_endian(bits));
  char* start = bytes + sizeof bits - count;
  *start = static_cast<char>(number < 0 ? key_zero_tag - 1 - count : key_zero_tag + count);
  key.append(start, count + 1);
}

// How many bytes follow the tag.
constexpr size_t integer_key_bytes(uint8_t tag) {
  return tag < key_zero_tag ? key_zero_tag - 1 - tag : tag - key_zero_tag;
}

inline int64_t take_integer_key(const char*& at) {
  const auto tag = static_cast<uint8_t>(*at++);
  uint64_t bits = tag < key_zero_tag ? ~uint64_t{0} : 0;
  for (const char* end = at + integer_key_bytes(tag); at != end; ++at)
    bits = bits << 8 | static_cast<uint8_t>(*at);
  return static_cast<int64_t>(bits);
}

}  // namespace spillway::sql
