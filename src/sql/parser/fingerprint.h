// A Fingerprint stands for all statements that differ only in their constants, spaces, comments and the case
// of their keywords. Its text holds no value, so it may be logged.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/units.h"

namespace spillway::sql {

// The same on every node. Zero is that of an empty statement, and of no other.
enum class QueryId : int64_t {};

struct Fingerprint {
  static constexpr size_t max_text_bytes = 2 * KiB;

  // It takes any bytes, such as a statement that was cut off within a string.
  static Fingerprint of(std::string_view statement, size_t text_bytes = max_text_bytes);

  QueryId id{};
  std::string text;  // With $1, $2 and so on for the constants. A long one is cut.
};

// At most `bytes` of it, ending with a whole character.
std::string_view clip_text(std::string_view text, size_t bytes);

}  // namespace spillway::sql
