// Numbers in groups of seven bits, the lowest first. All but the last group have the eighth bit set.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/codec.h"

namespace spillway {

inline constexpr size_t max_varint_bytes = 10;

// Returns the end of what it wrote.
inline char* put_varint(char* out, uint64_t number) {
  for (; number >= 0x80; number >>= 7) *out++ = static_cast<char>(number | 0x80);
  *out++ = static_cast<char>(number);
  return out;
}

inline void put_varint(std::string& out, uint64_t number) {
  std::array<char, max_varint_bytes> bytes;
  out.append(bytes.data(), put_varint(bytes.data(), number) - bytes.data());
}

inline uint64_t get_varint(Decoder& in) {
  uint64_t number = 0;
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const auto group = in.get<uint8_t>();
    number |= static_cast<uint64_t>(group & 0x7f) << shift;
    if (group < 0x80) return number;
  }
  in.fail();
  return 0;
}

}  // namespace spillway
