#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace spillway::sql {

// The units that an interval literal, date_trunc and EXTRACT name, from small to large.
enum class TimeUnit : uint8_t {
  microsecond,
  millisecond,
  second,
  minute,
  hour,
  day,
  week,
  month,
  quarter,
  year,
  decade,
  century,
  millennium,
};

// Takes all of PostgreSQL's spellings, in either case.
std::optional<TimeUnit> time_unit_named(std::string_view name);

// For units up to a week.
int64_t micros_in(TimeUnit unit);
// For units from a month up.
int32_t months_in(TimeUnit unit);

}  // namespace spillway::sql
