#include "sql/types/datetime.h"

#include "sql/types/error.h"

namespace spillway::sql {
namespace {

constexpr int64_t first_date = -2'451'545;       // 4714-11-24 BC.
constexpr int64_t end_of_dates = 2'145'031'949;  // 5874898-01-01.

// Moves the calendar day and leaves the time on the clock alone.
template <typename Move>
int64_t move_day(int64_t timestamp, const TimeZone& zone, Move move) {
  const int64_t local = zone.to_local(timestamp);
  const int64_t date = move(floor_divide(local, micros_per_day));
  return instant_of_timestamp(
      checked_timestamp(Int128{date} * micros_per_day + floor_modulo(local, micros_per_day)), zone);
}

int64_t add_months(int64_t date, int32_t months) {
  const absl::CivilDay day = calendar_day(date);
  const absl::CivilMonth month = absl::CivilMonth(day) + months;
  return date_of(std::min(absl::CivilDay(month) + (day.day() - 1), absl::CivilDay(month + 1) - 1));
}

}  // namespace

int64_t checked_date(int64_t date) {
  if (date < first_date || date >= end_of_dates) fail(sqlstate::datetime_field_overflow, "date out of range");
  return date;
}

int64_t checked_timestamp(Int128 timestamp) {
  if (timestamp < first_date * micros_per_day || timestamp >= end_of_timestamp_dates * micros_per_day) {
    fail(sqlstate::datetime_field_overflow, "timestamp out of range");
  }
  return static_cast<int64_t>(timestamp);
}

int64_t local_timestamp(int64_t instant, const TimeZone& zone) {
  return is_finite_timestamp(instant) ? checked_timestamp(zone.to_local(instant)) : instant;
}

int64_t instant_of_timestamp(int64_t local, const TimeZone& zone) {
  return is_finite_timestamp(local) ? checked_timestamp(zone.to_instant(local)) : local;
}

int64_t start_of_date(int64_t date, const TimeZone& zone) {
  if (!is_finite_date(date)) return date > 0 ? infinite_timestamp : ~infinite_timestamp;
  return instant_of_timestamp(checked_timestamp(Int128{date} * micros_per_day), zone);
}

int64_t date_of_timestamp(int64_t timestamp, const TimeZone& zone) {
  if (!is_finite_timestamp(timestamp)) return timestamp > 0 ? infinite_date : ~infinite_date;
  return floor_divide(zone.to_local(timestamp), micros_per_day);
}

int64_t add_interval(int64_t timestamp, const Interval& interval, const TimeZone& zone) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  if (interval.months != 0) {
    timestamp = move_day(timestamp, zone, [&](int64_t date) { return add_months(date, interval.months); });
  }
  if (interval.days != 0) {
    timestamp = move_day(timestamp, zone, [&](int64_t date) { return date + interval.days; });
  }
  return checked_timestamp(Int128{timestamp} + interval.micros);
}

int64_t round_timestamp(int64_t timestamp, int decimals) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  const auto step = static_cast<int64_t>(power_of_ten(6 - decimals));
  return (timestamp + (timestamp < 0 ? -step : step) / 2) / step * step;
}

Interval timestamp_difference(int64_t later, int64_t earlier) {
  if (!is_finite_timestamp(later) || !is_finite_timestamp(earlier)) {
    fail(sqlstate::datetime_field_overflow, "cannot subtract infinite timestamps");
  }
  const int64_t micros = subtract(Interval{.micros = later}, Interval{.micros = earlier}).micros;
  return {.micros = micros % micros_per_day, .days = static_cast<int32_t>(micros / micros_per_day)};
}

}  // namespace spillway::sql
