// Arithmetic on dates, timestamps and intervals.
#include <cmath>

#include "sql/expression/routine.h"
#include "sql/expression/strict.h"
#include "sql/types/datetime.h"
#include "sql/types/error.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

using enum TypeId;

int64_t add_days(int64_t date, int64_t days) {
  return is_finite_date(date) ? checked_date(date + days) : date;
}
int64_t add_to_days(int64_t days, int64_t date) { return add_days(date, days); }
int64_t subtract_days(int64_t date, int64_t days) { return add_days(date, -days); }

int64_t days_between(int64_t later, int64_t earlier) {
  if (!is_finite_date(later) || !is_finite_date(earlier)) {
    fail(sqlstate::kDatetimeFieldOverflow, "cannot subtract infinite dates");
  }
  return later - earlier;
}

Interval add_intervals(Interval left, Interval right) { return add(left, right); }
Interval subtract_intervals(Interval left, Interval right) { return subtract(left, right); }
Interval negate_interval(Interval interval) { return subtract(Interval(), interval); }
Interval multiply_interval(Interval interval, double factor) { return multiply(interval, factor); }
Interval multiply_by_interval(double factor, Interval interval) { return multiply(interval, factor); }
Interval divide_interval(Interval interval, double divisor) { return divide(interval, divisor); }

template <TypeId kType>
int64_t advance(Call call, int64_t moment, Interval interval) {
  return add_interval(kType == kDate ? start_of_date(moment, {}) : moment, interval,
                      kType == kTimestampTz ? call.time().zone : TimeZone());
}

template <TypeId kType>
int64_t advance_from(Call call, Interval interval, int64_t moment) {
  return advance<kType>(call, moment, interval);
}

template <TypeId kType>
int64_t go_back(Call call, int64_t moment, Interval interval) {
  const bool is_finite = kType == kDate ? is_finite_date(moment) : is_finite_timestamp(moment);
  return advance<kType>(call, moment, is_finite ? negate_interval(interval) : Interval());
}

// PostgreSQL reads names such as CET as abbreviations, without summer time, and signs as POSIX's.
TimeZone zone_named(std::string_view name) {
  const bool is_plain = name.find('/') != std::string_view::npos || equals_ignoring_case(name, "utc") ||
                        equals_ignoring_case(name, "gmt");
  if (!is_plain) unsupported(fmt::format("a time zone that is not UTC or Region/City (\"{}\")", name));
  const std::optional<TimeZone> zone = TimeZone::find(name);
  if (!zone) fail(sqlstate::kInvalidParameterValue, "time zone \"{}\" not recognized", name);
  return *zone;
}

int64_t clock_in_zone(std::string_view zone, int64_t instant) {
  return is_finite_timestamp(instant) ? local_timestamp(instant, zone_named(zone)) : instant;
}

int64_t instant_in_zone(std::string_view zone, int64_t local) {
  return is_finite_timestamp(local) ? instant_of_timestamp(local, zone_named(zone)) : local;
}

int64_t from_unix_seconds(double seconds) {
  if (std::isinf(seconds)) return seconds > 0 ? kInfiniteTimestamp : ~kInfiniteTimestamp;
  constexpr int64_t kEpochSeconds = timestamp_from_unix_micros(0) / kMicrosPerSecond;
  const double micros = std::rint((seconds + kEpochSeconds) * kMicrosPerSecond);
  return checked_timestamp(std::abs(micros) < 0x1p64 ? static_cast<Int128>(micros) : kInfiniteTimestamp);
}

int64_t make_date(int64_t year, int64_t month, int64_t day) {
  const absl::CivilDay made(year < 0 ? year + 1 : year, month, day);
  if (year == 0 || made.month() != month || made.day() != day) {
    fail(sqlstate::kDatetimeFieldOverflow, "date field value out of range: {}-{:02}-{:02}", year, month, day);
  }
  return checked_date(date_of(made));
}

bool is_finite_interval(Value /*interval*/) { return true; }

}  // namespace

Routines datetime_routines() {
  using enum Stability;
  return {
      {"+", {kDate, kInt4}, kDate, strict<add_days>},
      {"+", {kInt4, kDate}, kDate, strict<add_to_days>},
      {"-", {kDate, kInt4}, kDate, strict<subtract_days>},
      {"-", {kDate, kDate}, kInt4, strict<days_between>},
      {"+", {kDate, kInterval}, kTimestamp, strict<advance<kDate>>},
      {"+", {kInterval, kDate}, kTimestamp, strict<advance_from<kDate>>},
      {"-", {kDate, kInterval}, kTimestamp, strict<go_back<kDate>>},
      {"+", {kTimestamp, kInterval}, kTimestamp, strict<advance<kTimestamp>>},
      {"+", {kInterval, kTimestamp}, kTimestamp, strict<advance_from<kTimestamp>>},
      {"-", {kTimestamp, kInterval}, kTimestamp, strict<go_back<kTimestamp>>},
      {"-", {kTimestamp, kTimestamp}, kInterval, strict<timestamp_difference>},
      {"+", {kTimestampTz, kInterval}, kTimestampTz, strict<advance<kTimestampTz>>, kStable},
      {"+", {kInterval, kTimestampTz}, kTimestampTz, strict<advance_from<kTimestampTz>>, kStable},
      {"-", {kTimestampTz, kInterval}, kTimestampTz, strict<go_back<kTimestampTz>>, kStable},
      {"-", {kTimestampTz, kTimestampTz}, kInterval, strict<timestamp_difference>},
      {"+", {kInterval, kInterval}, kInterval, strict<add_intervals>},
      {"-", {kInterval, kInterval}, kInterval, strict<subtract_intervals>},
      {"-", {kInterval}, kInterval, strict<negate_interval>},
      {"*", {kInterval, kFloat8}, kInterval, strict<multiply_interval>},
      {"*", {kFloat8, kInterval}, kInterval, strict<multiply_by_interval>},
      {"/", {kInterval, kFloat8}, kInterval, strict<divide_interval>},
      {"isfinite", {kDate}, kBool, strict<is_finite_date>},
      {"isfinite", {kTimestamp}, kBool, strict<is_finite_timestamp>},
      {"isfinite", {kTimestampTz}, kBool, strict<is_finite_timestamp>},
      {"isfinite", {kInterval}, kBool, strict<is_finite_interval>},
      {"make_date", {kInt4, kInt4, kInt4}, kDate, strict<make_date>},
      {"timezone", {kText, kTimestampTz}, kTimestamp, strict<clock_in_zone>},
      {"timezone", {kText, kTimestamp}, kTimestampTz, strict<instant_in_zone>},
      {"timezone", {kInterval, kTimestampTz}, kTimestamp, nullptr},
      {"timezone", {kInterval, kTimestamp}, kTimestampTz, nullptr},
      {"to_timestamp", {kFloat8}, kTimestampTz, strict<from_unix_seconds>},
      {"to_timestamp", {kText, kText}, kTimestampTz, nullptr},
  };
}

}  // namespace spillway::sql
