#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace spillway {

inline constexpr uint64_t KiB = 1024;
inline constexpr uint64_t MiB = 1024 * KiB;
inline constexpr uint64_t GiB = 1024 * MiB;
inline constexpr uint64_t TiB = 1024 * GiB;

constexpr uint64_t round_down(uint64_t value, uint64_t unit) { return value / unit * unit; }
constexpr uint64_t round_up(uint64_t value, uint64_t unit) { return round_down(value + unit - 1, unit); }

// Reads "4096", "256MiB" or "4GiB".
Result<uint64_t> parse_size(std::string_view text);

// Writes a size for people, as "1.5 GiB".
std::string format_size(uint64_t bytes);
// "90 s", "5 min", "3 h" or "12 days", rounded down.
std::string format_seconds(uint64_t seconds);

}  // namespace spillway
