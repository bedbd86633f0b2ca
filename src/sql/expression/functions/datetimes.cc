// Arithmetic on dates, timestamps and intervals.
#include <cmath>

#include "sql/expression/binding/routine.h"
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
    fail(sqlstate::datetime_field_overflow, "cannot subtract infinite dates");
  }
  return later - earlier;
}

// In months, days and time as the calendar and the clock show them. A borrowed month is as long as the
// earlier date's.
Interval calendar_difference(int64_t later, int64_t earlier) {
  if (!is_finite_timestamp(later) || !is_finite_timestamp(earlier)) {
    fail(sqlstate::datetime_field_overflow, "timestamp out of range");
  }
  if (later < earlier) return subtract(Interval(), calendar_difference(earlier, later));
  const absl::CivilDay to = calendar_day(floor_divide(later, micros_per_day));
  const absl::CivilDay from = calendar_day(floor_divide(earlier, micros_per_day));
  const absl::CivilMonth first_month(from);
  Interval age{.micros = floor_modulo(later, micros_per_day) - floor_modulo(earlier, micros_per_day),
               .days = to.day() - from.day(),
               .months = static_cast<int32_t>(absl::CivilMonth(to) - first_month)};
  if (age.micros < 0) {
    age.micros += micros_per_day;
    --age.days;
  }
  if (age.days < 0) {
    age.days += static_cast<int32_t>(absl::CivilDay(first_month + 1) - absl::CivilDay(first_month));
    --age.months;
  }
  return age;
}

Interval age_in_zone(Call call, int64_t later, int64_t earlier) {
  return calendar_difference(local_timestamp(later, call.time().zone),
                             local_timestamp(earlier, call.time().zone));
}

template <TypeId type>
Interval age_at_midnight(Call call, int64_t earlier) {
  const TimeZone& zone = call.time().zone;
  const int64_t today = date_of_timestamp(call.time().transaction_start, zone);
  return type == timestamp_tz ? age_in_zone(call, start_of_date(today, zone), earlier)
                              : calendar_difference(start_of_date(today, {}), earlier);
}

int32_t interval_part(Int128 count) {
  if (count != static_cast<int32_t>(count)) fail(sqlstate::datetime_field_overflow, "interval out of range");
  return static_cast<int32_t>(count);
}

// These carry 24 hours into a day and 30 days into a month, and give the parts that they touch one sign.
Interval justify_hours(Interval interval) {
  const Int128 micros = Interval{interval.micros, interval.days}.span_micros();
  return {static_cast<int64_t>(micros % micros_per_day), interval_part(micros / micros_per_day),
          interval.months};
}

Interval with_days_carried(int64_t micros, Int128 days) {
  return {micros, interval_part(days % days_per_month), interval_part(days / days_per_month)};
}

Interval justify_days(Interval interval) {
  return with_days_carried(interval.micros, Int128{interval.months} * days_per_month + interval.days);
}

Interval justify_interval(Interval interval) {
  const Int128 micros = interval.span_micros();
  return with_days_carried(static_cast<int64_t>(micros % micros_per_day), micros / micros_per_day);
}

Interval add_intervals(Interval left, Interval right) { return add(left, right); }
Interval subtract_intervals(Interval left, Interval right) { return subtract(left, right); }
Interval negate_interval(Interval interval) { return subtract(Interval(), interval); }
Interval multiply_interval(Interval interval, double factor) { return multiply(interval, factor); }
Interval multiply_by_interval(double factor, Interval interval) { return multiply(interval, factor); }
Interval divide_interval(Interval interval, double divisor) { return divide(interval, divisor); }

template <TypeId type>
int64_t advance(Call call, int64_t moment, Interval interval) {
  return add_interval(type == TypeId::date ? start_of_date(moment, {}) : moment, interval,
                      type == timestamp_tz ? call.time().zone : TimeZone());
}

template <TypeId type>
int64_t advance_from(Call call, Interval interval, int64_t moment) {
  return advance<type>(call, moment, interval);
}

template <TypeId type>
int64_t go_back(Call call, int64_t moment, Interval interval) {
  const bool is_finite = type == TypeId::date ? is_finite_date(moment) : is_finite_timestamp(moment);
  return advance<type>(call, moment, is_finite ? negate_interval(interval) : Interval());
}

