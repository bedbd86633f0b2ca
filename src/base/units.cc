#include "base/units.h"

#include <array>
#include <charconv>

namespace spillway {
namespace {

struct Unit {
  std::string_view name;
  uint64_t bytes;
};
constexpr std::array<Unit, 5> units{{{"TiB", TiB}, {"GiB", GiB}, {"MiB", MiB}, {"KiB", KiB}, {"", 1}}};

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  uint64_t count = 0;
  const char* const end = text.data() + text.size();
  const auto [suffix, failure] = std::from_chars(text.data(), end, count);
  for (const Unit& unit : units) {
    if (failure == std::errc() && std::string_view(suffix, end) == unit.name &&
        count <= UINT64_MAX / unit.bytes) {
      return count * unit.bytes;
    }
  }
  return error(Code::invalid_argument, "\"{}\" is not a size; expected one like 256MiB or 4GiB", text);
}

std::string format_size(uint64_t bytes) {
  for (const Unit& unit : units) {
    if (unit.bytes > 1 && bytes >= unit.bytes) {
      return fmt::format("{:.1f} {}", static_cast<double>(bytes) / static_cast<double>(unit.bytes),
                         unit.name);
    }
  }
  return fmt::format("{} B", bytes);
}

std::string format_seconds(uint64_t seconds) {
  if (seconds < 120) return fmt::format("{} s", seconds);
  if (seconds < 2 * 3600) return fmt::format("{} min", seconds / 60);
  return seconds < 48 * 3600 ? fmt::format("{} h", seconds / 3600) : fmt::format("{} days", seconds / 86400);
}

}  // namespace spillway
