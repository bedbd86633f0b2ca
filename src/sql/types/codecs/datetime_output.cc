#include <fmt/format.h>

#include <array>

#include "sql/types/datetime.h"

namespace spillway::sql {
namespace {

using Notation = TimeStyle::Notation;

int64_t year_in_era(absl::CivilDay day) { return day.year() <= 0 ? 1 - day.year() : day.year(); }

// It comes last in every notation.
std::string_view era_of(absl::CivilDay day) { return day.year() <= 0 ? " BC" : ""; }

// fmt takes several times as long for a number with leading zeros.
template <size_t Digits>
void append_field(char separator, uint64_t number, std::string& out) {
  std::array<char, 1 + Digits> text{separator};
  for (size_t place = Digits; place > 0; --place, number /= 10)
    text[place] = static_cast<char>('0' + number % 10);
  out.append(text.data(), text.size());
}

void append_padded(uint64_t number, size_t least_digits, std::string& out) {
  const fmt::format_int text(number);
  if (text.size() < least_digits) out.append(least_digits - text.size(), '0');
  out.append(text.data(), text.size());
}

void append_day(absl::CivilDay day, TimeStyle style, std::string& out) {
  if (style.notation == Notation::iso) {
    append_padded(year_in_era(day), 4, out);
    append_field<2>('-', day.month(), out);
    return append_field<2>('-', day.day(), out);
  }
  const auto end = std::back_inserter(out);
  const bool day_first = style.notation == Notation::german || style.order == TimeStyle::Order::dmy;
  const char separator = style.notation == Notation::sql      ? '/'
                         : style.notation == Notation::german ? '.'
                                                              : '-';
  fmt::format_to(end, "{1:02}{0}{2:02}{0}{3:04}", separator, day_first ? day.day() : day.month(),
                 day_first ? day.month() : day.day(), year_in_era(day));
}

// Returns the era.
std::string_view append_day_and_clock(int64_t local, TimeStyle style, std::string& out) {
  const absl::CivilDay day = calendar_day(floor_divide(local, micros_per_day));
  if (style.notation == Notation::postgres) {
    fmt::format_to(
        std::back_inserter(out),
        fmt::runtime(style.order == TimeStyle::Order::dmy ? "{0:.3} {2:02} {1:.3}" : "{0:.3} {1:.3} {2:02}"),
        weekday_names.at(static_cast<size_t>(absl::GetWeekday(day))), month_names.at(day.month() - 1),
        day.day());
  } else {
    append_day(day, style, out);
  }
  out += ' ';
  append_clock(floor_modulo(local, micros_per_day), out);
  if (style.notation == Notation::postgres)
    fmt::format_to(std::back_inserter(out), " {:04}", year_in_era(day));
  return era_of(day);
}

void append_infinity(int64_t number, std::string& out) { out += number < 0 ? "-infinity" : "infinity"; }

}  // namespace

void append_clock(uint64_t micros, std::string& out) {
  append_padded(micros / micros_per_hour, 2, out);
  append_field<2>(':', micros / micros_per_minute % 60, out);
  append_field<2>(':', micros / micros_per_second % 60, out);
  if (micros % micros_per_second == 0) return;
  append_field<6>('.', micros % micros_per_second, out);
  while (out.back() == '0') out.pop_back();
}

void append_zone_offset(int32_t seconds_east, std::string& out) {
  out += seconds_east < 0 ? '-' : '+';
  append_clock(std::abs(seconds_east) * micros_per_second, out);
  if (seconds_east % 60 == 0) out.resize(out.size() - (seconds_east % 3600 == 0 ? 6 : 3));
}

void append_date(int64_t date, std::string& out) { append_date(date, {}, out); }
void append_timestamp(int64_t timestamp, std::string& out) { append_timestamp(timestamp, {}, out); }

void append_date(int64_t date, TimeStyle style, std::string& out) {
  if (!is_finite_date(date)) return append_infinity(date, out);
  const absl::CivilDay day = calendar_day(date);
  append_day(day, style, out);
  out += era_of(day);
}

void append_timestamp(int64_t timestamp, TimeStyle style, std::string& out) {
  if (!is_finite_timestamp(timestamp)) return append_infinity(timestamp, out);
  out += append_day_and_clock(timestamp, style, out);
}

void append_timestamp_with_zone(int64_t instant, const TimeZone& zone, std::string& out) {
  if (!is_finite_timestamp(instant)) return append_infinity(instant, out);
  const int32_t seconds_east = zone.seconds_east_at(instant);
  const std::string_view era =
      append_day_and_clock(instant + seconds_east * micros_per_second, zone.style, out);
  if (zone.style.notation == Notation::iso) {
    append_zone_offset(seconds_east, out);
  } else {
    out.append(" ").append(zone.abbreviation_at(instant));
  }
  out += era;
}

}  // namespace spillway::sql
