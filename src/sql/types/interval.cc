#include "sql/types/interval.h"

#include <cmath>

#include "sql/types/error.h"

namespace spillway::sql {
namespace {

constexpr double seconds_per_day = 86'400;

[[noreturn]] void out_of_range() { fail(sqlstate::datetime_field_overflow, "interval out of range"); }

template <typename Integer>
Integer narrowed(Int128 number) {
  if (number != static_cast<Integer>(number)) out_of_range();
  return static_cast<Integer>(number);
}

template <typename Integer>
Integer truncated(double number) {
  constexpr auto least = static_cast<double>(std::numeric_limits<Integer>::min());
  if (!(number >= least && number < -least)) out_of_range();
  return static_cast<Integer>(number);
}

double to_whole_micros(double number) { return std::rint(number * micros_per_second) / micros_per_second; }

// Fractions of months flow into days, and fractions of days into time; never the other way.
Interval from_fractional(double months, double days, double micros) {
  Interval result{.days = truncated<int32_t>(days), .months = truncated<int32_t>(months)};
  const double spilled_days = to_whole_micros((months - result.months) * days_per_month);
  double spilled_seconds =
      to_whole_micros((days - result.days + spilled_days - std::trunc(spilled_days)) * seconds_per_day);
  const double carried_days = std::trunc(spilled_seconds / seconds_per_day);
  spilled_seconds -= carried_days * seconds_per_day;
  result.days = truncated<int32_t>(result.days + carried_days + std::trunc(spilled_days));
  result.micros = truncated<int64_t>(std::rint(micros + spilled_seconds * micros_per_second));
  return result;
}

}  // namespace

Interval add(const Interval& left, const Interval& right) {
  return {narrowed<int64_t>(Int128{left.micros} + right.micros),
          narrowed<int32_t>(Int128{left.days} + right.days),
          narrowed<int32_t>(Int128{left.months} + right.months)};
}

Interval subtract(const Interval& left, const Interval& right) {
  return {narrowed<int64_t>(Int128{left.micros} - right.micros),
          narrowed<int32_t>(Int128{left.days} - right.days),
          narrowed<int32_t>(Int128{left.months} - right.months)};
}

Interval multiply(const Interval& interval, double factor) {
  return from_fractional(interval.months * factor, interval.days * factor,
                         static_cast<double>(interval.micros) * factor);
}

Interval divide(const Interval& interval, double divisor) {
  if (divisor == 0) fail(sqlstate::division_by_zero, "division by zero");
  return from_fractional(interval.months / divisor, interval.days / divisor,
                         static_cast<double>(interval.micros) / divisor);
}

}  // namespace spillway::sql