int64_t clock_in_zone(std::string_view zone, int64_t instant) {
  return is_finite_timestamp(instant) ? local_timestamp(instant, TimeZone::named_in_query(zone)) : instant;
}

int64_t instant_in_zone(std::string_view zone, int64_t local) {
  return is_finite_timestamp(local) ? instant_of_timestamp(local, TimeZone::named_in_query(zone)) : local;
}

int64_t from_unix_seconds(double seconds) {
  if (std::isinf(seconds)) return seconds > 0 ? infinite_timestamp : ~infinite_timestamp;
  constexpr int64_t epoch_seconds = timestamp_from_unix_micros(0) / micros_per_second;
  const double micros = std::rint((seconds + epoch_seconds) * micros_per_second);
  return checked_timestamp(std::abs(micros) < 0x1p64 ? static_cast<Int128>(micros) : infinite_timestamp);
}

int64_t make_date(int64_t year, int64_t month, int64_t day) {
  const absl::CivilDay made(year < 0 ? year + 1 : year, month, day);
  if (year == 0 || made.month() != month || made.day() != day) {
    fail(sqlstate::datetime_field_overflow, "date field value out of range: {}-{:02}-{:02}", year, month,
         day);
  }
  return checked_date(date_of(made));
}

int64_t make_time(int64_t hours, int64_t minutes, double seconds) {
  const double micros = std::rint(seconds * micros_per_second);
  if (hours >= 0 && hours <= 24 && minutes >= 0 && minutes < 60 && micros >= 0 &&
      micros <= micros_per_minute) {
    const int64_t clock =
        hours * micros_per_hour + minutes * micros_per_minute + static_cast<int64_t>(micros);
    if (clock <= micros_per_day) return clock;
  }
  fail(sqlstate::datetime_field_overflow, "time field value out of range: {}:{:02}:{:02}", hours, minutes,
       seconds);
}

int64_t make_timestamp(int64_t year, int64_t month, int64_t day, int64_t hours, int64_t minutes,
                       double seconds) {
  return checked_timestamp(Int128{make_date(year, month, day)} * micros_per_day +
                           make_time(hours, minutes, seconds));
}

int64_t make_instant(Call call, int64_t year, int64_t month, int64_t day, int64_t hours, int64_t minutes,
                     double seconds) {
  return instant_of_timestamp(make_timestamp(year, month, day, hours, minutes, seconds), call.time().zone);
}

int64_t make_instant_in_zone(int64_t year, int64_t month, int64_t day, int64_t hours, int64_t minutes,
                             double seconds, std::string_view zone) {
  // Here +02 would point east, and in AT TIME ZONE it points west.
  reject(zone.find_first_of("+-0123456789") == 0, "a numeric time zone in make_timestamptz");
  return instant_in_zone(zone, make_timestamp(year, month, day, hours, minutes, seconds));
}

Value make_interval(const Expression& call, EvaluationContext& context) {
  constexpr std::array<Interval, 7> units{{{0, 0, months_per_year},
                                           {0, 0, 1},
                                           {0, 7},
                                           {0, 1},
                                           {micros_per_hour},
                                           {micros_per_minute},
                                           {micros_per_second}}};
  Interval sum;
  for (size_t i = 0; i < units.size(); ++i) {
    const Value count = call.argument(i).evaluate(context);
    if (count.is_null()) return count;
    sum = add(sum, multiply(units.at(i),
                            i + 1 == units.size() ? count.floating() : static_cast<double>(count.integer())));
  }
  return Value::of_interval(sum, *context.arena);
}

bool is_finite_interval(Value /*interval*/) { return true; }

}  // namespace

