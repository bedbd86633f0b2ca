#include "sql/types/time_zone.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <string>

#include "sql/types/datetime.h"
#include "sql/types/error.h"
#include "sql/types/hash_table.h"
#include "sql/types/text_scanner.h"
#include "sql/types/zone_files.h"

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
    const std::filesystem::path root = zone_directory();
    HashMap<std::string, std::string> found;
    std::error_code ignored;
    // The directories in posix/ are links. On some systems posix itself links to the root, without end.
    constexpr int deepest = 3;  // As in posix/America/Argentina/Salta.
    std::filesystem::recursive_directory_iterator entries(
        root, std::filesystem::directory_options::follow_directory_symlink, ignored);
    for (; entries != end(entries); ++entries) {
      const std::filesystem::directory_entry& entry = *entries;
      if (entries.depth() == deepest) entries.disable_recursion_pending();
      const std::string name = entry.path().lexically_relative(root);
      if (entry.is_regular_file(ignored)) found.emplace(absl::AsciiStrToLower(name), name);
    }
    return found;
  }();
  return names;
}

// hours[:minutes[:seconds]]
std::optional<int32_t> read_seconds(TextScanner& scanner) {
  const int sign = scanner.sign();
  const std::string_view digits = scanner.digits();
  if (digits.empty() || saturated_value(digits) >= hours_per_week) return std::nullopt;
  int64_t seconds = saturated_value(digits) * 3600;
  for (int64_t unit = 60; unit > 0 && scanner.skip(':'); unit /= 60) {
    const int64_t amount = is_digit(scanner.peek()) ? saturated_value(scanner.digits()) : 60;
    if (amount >= 60) return std::nullopt;
    seconds += amount * unit;
  }
  return static_cast<int32_t>(sign * seconds);
}

std::optional<std::string> read_zone_name(TextScanner& scanner) {
  const bool is_bracketed = scanner.skip('<');
  const std::string name(scanner.take_while(
      [&](char next) { return is_bracketed ? next != '>' : is_letter(next) || next == '/'; }));
  if (is_bracketed ? !scanner.skip('>') : name.empty()) return std::nullopt;
  return absl::AsciiStrToUpper(name);
}

// ,Mmonth.week.weekday[/time]
std::optional<SummerRule::Change> read_change(TextScanner& scanner) {
  if (!scanner.skip(',') || !scanner.skip('M')) return std::nullopt;
  const int64_t month = saturated_value(scanner.digits());
  const int64_t week = scanner.skip('.') ? saturated_value(scanner.digits()) : 0;
  const int64_t weekday =
      scanner.skip('.') && is_digit(scanner.peek()) ? saturated_value(scanner.digits()) : 7;
  const std::optional<int32_t> seconds = scanner.skip('/') ? read_seconds(scanner) : 2 * 3600;
  if (month < 1 || month > 12 || week < 1 || week > 5 || weekday > 6 || !seconds || *seconds % 60 != 0)
    return std::nullopt;
  return SummerRule::Change{static_cast<uint8_t>(month), static_cast<uint8_t>(week),
                            static_cast<uint8_t>(weekday), static_cast<int16_t>(*seconds / 60)};
}

// Without dates, those of the United States apply.
std::optional<SummerRule> read_summer_rule(TextScanner& scanner, int32_t winter_seconds_east) {
  const std::optional<int32_t> west =
      scanner.done() || scanner.peek() == ',' ? -winter_seconds_east - 3600 : read_seconds(scanner);
  if (!west) return std::nullopt;
  if (scanner.done()) return SummerRule{{3, 2, 0, 120}, {11, 1, 0, 120}, -*west};
  const auto start = read_change(scanner);
  const auto end = read_change(scanner);
  return start && end && scanner.done() ? std::optional(SummerRule{*start, *end, -*west}) : std::nullopt;
}

// On the clock.
int64_t time_of_change(const SummerRule::Change& change, int64_t year) {
  const absl::CivilDay first(year, change.month, 1);
  const int first_weekday = (static_cast<int>(absl::GetWeekday(first)) + 1) % 7;
  absl::CivilDay day = first + floor_modulo(change.weekday - first_weekday, 7) + 7 * (change.week - 1);
  if (day.month() != change.month) day -= 7;
  return date_of(day) * micros_per_day + change.minutes * micros_per_minute;
}

