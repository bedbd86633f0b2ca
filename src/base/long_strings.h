// A string that grows doubles, and holds both buffers while it moves. For the 32 MiB that spell the longest
// value, that is more than a connection's share of memory. These keep a long string close to its size.
#pragma once

#include <cstddef>
#include <string>

#include "base/units.h"

namespace spillway {

inline constexpr size_t long_string_bytes = 1 * MiB;

// Makes room for `more_bytes`, and for a few beyond them such as a separator.
inline void reserve_if_long(std::string& text, size_t more_bytes) {
  const size_t needed = text.size() + more_bytes;
  if (needed < long_string_bytes || needed <= text.capacity()) [[likely]] {
    return;
  }
  std::string larger;  // reserve() on the old one would at least double it.
  larger.reserve(needed + text.size() / 8 + 4 * KiB);
  text.swap(larger.append(text));
}

// Empties it, and keeps its buffer only if that is short.
inline void clear_and_free_if_long(std::string& text) {
  text.clear();
  if (text.capacity() >= long_string_bytes) text.shrink_to_fit();
}

}  // namespace spillway
