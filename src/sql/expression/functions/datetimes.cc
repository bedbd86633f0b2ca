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
      {"age", {timestamp}, TypeId::interval, nullptr},
      {"age", {timestamp_tz}, TypeId::interval, nullptr},
      {"isfinite", {TypeId::date}, boolean, strict<is_finite_date>},
      {"isfinite", {timestamp}, boolean, strict<is_finite_timestamp>},
      {"isfinite", {timestamp_tz}, boolean, strict<is_finite_timestamp>},
      {"isfinite", {TypeId::interval}, boolean, strict<is_finite_interval>},
      {"make_interval", {int4, int4, int4, int4, int4, int4, float8}, TypeId::interval, make_interval},
      {"make_date", {int4, int4, int4}, TypeId::date, strict<make_date>},
      {"timezone", {text, timestamp_tz}, timestamp, strict<clock_in_zone>},
      {"timezone", {text, timestamp}, timestamp_tz, strict<instant_in_zone>},
      {"timezone", {TypeId::interval, timestamp_tz}, timestamp, nullptr},
      {"timezone", {TypeId::interval, timestamp}, timestamp_tz, nullptr},
      {"to_timestamp", {float8}, timestamp_tz, strict<from_unix_seconds>},
  };
}

}  // namespace spillway::sql
