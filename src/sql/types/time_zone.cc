#include "sql/types/time_zone.h"

#include <filesystem>
#include <string>

#include "sql/types/datetime.h"
#include "sql/types/hash_table.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

constexpr int64_t unix_seconds_at2000 = -timestamp_from_unix_micros(0) / micros_per_second;
constexpr int64_t hours_per_week = 168;

// PostgreSQL ignores the case of a zone's name. Listing the names first also keeps a client from
// making Abseil open any file it likes, or remember any number of names that do not exist.
const HashMap<std::string, std::string>& zone_names_by_lower_case() {
  static const auto names = [] {
    // This, and the first use of each zone, read the system's disk on a worker, as a fault in the program's
    // own code does.
    const std::filesystem::path root = "/usr/share/zoneinfo";
    HashMap<std::string, std::string> found;
    std::error_code ignored;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(root, ignored)) {
      const std::string name = entry.path().lexically_relative(root);
      if (entry.is_regular_file(ignored)) found.emplace(absl::AsciiStrToLower(name), name);
    }
    return found;
  }();
  return names;
}

// A number of hours to the east, or name[sign]hours[:minutes[:seconds]] to the west.
std::optional<int32_t> parse_seconds_east(std::string_view name) {
  TextScanner scanner(name);
  const bool has_name = !scanner.take_while([](char next) { return is_letter(next) || next == '/'; }).empty();
  const int sign = scanner.sign();
  const std::string_view digits = scanner.digits();
  const int64_t hours = saturated_value(digits);
  if (digits.empty() || hours >= hours_per_week) return std::nullopt;
  int64_t seconds = hours * 3600;
  const bool points_west = has_name || scanner.peek() == ':';
  if (!points_west) seconds += static_cast<int64_t>(scanner.fraction() * 3600);
  for (int64_t unit = 60; points_west && unit > 0 && scanner.skip(':'); unit /= 60) {
    const int64_t amount = is_digit(scanner.peek()) ? saturated_value(scanner.digits()) : 60;
    if (amount >= 60) return std::nullopt;
    seconds += amount * unit;
  }
  if (!scanner.done()) return std::nullopt;
  return static_cast<int32_t>((points_west ? -sign : sign) * seconds);
}

}  // namespace

std::optional<TimeZone> TimeZone::find(std::string_view name) {
  if (equals_ignoring_case(name, "utc") || equals_ignoring_case(name, "gmt")) return TimeZone();
  if (const std::optional<int32_t> seconds_east = parse_seconds_east(name)) return fixed(*seconds_east);
  const auto found = zone_names_by_lower_case().find(absl::AsciiStrToLower(std::string(name)));
  absl::TimeZone rules;
  if (found == zone_names_by_lower_case().end() || !absl::LoadTimeZone(found->second, &rules)) {
    return std::nullopt;
  }
  TimeZone zone;
  zone.rules_ = rules;
  return zone;
}

TimeZone TimeZone::fixed(int32_t seconds_east) {
  TimeZone zone;
  zone.fixed_seconds_east_ = seconds_east;
  return zone;
}

int32_t TimeZone::seconds_east_at(int64_t instant) const {
  if (!rules_) return fixed_seconds_east_;
  return rules_->At(absl::FromUnixSeconds(floor_divide(instant, micros_per_second) + unix_seconds_at2000))
      .offset;
}

int64_t TimeZone::to_local(int64_t instant) const {
  return instant + seconds_east_at(instant) * micros_per_second;
}

int64_t TimeZone::to_instant(int64_t local) const {
  if (!rules_) return local - fixed_seconds_east_ * micros_per_second;
  const absl::TimeZone::TimeInfo instants =
      rules_->At(absl::CivilSecond(2000) + floor_divide(local, micros_per_second));
  const int64_t seconds = absl::ToUnixSeconds(std::max(instants.pre, instants.post)) - unix_seconds_at2000;
  return seconds * micros_per_second + floor_modulo(local, micros_per_second);
}

}  // namespace spillway::sql
