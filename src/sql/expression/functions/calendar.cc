// Taking moments apart: date_trunc, EXTRACT and date_part.
#include "sql/expression/binding/routine.h"
#include "sql/expression/strict.h"
#include "sql/types/datetime.h"
#include "sql/types/error.h"
#include "sql/types/text_scanner.h"
#include "sql/types/time_unit.h"

namespace spillway::sql {
namespace {

using enum TimeUnit;
using enum TypeId;

constexpr int microsecond_decimals = 6;

[[noreturn]] void reject_unit(std::string_view name) {
  for (const std::string_view known : {"timezone", "timezone_hour", "timezone_minute", "julian", "epoch",
                                       "dow", "isodow", "doy", "isoyear"}) {
    if (equals_ignoring_case(name, known)) unsupported(fmt::format("unit \"{}\" for this type", name));
  }
  fail(sqlstate::invalid_parameter_value, "unit \"{}\" not recognized", name);
}

TimeUnit unit_named(std::string_view name) {
  const std::optional<TimeUnit> unit = time_unit_named(name);
  if (!unit) reject_unit(name);
  return *unit;
}

int64_t days_since_monday(int64_t date) { return static_cast<int64_t>(absl::GetWeekday(calendar_day(date))); }

// An ISO week belongs to the year that holds its Thursday.
absl::CivilDay thursday_of_week(int64_t date) { return calendar_day(date - days_since_monday(date) + 3); }

// There is no year, century or millennium zero.
int64_t skipping_zero(int64_t ordinal) { return ordinal > 0 ? ordinal : ordinal - 1; }

int64_t first_day_of(TimeUnit unit, int64_t date) {
  if (unit == TimeUnit::day) return date;
  if (unit == week) return date - days_since_monday(date);
  // Decades begin in years that end in 0, but centuries and millennia in years that end in 1.
  const absl::CivilMonth origin(unit > decade ? 1 : 0);
  const absl::CivilMonth month(calendar_day(date));
  return date_of(absl::CivilDay(month - floor_modulo(month - origin, months_in(unit))));
}

int64_t truncate_in(const TimeZone& zone, std::string_view unit_name, int64_t moment) {
  if (!is_finite_timestamp(moment)) return moment;
  const std::optional<TimeUnit> unit = time_unit_named(unit_name);
  if (!unit) fail(sqlstate::invalid_parameter_value, "unit \"{}\" not recognized", unit_name);
  const int64_t local = zone.to_local(moment);
  if (*unit < TimeUnit::day) return moment - floor_modulo(local, micros_in(*unit));
  return start_of_date(first_day_of(*unit, floor_divide(local, micros_per_day)), zone);
}

template <TypeId source_type>
int64_t truncate(Call call, std::string_view unit_name, int64_t moment) {
  return truncate_in(source_type == timestamp_tz ? call.time().zone : TimeZone(), unit_name, moment);
}

int64_t truncate_in_zone(std::string_view unit_name, int64_t moment, std::string_view zone) {
  return truncate_in(TimeZone::named_in_query(zone), unit_name, moment);
}

Interval truncate_interval(std::string_view unit_name, Interval interval) {
  const TimeUnit unit = unit_named(unit_name);
  reject(unit == week, "unit \"week\" for type interval");
  if (unit < TimeUnit::day)
    return {interval.micros - interval.micros % micros_in(unit), interval.days, interval.months};
  if (unit == TimeUnit::day) return {0, interval.days, interval.months};
  return {.months = static_cast<int32_t>(interval.months - interval.months % months_in(unit))};
}

Numeric clock_field(TimeUnit unit, int64_t micros) {
  if (unit == hour) return {micros / micros_per_hour};
  if (unit == minute) return {micros % micros_per_hour / micros_per_minute};
  return {micros % micros_per_minute, unit == second ? microsecond_decimals : unit == millisecond ? 3 : 0};
}

int64_t calendar_field(std::string_view name, int64_t date) {
  const absl::CivilDay day = calendar_day(date);
  if (equals_ignoring_case(name, "dow")) return (days_since_monday(date) + 1) % 7;
  if (equals_ignoring_case(name, "isodow")) return days_since_monday(date) + 1;
  if (equals_ignoring_case(name, "doy")) return absl::GetYearDay(day);
  if (equals_ignoring_case(name, "isoyear")) return skipping_zero(thursday_of_week(date).year());
  switch (const TimeUnit unit = unit_named(name)) {
    case TimeUnit::day:
      return day.day();
    case week:
      return (absl::GetYearDay(thursday_of_week(date)) - 1) / 7 + 1;
    case TimeUnit::month:
      return day.month();
    case quarter:
      return (day.month() - 1) / 3 + 1;
    case decade:
      return floor_divide(day.year(), 10);
    case year:
    case century:
    case millennium:
      return skipping_zero(floor_divide(day.year() - 1, months_in(unit) / months_per_year) + 1);
    default:
      unsupported(fmt::format("unit \"{}\" for type date", name));
  }
}

Numeric date_field(Call /*call*/, std::string_view name, Value value) {
  const int64_t date = value.integer();
  if (!is_finite_date(date)) unsupported("a field of an infinite date");
  if (equals_ignoring_case(name, "epoch")) {
    return {(date - date_of(absl::CivilDay(1970))) * (micros_per_day / micros_per_second)};
  }
  return {calendar_field(name, date)};
}

Numeric timestamp_field(Call call, std::string_view name, Value value) {
  const Type type = call.argument_type(1);
  const int64_t moment = type.is(TypeId::date) ? start_of_date(value.integer(), {}) : value.integer();
  if (!is_finite_timestamp(moment)) unsupported("a field of an infinite timestamp");
  if (equals_ignoring_case(name, "epoch")) {
    return {Int128{moment} - timestamp_from_unix_micros(0), microsecond_decimals};
  }
  const int64_t local = type.is(timestamp_tz) ? call.time().zone.to_local(moment) : moment;
  const std::optional<TimeUnit> unit = time_unit_named(name);
  if (unit && *unit < TimeUnit::day) return clock_field(*unit, floor_modulo(local, micros_per_day));
  return {calendar_field(name, floor_divide(local, micros_per_day))};
}

Numeric time_of_day_field(Call /*call*/, std::string_view name, Value value) {
  if (equals_ignoring_case(name, "epoch")) return {value.integer(), microsecond_decimals};
  const TimeUnit unit = unit_named(name);
  if (unit >= TimeUnit::day) unsupported(fmt::format("unit \"{}\" for type time", name));
  return clock_field(unit, value.integer());
}

Numeric interval_field(Call /*call*/, std::string_view name, Value value) {
  const Interval interval = value.interval();
  const int32_t months = interval.months % months_per_year;
  if (equals_ignoring_case(name, "epoch")) {
    constexpr int64_t micros_per_year = 1461 * micros_per_day / 4;
    const Int128 years = interval.months / months_per_year;
    return {years * micros_per_year + Interval{interval.micros, interval.days, months}.span_micros(),
            microsecond_decimals};
  }
  const TimeUnit unit = unit_named(name);
  if (unit < TimeUnit::day) return clock_field(unit, interval.micros);
  if (unit == week) unsupported("unit \"week\" for type interval");
  if (unit == quarter) return {months / 3 + 1};
  return {unit == TimeUnit::day     ? interval.days
          : unit == TimeUnit::month ? months
                                    : interval.months / months_in(unit)};
}

// The sums are PostgreSQL's, since another order of the terms rounds differently.
template <auto wanted_field>
double as_floating(Call call, std::string_view name, Value value) {
  const Numeric field = wanted_field(call, name, value);
  const auto divisor = static_cast<double>(power_of_ten(field.scale));
  if (time_unit_named(name) == TimeUnit::second || time_unit_named(name) == TimeUnit::millisecond) {
    const Int128 fraction = field.coefficient % micros_per_second;
    return static_cast<double>(field.coefficient - fraction) / divisor +
           static_cast<double>(fraction) / divisor;
  }
  if (call.argument_type(1).is(TypeId::interval) && equals_ignoring_case(name, "epoch")) {
    constexpr double seconds_per_day = 86'400;
    const Interval interval = value.interval();
    const int32_t years = interval.months / months_per_year;
    return static_cast<double>(interval.micros) / micros_per_second + 365.25 * seconds_per_day * years +
           days_per_month * seconds_per_day * (interval.months % months_per_year) +
           seconds_per_day * interval.days;
  }
  return static_cast<double>(field.coefficient) / divisor;
}

}  // namespace

Routines calendar_routines() {
  using enum Stability;
  return {
      {"date_trunc", {text, timestamp}, timestamp, strict<truncate<timestamp>>},
      {"date_trunc", {text, timestamp_tz}, timestamp_tz, strict<truncate<timestamp_tz>>, stable},
      {"date_trunc", {text, timestamp_tz, text}, timestamp_tz, strict<truncate_in_zone>, stable},
      {"date_trunc", {text, TypeId::interval}, TypeId::interval, strict<truncate_interval>},
      {"extract", {text, TypeId::date}, numeric, strict<date_field>},
      {"extract", {text, timestamp}, numeric, strict<timestamp_field>},
      {"extract", {text, timestamp_tz}, numeric, strict<timestamp_field>, stable},
      {"extract", {text, time_of_day}, numeric, strict<time_of_day_field>},
      {"extract", {text, TypeId::interval}, numeric, strict<interval_field>},
      {"date_part", {text, TypeId::date}, float8, strict<as_floating<timestamp_field>>},
      {"date_part", {text, timestamp}, float8, strict<as_floating<timestamp_field>>},
      {"date_part", {text, timestamp_tz}, float8, strict<as_floating<timestamp_field>>, stable},
      {"date_part", {text, time_of_day}, float8, strict<as_floating<time_of_day_field>>},
      {"date_part", {text, TypeId::interval}, float8, strict<as_floating<interval_field>>},
  };
}

}  // namespace spillway::sql
