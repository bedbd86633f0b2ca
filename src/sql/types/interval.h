// An interval keeps months, days and time apart, because their lengths depend on the date that
// it is added to. For comparing, a month is 30 days and a day 24 hours.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/types/numeric.h"

namespace spillway::sql {

inline constexpr int64_t kMicrosPerSecond = 1'000'000;
inline constexpr int64_t kMicrosPerMinute = 60 * kMicrosPerSecond;
inline constexpr int64_t kMicrosPerHour = 60 * kMicrosPerMinute;
inline constexpr int64_t kMicrosPerDay = 24 * kMicrosPerHour;
inline constexpr int kDaysPerMonth = 30;
inline constexpr int kMonthsPerYear = 12;

struct Interval {
  int64_t micros = 0;
  int32_t days = 0;
  int32_t months = 0;

  // Intervals are ordered, and equal, by this number.
  Int128 span_micros() const { return (Int128{months} * kDaysPerMonth + days) * kMicrosPerDay + micros; }
};

Interval parse_interval(std::string_view text);
void append_interval(const Interval& interval, std::string& out);

Interval add(const Interval& left, const Interval& right);
Interval subtract(const Interval& left, const Interval& right);
Interval multiply(const Interval& interval, double factor);
Interval divide(const Interval& interval, double divisor);

}  // namespace spillway::sql