// In minutes to the east. Where one is used in several places, it means what it does in PostgreSQL.
constexpr std::pair<std::string_view, int> zone_abbreviations[] = {
    {"acdt", 630}, {"acst", 570}, {"adt", -180}, {"aedt", 660}, {"aest", 600}, {"akdt", -480}, {"akst", -540},
    {"ast", -240}, {"awst", 480}, {"brt", -180}, {"bst", 60},   {"cdt", -300}, {"cest", 120},  {"cet", 60},
    {"cst", -360}, {"eat", 180},  {"edt", -240}, {"eest", 180}, {"eet", 120},  {"est", -300},  {"gmt", 0},
    {"hkt", 480},  {"hst", -600}, {"ict", 420},  {"idt", 180},  {"ist", 120},  {"jst", 540},   {"kst", 540},
    {"mdt", -360}, {"mest", 120}, {"mesz", 120}, {"met", 60},   {"mez", 60},   {"mst", -420},  {"myt", 480},
    {"ndt", -150}, {"npt", 345},  {"nst", -210}, {"nzdt", 780}, {"nzst", 720}, {"pdt", -420},  {"pht", 480},
    {"pkt", 300},  {"pst", -480}, {"sast", 120}, {"uct", 0},    {"ut", 0},     {"utc", 0},     {"wat", 60},
    {"wet", 0},    {"z", 0},      {"zulu", 0},
};

}  // namespace

std::optional<TimeZone> TimeZone::find(std::string_view name) {
  if (equals_ignoring_case(name, "utc")) return TimeZone();
  if (equals_ignoring_case(name, "gmt")) name = "GMT0";
  TimeZone zone;
  TextScanner scanner(name);
  const std::optional<std::string> winter_name = read_zone_name(scanner);
  if (!winter_name && name.find(':') == std::string_view::npos) {
    const int sign = scanner.sign();
    const std::string_view hours = scanner.digits();
    const double fraction = scanner.fraction();
    if (hours.empty() || saturated_value(hours) >= hours_per_week || !scanner.done()) return std::nullopt;
    return fixed(
        static_cast<int32_t>(sign * (saturated_value(hours) * 3600 + static_cast<int64_t>(fraction * 3600))));
  }
  const std::optional<int32_t> seconds_west = read_seconds(scanner);
  if (!seconds_west || !scanner.done()) {
    const auto found = zone_names_by_lower_case().find(absl::AsciiStrToLower(std::string(name)));
    if (found != zone_names_by_lower_case().end())
      return absl::LoadTimeZone(found->second, &zone.rules_.emplace()) ? std::optional(zone) : std::nullopt;
  }
  if (!seconds_west) return std::nullopt;
  zone.fixed_seconds_east_ = -*seconds_west;
  std::optional<std::string> summer_name;
  if (!scanner.done()) {
    summer_name = read_zone_name(scanner);
    zone.summer_ = read_summer_rule(scanner, zone.fixed_seconds_east_);
    if (!summer_name || !zone.summer_) return std::nullopt;
  }
  zone.abbreviations_ = std::make_shared<const std::array<std::string, 2>>(
      std::array{winter_name.value_or(""), summer_name.value_or("")});
  return zone;
}

std::optional<TimeZone> TimeZone::find_abbreviation(std::string_view name) {
  for (const auto& [abbreviation, minutes] : zone_abbreviations) {
    if (equals_ignoring_case(name, abbreviation)) return fixed(minutes * 60);
  }
  return std::nullopt;
}

TimeZone TimeZone::named_in_query(std::string_view name) {
  if (const std::optional<TimeZone> zone = find_abbreviation(name)) return *zone;
  // Here even a bare number is POSIX's, and points west.
  const bool is_number = !name.empty() && !is_letter(name[0]) && name[0] != '<';
  if (const std::optional<TimeZone> zone = find(is_number ? "UTC" + std::string(name) : std::string(name)))
    return *zone;
  if (name.size() <= 5 && std::ranges::all_of(name, is_letter))
    unsupported(fmt::format(R"(the time zone abbreviation "{}")", name));
  fail(sqlstate::invalid_parameter_value, R"(time zone "{}" not recognized)", name);
}

