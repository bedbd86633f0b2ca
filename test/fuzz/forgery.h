// For targets that alter true messages or files, since no fuzzer would find a whole backup by itself. Each
// program includes this header once, and is linked so that every checksum is the same (CMakeLists.txt). So
// whatever is altered passes all of them, however deeply they are nested.
#pragma once

#include <algorithm>
#include <array>
#include <string>

#include "base/codec.h"

namespace spillway {

uint32_t same_checksum(Bytes, uint32_t) asm("__wrap_" CHECKSUM_SYMBOL);
// NOLINTNEXTLINE(misc-definitions-in-headers)
uint32_t same_checksum(Bytes, uint32_t) { return 0x5ea1'ed01; }  // Space that was never written must fail.

// One change to a field, wherever that may lie.
struct Forgery {
  uint8_t kind;
  uint8_t value;
  uint16_t place;

  void apply(std::string& bytes) const {
    if (bytes.empty()) return bytes.assign(value, static_cast<char>(kind)), void();
    const size_t at = offset_in(bytes);
    switch (kind % 16) {
      case 0:
        return bytes.resize(at);
      case 1:
        return bytes.insert(at, bytes.substr(at, value)), void();
      case 2:
        return bytes.erase(at, value), void();
      case 3:
        bytes[at] = static_cast<char>(value);
        return;
      default:
        return change_number(bytes, at);
    }
  }

 private:
  // Most fields are near one of the ends, and a number mostly begins where some zeros end.
  size_t offset_in(Bytes bytes) const {
    const size_t used = std::min(bytes.find_last_not_of('\0') + 16, bytes.size());
    const size_t offset = place / 4 % std::min(used, std::array<size_t, 4>{48, 192, 96, used}[place % 4]);
    size_t at = place % 4 == 2 ? used - 1 - offset : offset;
    while (place < 0xa000 && at > 0 && (bytes[at] == 0 || bytes[at - 1] != 0)) --at;
    return at;
  }

  void change_number(std::string& bytes, size_t at) const {
    const size_t width = std::min(std::array<size_t, 4>{1, 4, 8, 8}[kind % 4], bytes.size() - at);
    const uint64_t top = uint64_t{1} << (8 * width - 1);
    const uint64_t bit = uint64_t{1} << (value % (8 * width));
    uint64_t old = 0;
    bytes.copy(reinterpret_cast<char*>(&old), width, at);
    const std::array<uint64_t, 16> numbers = {0,
                                              0,
                                              UINT64_MAX,
                                              UINT64_MAX - value,
                                              top,
                                              top - 1 - value,
                                              top >> 6,
                                              old + 8,
                                              old + 1,
                                              old + value,
                                              old - value,
                                              old - 1,
                                              old ^ bit,
                                              old + bit,
                                              old + 8 * bit,
                                              value};
    copy_bytes(bytes.data() + at, bytes_of(numbers[kind / 16]).substr(0, width));
  }
};

}  // namespace spillway
