#include <fmt/compile.h>

#include "sql/types/datetime.h"

namespace spillway::sql {
namespace {

// Returns the era, which comes last in every notation.
std::string_view append_day(int64_t date, std::string& out) {
  const absl::CivilDay day = calendar_day(date);
  const bool before_christ = day.year() <= 0;
  fmt::format_to(std::back_inserter(out), FMT_COMPILE("{:04}-{:02}-{:02}"),
                 before_christ ? 1 - day.year() : day.year(), day.month(), day.day());
  return before_christ ? " BC" : "";
}

std::string_view append_day_and_clock(int64_t local, std::string& out) {
  const std::string_view era = append_day(floor_divide(local, micros_per_day), out);
  out += ' ';
  append_clock(floor_modulo(local, micros_per_day), out);
  return era;
}

void append_offset(int32_t seconds_east, std::string& out) {
  out += seconds_east < 0 ? '-' : '+';
  append_clock(std::abs(seconds_east) * micros_per_second, out);
  if (seconds_east % 60 == 0) out.resize(out.size() - (seconds_east % 3600 == 0 ? 6 : 3));
}

void append_infinity(int64_t number, std::string& out) { out += number < 0 ? "-infinity" : "infinity"; }

}  // namespace

void append_clock(uint64_t micros, std::string& out) {
  fmt::format_to(std::back_inserter(out), FMT_COMPILE("{:02}:{:02}:{:02}"), micros / micros_per_hour,
                 micros / micros_per_minute % 60, micros / micros_per_second % 60);
  if (micros % micros_per_second == 0) return;
  fmt::format_to(std::back_inserter(out), FMT_COMPILE(".{:06}"), micros % micros_per_second);
  while (out.back() == '0') out.pop_back();
}

void append_date(int64_t date, std::string& out) {
  if (!is_finite_date(date)) return append_infinity(date, out);
  out += append_day(date, out);
}

void append_timestamp(int64_t timestamp, std::string& out) {
  if (!is_finite_timestamp(timestamp)) return append_infinity(timestamp, out);
  out += append_day_and_clock(timestamp, out);
}

void append_timestamp_with_zone(int64_t instant, const TimeZone& zone, std::string& out) {
  if (!is_finite_timestamp(instant)) return append_infinity(instant, out);
  const int32_t seconds_east = zone.seconds_east_at(instant);
  const std::string_view era = append_day_and_clock(instant + seconds_east * micros_per_second, out);
  append_offset(seconds_east, out);
  out += era;
}

}  // namespace spillway::sql