Routines datetime_routines() {
  using enum Stability;
  return {
      {"+", {TypeId::date, int4}, TypeId::date, strict<add_days>},
      {"+", {int4, TypeId::date}, TypeId::date, strict<add_to_days>},
      {"-", {TypeId::date, int4}, TypeId::date, strict<subtract_days>},
      {"-", {TypeId::date, TypeId::date}, int4, strict<days_between>},
      {"+", {TypeId::date, TypeId::interval}, timestamp, strict<advance<TypeId::date>>},
      {"+", {TypeId::interval, TypeId::date}, timestamp, strict<advance_from<TypeId::date>>},
      {"-", {TypeId::date, TypeId::interval}, timestamp, strict<go_back<TypeId::date>>},
      {"+", {timestamp, TypeId::interval}, timestamp, strict<advance<timestamp>>},
      {"+", {TypeId::interval, timestamp}, timestamp, strict<advance_from<timestamp>>},
      {"-", {timestamp, TypeId::interval}, timestamp, strict<go_back<timestamp>>},
      {"-", {timestamp, timestamp}, TypeId::interval, strict<timestamp_difference>},
      {"+", {timestamp_tz, TypeId::interval}, timestamp_tz, strict<advance<timestamp_tz>>, stable},
      {"+", {TypeId::interval, timestamp_tz}, timestamp_tz, strict<advance_from<timestamp_tz>>, stable},
      {"-", {timestamp_tz, TypeId::interval}, timestamp_tz, strict<go_back<timestamp_tz>>, stable},
      {"-", {timestamp_tz, timestamp_tz}, TypeId::interval, strict<timestamp_difference>},
      {"+", {TypeId::interval, TypeId::interval}, TypeId::interval, strict<add_intervals>},
      {"-", {TypeId::interval, TypeId::interval}, TypeId::interval, strict<subtract_intervals>},
      {"-", {TypeId::interval}, TypeId::interval, strict<negate_interval>},
      {"*", {TypeId::interval, float8}, TypeId::interval, strict<multiply_interval>},
      {"*", {float8, TypeId::interval}, TypeId::interval, strict<multiply_by_interval>},
      {"/", {TypeId::interval, float8}, TypeId::interval, strict<divide_interval>},
      {"age", {timestamp, timestamp}, TypeId::interval, strict<calendar_difference>},
      {"age", {timestamp_tz, timestamp_tz}, TypeId::interval, strict<age_in_zone>, stable},
      {"age", {timestamp}, TypeId::interval, strict<age_at_midnight<timestamp>>, stable},
      {"age", {timestamp_tz}, TypeId::interval, strict<age_at_midnight<timestamp_tz>>, stable},
      {"isfinite", {TypeId::date}, boolean, strict<is_finite_date>},
      {"isfinite", {timestamp}, boolean, strict<is_finite_timestamp>},
      {"isfinite", {timestamp_tz}, boolean, strict<is_finite_timestamp>},
      {"isfinite", {TypeId::interval}, boolean, strict<is_finite_interval>},
      {"justify_days", {TypeId::interval}, TypeId::interval, strict<justify_days>},
      {"justify_hours", {TypeId::interval}, TypeId::interval, strict<justify_hours>},
      {"justify_interval", {TypeId::interval}, TypeId::interval, strict<justify_interval>},
      {"make_interval", {int4, int4, int4, int4, int4, int4, float8}, TypeId::interval, make_interval},
      {"make_date", {int4, int4, int4}, TypeId::date, strict<make_date>},
      {"make_time", {int4, int4, float8}, time_of_day, strict<make_time>},
      {"make_timestamp", {int4, int4, int4, int4, int4, float8}, timestamp, strict<make_timestamp>},
      {"make_timestamptz",
       {int4, int4, int4, int4, int4, float8},
       timestamp_tz,
       strict<make_instant>,
       stable},
      {"make_timestamptz",
       {int4, int4, int4, int4, int4, float8, text},
       timestamp_tz,
       strict<make_instant_in_zone>,
       stable},
      {"timezone", {text, timestamp_tz}, timestamp, strict<clock_in_zone>},
      {"timezone", {text, timestamp}, timestamp_tz, strict<instant_in_zone>},
      {"timezone", {TypeId::interval, timestamp_tz}, timestamp, nullptr},
      {"timezone", {TypeId::interval, timestamp}, timestamp_tz, nullptr},
      {"to_timestamp", {float8}, timestamp_tz, strict<from_unix_seconds>},
  };
}

}  // namespace spillway::sql