std::string TimeZone::canonical_name(std::string_view name) {
  if (equals_ignoring_case(name, "utc")) return "UTC";
  if (name.find_first_not_of("+-.0123456789") == std::string_view::npos)
    return name_of_offset(find(name).value().fixed_seconds_east_);
  const auto found = zone_names_by_lower_case().find(absl::AsciiStrToLower(std::string(name)));
  return found != zone_names_by_lower_case().end() ? found->second : absl::AsciiStrToUpper(std::string(name));
}

std::string TimeZone::name_of_offset(int32_t seconds_east) {
  std::string offset;
  append_zone_offset(seconds_east, offset);
  return fmt::format("<{}>{}{}", offset, seconds_east < 0 ? '+' : '-', offset.substr(1));
}

std::string TimeZone::spelling() const {
  if (rules_) return rules_->name();
  const auto clock = [](int32_t seconds) {
    const int32_t length = std::abs(seconds);
    return fmt::format("{}{}:{:02}:{:02}", seconds < 0 ? '-' : '+', length / 3600, length / 60 % 60,
                       length % 60);
  };
  std::string name = "<W>" + clock(-fixed_seconds_east_);
  if (!summer_) return name;
  name += "<S>" + clock(-summer_->seconds_east);
  for (const SummerRule::Change& change : {summer_->start, summer_->end})
    name +=
        fmt::format(",M{}.{}.{}/{}", change.month, change.week, change.weekday, clock(change.minutes * 60));
  return name;
}

std::vector<std::string> TimeZone::all_names() {
  std::vector<std::string> names;
  for (const auto& [lowered, name] : zone_names_by_lower_case()) {
    if (absl::ascii_isupper(name[0])) names.push_back(name);  // The others are copies, and tables.
  }
  std::ranges::sort(names);
  return names;
}

bool TimeZone::is_summer_at(int64_t instant) const {
  if (rules_)
    return rules_->At(absl::FromUnixSeconds(floor_divide(instant, micros_per_second) + unix_seconds_at2000))
        .is_dst;
  if (!summer_) return false;
  const int64_t year =
      calendar_day(floor_divide(instant + fixed_seconds_east_ * micros_per_second, micros_per_day)).year();
  const int64_t start = time_of_change(summer_->start, year) - fixed_seconds_east_ * micros_per_second;
  const int64_t end = time_of_change(summer_->end, year) - summer_->seconds_east * micros_per_second;
  return start < end ? start <= instant && instant < end : instant < end || start <= instant;
}

std::string TimeZone::abbreviation_at(int64_t instant) const {
  if (rules_)
    return rules_->At(absl::FromUnixSeconds(floor_divide(instant, micros_per_second) + unix_seconds_at2000))
        .zone_abbr;
  if (abbreviations_) return abbreviations_->at(is_summer_at(instant) ? 1 : 0);
  std::string offset;
  append_zone_offset(seconds_east_at(instant), offset);
  return offset == "+00" ? "UTC" : offset;
}

TimeZone TimeZone::fixed(int32_t seconds_east) {
  TimeZone zone;
  zone.fixed_seconds_east_ = seconds_east;
  return zone;
}

int32_t TimeZone::seconds_east_at(int64_t instant) const {
  if (!rules_) return summer_ && is_summer_at(instant) ? summer_->seconds_east : fixed_seconds_east_;
  return rules_->At(absl::FromUnixSeconds(floor_divide(instant, micros_per_second) + unix_seconds_at2000))
      .offset;
}

int64_t TimeZone::to_local(int64_t instant) const {
  return instant + seconds_east_at(instant) * micros_per_second;
}

int64_t TimeZone::to_instant(int64_t local) const {
  if (summer_) {
    const auto [least, most] = std::minmax(fixed_seconds_east_, summer_->seconds_east);
    const int64_t earlier = local - most * micros_per_second;
    const int64_t later = local - least * micros_per_second;
    return to_local(later) != local && to_local(earlier) == local ? earlier : later;
  }
  if (!rules_) return local - fixed_seconds_east_ * micros_per_second;
  const absl::TimeZone::TimeInfo instants =
      rules_->At(absl::CivilSecond(2000) + floor_divide(local, micros_per_second));
  const int64_t seconds = absl::ToUnixSeconds(std::max(instants.pre, instants.post)) - unix_seconds_at2000;
  return seconds * micros_per_second + floor_modulo(local, micros_per_second);
}

}  // namespace spillway::sql
